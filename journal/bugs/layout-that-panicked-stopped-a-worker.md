# A panic in `Circuit::layout` stopped a worker

## Who found it

A review of the design.

## How it showed

A worker whose release panicked as it laid one circuit out ended, and so served no other queue either.

## Cause

A worker lays slices out in its own process: as it opens a set of keys, warms it, or starts a run. Those threads end the process on a panic. A coordinator already caught it.

## Fix

A panic there makes the set unavailable on that worker, which the status names, and the worker tries again. So does a panic anywhere else in opening a set.

## An endless loop

A loop there held a compute thread until `--hang-limit` ended the worker, and so stopped that worker's other queues too.
Now each layout runs on a thread of its own (`worker/src/layouts.rs`), for at most 10 s and 20 µs a row. A thread that passes the limit is left behind at the lowest priority.
Its set is unavailable on that worker, and the status says why. The set is opened again once that thread has ended, with twice the limit. So a layout that is only slow costs time, and no threads pile up.

| Option | Trouble |
|---|---|
| Lay slices out in an executor | Every template would cross a socket, and slices could no longer share one by its address |
| A trial in an executor | It lays each slice out twice, and holds the compute thread for its limit at every try |
| A limit below the leader's hard limit of 5 s | A circom layout may wait 3 s for the key store, and a busy machine would close sound sets |

So the leader may still call the worker hung for a few seconds, and give its tasks to others. The first test forbade even that. Its replacement demands
that the worker's only thread proves another queue's batch while the loop runs, and that the held batch is proven once the loop ends.

A loop while a set is first opened is not timed. It costs that set and a core, and no compute thread.

## Cost

A thread for each layout that is not in memory, and for each slice of a batch of a smaller size.

## Test

`a_layout_that_panics_stops_no_worker` and `a_layout_that_never_ends_hangs_no_worker`, in `end_to_end/poison.rs`.
