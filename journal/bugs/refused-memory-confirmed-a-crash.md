# A worker that was refused memory confirmed a crash, and one that was killed for it never did

## Who found it

A review of the design, and independent tests of the fleet and of earlier fixes.

## How it showed

The leader's check crashed twice around a control, and the system refused the only worker's executor a small block. The valid batch failed.
And a batch that really ate memory held its queue, if workers were killed before it had taken a quarter of the default limit.

## Cause

Rust aborts when it is refused memory, and only its last words tell that from the circuit's own abort. The leader read those words, and a worker did not. A worker that could not make room to receive a witness
blamed the batch too. So did one whose executors crashed on every batch. And only the worker's own measure of a witness counted, though the leader had a better one.

## Fix

A worker reads its executors' standard error, and logs it. A refused block counts as an interruption, unless it is larger than the limit. A worker that [keeps crashing on valid batches](dying-executors-held-a-valid-batch.md) confirms nothing.
An interrupted long try does confirm, once both runs of the leader's check have passed a limit of at least that quarter.

A valid batch still fails if the circuit's code crashes on that input, and not on a control, on the leader and on two workers with no such record. Whether a batch is valid is known only from that code.
So take a valid batch that meets a bug in it, and an invalid one that meets the same bug: every run on every machine is the same, and a rule that spared the first would hold the second's queue for ever.

## Cost

One thread for each of a worker's executors, and their words come as lines of the log. A batch that eats memory still waits for a cancel if both `--check-memory` and the workers' spare memory are under that quarter,
since no machine has then seen it take more than a sound witness may. No rule can avoid that. Take a valid batch whose witness needs just more than any of those machines allows: each run of it ends as the eater's does,
at the same point. To fail the eater would fail that batch for its machines' fault, and to look further would break the operator's limit.

## Test

`a_worker_that_is_refused_memory_does_not_bear_out_the_leaders_crashes`, in `end_to_end/checks.rs`, `a_batch_that_eats_all_memory_fails_though_the_workers_have_none_to_spare`, in `poison.rs`,
and `a_worker_that_crashes_on_every_batch_confirms_no_crash` and `interruptions_confirm_a_crash_only_if_the_check_has_eaten_memory`, in `scheduler/tests/crashers.rs`.
