# A refusal on one queue let the sequencer take any other over

**How it showed.** The sequencer was refused on a wrong queue, and given the `rewind N` that it advised. Started on a second wrong queue, it had its batch proven there,
which broke that rollup's chain.

**Cause.** The progress recorded [that a run had been refused](reorg-of-unproven-blocks-took-over-a-chain.md), but not where. The rewind then turned the check off altogether.

**Fix.** The progress records the proof that was refused, and the rewind gives leave to undo only that one. The check always runs. A queue's name would not do, since another
cluster may have the same, and nor would the proof's end. Proofs are blinded, so no two are alike.

**Test.** `a_refusal_gives_leave_to_take_over_only_that_queue`, in `examples/sequencer/tests/cluster.rs`.

**Cost.** If the other rollup gets a new proof meanwhile, the sequencer is refused again. In `progress.json`, `refused_proof` and `proof_to_undo` replace `was_refused`. An older
file loads, but a refusal or a leave in it no longer counts, so a takeover that was under way takes one more refusal and rewind.
