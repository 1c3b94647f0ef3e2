# A panic in `Circuit::layout` stopped a worker

## Who found it

A review of the design.

## How it showed

A worker whose release panicked as it laid one circuit out ended, and so served no other queue either.

## Cause

A worker lays slices out in its own process: as it opens a set of keys, warms it, or starts a run. Those threads end the process on a panic. A coordinator already caught it.

## Fix

A panic there makes the set unavailable on that worker, which the status names, and the worker tries again. So does a panic anywhere else in opening a set.

An endless loop there is still not stopped. While a set is being opened, it costs that set and a core. As a run starts, it holds a compute thread until `--hang-limit` ends the worker.
A trial in an executor would lay each such slice out twice, and would hold the same thread for its limit at every try. No client's bytes reach that code, and setup has run it for every slice.

## Cost

None.

## Test

`a_layout_that_panics_stops_no_worker`, in `end_to_end/poison.rs`. `a_layout_that_never_ends_hangs_no_worker`, beside it, is expected to fail.
