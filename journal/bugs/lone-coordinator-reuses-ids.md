# A lone coordinator with an old or empty disk gave out ids again

## How it showed

It answered at once, and its clients got the ids 1, 2, 3, 1, 2.

## Cause

Its high-water mark was on the disk that went back, and no other node remembered anything.

## Fix

The coordinator sends each worker its mark whenever that moves, and a worker begins each link with the last that it got. A ledger
that is behind it is halted, and the coordinator ends, with the commands to run. At its start it waits for its workers, for up to 2 s.
A worker gets no order before its mark is checked.

A worker could halt everything by claiming a high id. So marks are signed, with a secret that comes from the coordinator's
credentials, and name their ledger.

The lost batches stay lost, since they had one copy. [A second fix](workers-forget-a-lone-coordinators-mark.md) covers workers that restart or come late, and rotations.

## Test

`a_lone_coordinator_with_an_old_or_a_new_disk_reuses_no_id_that_a_worker_remembers`, in `crates/tutti/tests/end_to_end/separate_ledgers.rs`,
and the two tests of signed marks in `crates/ledger/tests/rollback.rs`.

## Cost

Two new messages. A worker sends about 140 bytes on each new link to a lone coordinator. That coordinator starts up to 2 s later, and needs a restore after a new disk.
