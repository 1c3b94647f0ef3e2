# Wrong replies take sound workers past their byte budget

**[Cross-checking](../cross-checking.md) fixes this wherever a second sound worker can be had.** No fix holds in general.

## How it showed

In the simulator, workers went wrong one after another on one slice of 32. The most that a worker sent for a slice, over ten seeds:

| Faults, 0.4 s apart | 1 | 3 | 4 | 10 |
|---|---|---|---|---|
| Bytes, of 4,096 | 2,454 | 3,309 | 4,474 | 7,157 |

In 9,000 runs with random faults, the most was 2,650 without a replay, 3,864 in a run with one lie, and 6,251 with several.

The README also said that when a machine lies, others finish just its share. That was false, and it now says what a lie costs.

## Cause

The challenges are a hash of the sums of all the slices' commitments. A wrong commitment looks like any other until the proof fails. Once it
is replaced, each later challenge changes, and the verifier accepts no proof with the old ones. So every slice must reply again for the later rounds.

## Why no fix holds

After a wrong commitment in round 1, that is at least six points or scalars and nine values, 480 bytes, which no earlier reply gives. A slice
whose key has one sound holder thus passes 4 KiB within nine such replays, and nothing bounds how many workers go wrong in turn. To stop
replaying would keep P4 and break P1, which matters more.

| Option | Trouble |
|---|---|
| Move a slice to another holder once its worker's budget is spent | only puts the limit off, and not at all with few workers; the fleet sends more bytes, and builds every witness again |
| Have two workers make each commitment | twice the work in every proof, and two may be wrong alike |
| Check each commitment as it comes | only the rest of the proof can |
| Have workers connect again, for a new budget | sends more, to satisfy the count |
| After one failed proof, have two workers agree on the disputed slice | helps only if the next fault is on that slice too. To do so for all is the second option again, and a key with one holder has no second |
| Keep a part of the budget from the probes, so that one replay always fits | a long upload's probes and a stall's take a fifth each. With fewer, a frozen worker counts as alive for longer, and a second replay still does not fit |
| Count each replay as a new proof | changes the promise, and no byte that is sent |

What is bounded is [the replays for each wrong worker](all-holders-of-a-slice-were-wrong.md), and the bytes for each replay.
The simulator allows eight for each. In `replay 8310461 --rollups` one wrong worker of three caused nine, over four failed tries, in a run with several
queues and other faults. With one copy of each key, the wrong worker was given its slices again.

## Test

In `simulator/tests/recovery.rs`, `wrong_replies_take_no_worker_past_its_byte_budget` passes, as does `one_wrong_worker_causes_at_most_eight_replays` in `chaos.rs`.
`one_wrong_worker_takes_no_other_past_its_byte_budget` and `a_proof_that_stalls_for_a_quarter_of_an_hour_keeps_to_the_byte_budget` pass.

The simulator holds every replay to the plain budget, unless all the workers have gone wrong. `a_lone_worker_that_is_wrong_four_times_keeps_to_its_byte_budget` shows that case, and is expected to fail.

**Found by** the simulator, once a check that had been waived was put back.
