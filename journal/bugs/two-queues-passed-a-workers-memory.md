# Two queues took a worker far past `--memory`

## Who found it

An independent test of the fleet.

## How it showed

With `--memory 300`, a queue with slices of 2^14 rows beside one with 2^16 took a worker to 403 MiB.

## Cause

Blocks under 1 MiB come from glibc's heap, which keeps their pages when they are freed. The budget counted that memory as free, but the larger slices' blocks are mapped afresh, and cannot reuse it.
That held for spare columns, for keys, and for their precomputed copies.

## Fix

Whatever frees one of those to make room says so, and after every 4 MiB the heap's free pages go back to the system.

Releasing the heap only between batches would be too late, since the peak comes while one set's caches give way to the other's runs. Mapping every column could pass Linux's limit of 65,530 mappings.

## Cost

One `malloc_trim` for each 4 MiB that is given up, and fresh pages for what is allocated next. A worker whose caches all fit gives nothing up. The time was not measured.

## Test

`two_queues_keep_a_worker_within_its_memory`, in `tests/known_issues/cases/fleet.py`.

## Freed witnesses

The test's own worker reached 186 to 198 MiB of its 200 in ten runs, so it could have failed by chance. The peak came as the larger slices' batch began.

**Cause.** Only what outlasts a batch was counted as freed. The small slices' witnesses left 15 MiB in the heap, and the budget gave their room away. With a preloaded thread that released the heap all the time, the peak was 185 MiB, against 194.

**Fix.** A witness counts too. In two runs the peaks were 182 and 187 MiB, and neither rose as the larger slices began.

**Cost.** One `malloc_trim` for each 4 MiB of witnesses, and fresh pages for the next small ones. The time was not measured.

**Test.** The same. It did not fail before.

## Still open

The first case, run again on `5808047e` beside other work, reached 334 MiB once. Sixteen further runs stayed between 263 and 272 MiB. The cause was not found. That case's witnesses take about 32 MiB, which is only half of the difference, and it was not run again after their fix.
