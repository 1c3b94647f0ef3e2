# A worker sends over 64 KiB for a proof, after a wrong reply or with many slices

## Who found it

An independent test of the fleet.

## How it showed

With 128 slices on five workers, a sound worker sent 95 to 105 KB after another's wrong reply. The last worker alive sent 92 to 95 KB.

## Cause

One failed proof ended all sums for the rest of the batch. Kept replies, as for a new leader, were sent one by one. And a worker's counts of sums and packets grew with its slices.

## Fix

The combiner now checks each set of slices that sums tie together, and only the sets that fail are itemised. Work stealing ties most workers' groups into one.
Once the fault is traced, the other slices go on in groups. Kept replies are summed like new ones. Groups and holds grow with a worker's share. No message has changed.

**Undone: itemising the shared slices first,** to untie the groups. A wrong sum could then be replaced by sums of other slices, and its sender went unpunished in 6 batches of 47.
These figures had that step, and by count a slice takes up to 500 bytes more without it. After the wrong reply, the busiest sound worker sent 44 to 53 KB in three runs. On a host with five times as much work as cores, which makes the shares uneven, it sent 72 KB in one run, against 128 KB before.
The last worker of five sent 79 KB.

**A first try made it worse,** with up to 156 KB. A dropped reply could come back from another worker, which was right where the first was wrong. That changed every challenge, and the batch was then cross-checked.
So a dropped reply is asked of its author, and a replayed round is not balanced while it waits only for kept replies.

**Many slices on one worker still pass the bound.** The leader needs [368 bytes of each slice](../grouped-replies.md), so no encoding fits over 178 slices. By count, a denser format for reports would just fit 128, and was not built.
To refuse batches for the figure's sake would stop a fleet that can prove them.

## Cost

A second wrong commitment may take one more replay of kept replies to trace. A worker with 64 slices or more loses larger groups if it dies, and a pause early in its round is noticed later, by a task's time for each 32 slices. Neither was timed.

## Test

`only_the_sums_in_doubt_are_dropped_and_asked_of_their_author_again`, `a_wrong_sum_convicts_its_sender_though_workers_have_shared_its_slices` and `kept_replies_that_are_asked_for_together_come_as_one_sum` in the scheduler, and `a_wrong_point_in_a_sum_is_traced_to_the_slices_that_sums_tie_it_to` in the prover.
`the_last_worker_of_five_sends_at_most_64_kib_for_a_proof` is expected to fail.

## Why the case still fails

It has 256 slices, whose floor is 94 KB. Only a verifier that needs no values of each slice could pass it. For 128 slices the budget leaves 144 bytes a slice above the floor, and about 257 are sent.
By count, 176 of those are the 17 reports, 20 the sums, and the rest mostly TLS. One frame for a run of reports, with three bytes for each and every tag sent once, would still take about 107, and so about 70 KB in all.
To fit, a worker would have to stop reporting the tasks that have no reply of their own, by which the leader balances and detects hangs. Neither was built.

The case's last worker, on BLS12-381, in one run for each count of slices. The bound is 65,536 bytes.

| Slices | Sent | The floor, at 368 a slice | Sent over the floor |
|---|---|---|---|
| 64 | 40,044 | 23,552 | 1.70 |
| 128 | 81,178 | 47,104 | 1.72 |
| 256 | 158,278 | **94,208** | 1.68 |

The floor is `[z_i]`, `p_i` and nine values: 48 + 10 × 32 bytes. `Hy` is a quotient of products of polynomials through those values, so no sum over a worker's slices can stand for them.
Even the values alone are 81,920 bytes for 256 slices. Only a worker that holds every slice could work `Hy` out itself. That worker would need the leader's masks and a second combiner, and two workers with half each could not do it.
