# A batch whose outcome was lost was not proven again, though its body was at hand

**Who found it.** An independent test of [the planner](../etcd-ledger/recovery.md).

**How it showed.** The disks were lost, and the entry of one outcome was damaged. A backup held that batch with its body and its seed, and the restore called it lost.

**Cause.** Nothing could wait before an id that had an outcome. Every record above the last published id counted as waiting, and a batch was judged by the chain's tip, which had passed it.

**Fix.** Such a *hole* waits again if some source has its body and its seed, so that it gets the very proof that it had (`recovery/holes.rs`). The later outcomes stay in the store, with records that name no upload,
and show once the hole has its outcome. So lists keep their order, and have no gaps. A tip never moves back. The planner judges the hole instead, from the outcomes around it:
the chain must have admitted it, and no later outcome may show that it failed. Otherwise it shows as lost, as it does if its keys are out of service.

At first a batch that already showed as lost waited again too, once its body turned up. An independent test then got a cancelled batch proven: the first restore had dropped its record, and a cancel of a lost id leaves no trace. So a lost id gets no new proof.

Taking the tip back to the hole was rejected: each publication would have to read the later outcomes, and an earlier release would leave the tip there. Proving the later batches again needs bodies that nobody has.

A lost id behind a batch that still waits is no hole. It waits again if its batch turns up, [unless it was cancelled](cancel-of-a-lost-id-left-no-trace.md).

**Cost.** The later outcomes read as waiting until the hole is proven. Meanwhile the hole's record has a value that `55409c0c` cannot read, since that build would take the later batches for waiting ones. So do not step back until the hole is proven.

**Test.** `a_lost_outcome_before_later_ones_is_made_again_from_a_backup`, and `crates/ledger/tests/archive/proving_again.rs`.
