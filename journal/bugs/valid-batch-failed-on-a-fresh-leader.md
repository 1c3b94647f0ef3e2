# A machine's fault failed a valid batch, on a leader that had proven nothing

## How it showed

A coordinator whose checks all passed a limit was restarted. One worker then refused a valid slice, and the batch failed for
good, beside two sound workers. A leader that was refused a thread during a check did the same.

## Cause

A crash in a check was compared with a control, the last proven batch. With no such batch the comparison was skipped, and
counted as passed. And the crash needed no support from workers: it stood even if one of them had built the slice.

## Fix

A crash is no longer an answer. With no proven batch, another slice of the same batch is the control, and with no control that
passes, the check is tried again and named in the status. With one, the scheduler gives the slice to a worker, with 16 times the
usual limit. The batch fails only if that try crashes too, and no worker has built the slice. A crash in the check of a whole
batch fails nothing, since workers have built every slice by then. A batch is a control as soon as its proof verifies, so one that
waits behind the suspect will do.

That veto at first let one liar keep a poisoned batch in its queue for ever, by saying that it had built the slice. So a builder
that has since failed at that slice, hung, left or been quarantined can be outvoted, by more workers on which the slice has
crashed with ample time. One that may yet deliver cannot, and nor can the builders of a batch that has passed its whole check.

Later, [a second worker and a stricter control](two-faults-failed-a-valid-batch.md) were required too.

## Test

`a_leader_that_has_proven_nothing_fails_no_batch_on_a_check_that_no_worker_confirms`, in `end_to_end/checks.rs`, and
`scheduler/tests/checks.rs`. `a_limit_that_even_a_proven_batch_passes_fails_nothing` has its slow first batch again.

## Cost

A batch that hangs the circuit's code takes one worker's core for at least 16 s more, which the default `--check-time` hides. One that
crashes on every slice, under a leader that has proven nothing, [needs another control](poisoned-batch-waited-for-a-control.md).
One that a liar claims to have built waits until two other workers have crashed on it.
