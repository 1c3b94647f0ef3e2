# An open upload held another queue's saved batch, or got sound workers called hung

## Who found it

An independent test of the fleet.

## How it showed

On workers with memory for their share of one batch, a saved batch of a background queue had no outcome until another queue's upload was sealed.
And workers with over 16 slices, and memory for fewer, were called hung 9 s into an upload, whose seal then got 503.

## Cause

Two rules forgot that an open batch can wait for minutes. A worker let only the most urgent batch evict runs, even if that batch had nothing to run.
A sealed batch that waits in its first round, for its id or for a slow worker, held memory in the same way. And the leader kept an idle worker's timer running
for replies that it had left for a sum, though an open batch's sums wait for the seal.

## Fix

A batch that has had no challenge, and has no task to run, no longer keeps the next from evicting. The evicted run comes back for an early task only if it fits beside
all others, or the two would push each other out for ever. The leader predicts by the same rule, and awaits no sum of an open batch.

Ranking an idle open batch last would need no change in the workers. But each new input would change the order twice, and a saved batch would evict all of the open one's runs, where one is enough.

## Cost

An urgent batch whose first round is slow to end may have to build one witness again for each core of a worker whose memory is full. The saved batch's slices take turns in that room.

## Test

`an_open_upload_that_fills_the_memory_holds_no_saved_batch`, in `simulator/tests/neighbours/`. On real processes, `an_open_upload_holds_no_saved_batch_of_another_queue` and
`an_open_upload_gets_no_sound_worker_called_hung`, in `tests/known_issues/cases/fleet.py`.

The simulator's demand for progress missed the first, since it was suspended while an upload was open, and any task restarted its clock. It now adds up the fleet's idle time since the last work on the waiting batch itself.
