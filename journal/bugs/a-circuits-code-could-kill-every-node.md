# A batch could kill every worker, and each coordinator

## How it showed

By reading. Deaths were bounded for each slice, so a batch that crashed the circuit's code on every slice could kill every worker.
One that aborts or loops in `Circuit::split` took each coordinator in turn, as its client tried again. Both need a bug in a circuit.

## Cause

The circuit's code ran in the daemons' own processes.

## Fix

Workers now build witnesses [in executors](../checks.md#a-batch-that-crashes-or-hangs-the-circuits-code), so no input kills one.

The leader gives each upload an executor too, and sends it the body as it comes. Saved batches are split in the same way. Two executors
are kept idle for each set of keys, since opening a circuit can take far longer than splitting a batch. An input that several
slices share comes back only once.

| The split ends with | The first time | The second time, in a new executor |
|---|---|---|
| a refusal | the upload starts again | the client gets a 4xx |
| a crash, or a limit passed | the same | 400 if [a control](a-leaders-trouble-with-its-splits.md) passes, and otherwise 503 |
| no process | the same | the leader steps aside, or a lone one gives 503 |
| anything else, such as a kill from outside | the same | 503 |

A saved batch is tried until it is split. Each queue may have six uploads split as they come, and two more after their seal. With one
bound for both, a few stalled uploads would have held up every whole one.

## Test

`a_batch_that_aborts_on_every_slice_waits_for_a_control_and_fails`, in `end_to_end/poison.rs`, and
`a_batch_that_aborts_in_its_split_takes_no_coordinator_with_it`, in `end_to_end/splitting.rs`. The others there kill, pause and deny executors.

## Cost

The body and its inputs are copied between processes, for each of a batch's two splits. We uploaded 40,000 payments, 30 MB, four times to each of
three coordinators of either kind in turn. The host's load was 270 to 390 on 32 cores, so the times to the answer say little.

| | In the coordinator | In an executor |
|---|---|---|
| Processor time for a batch, with children | 227, 222, 240 ms | 492, 585, 465 ms |
| Time to the 202: least, median, most | 289, 433, 872 ms | 253, 781, 1,559 ms |
| An idle executor's own memory | | 3 to 4 MiB |

- A leader's first upload waits for the circuit to be opened, and so does the one after an upload that broke off.
- A lone coordinator that cannot start a process, and has none idle, takes no batch. Its status says so.
- A split has one thread, and 10 s for each piece unless `--check-time` is given. One that loops takes twice that to be refused.
- Two `SIGABRT`s from outside that each hit a split of the same upload, and spare the control, give 400. A parent cannot see who sent a signal.
- An idle executor that alone is stopped from outside holds a large upload up for 40 s, before another is tried.
