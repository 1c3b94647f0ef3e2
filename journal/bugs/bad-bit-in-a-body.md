# One bad bit in a waiting body locked the whole embedded ledger

## How it showed

After a restart, the coordinator refused its file, and so did `tutti ledger backup`. Every outcome since the last backup was out of
reach, though the guide says to cancel that one batch.

## Cause

Bodies were in redb's file, which redb checks whole when it opens it. They are nearly all of its bytes.

## Fix

Each chunk of a body is a file in `bodies/`, which the body's digest covers. A chunk is synced before a record names it, and
deleted after the outcome is saved, so a crash leaves only garbage, which the next term sweeps.

That made a dead end. A file that went back alone named bodies that had been deleted since. Its ledger was halted, so it took no cancel, and
the backup that leads out of a halt failed on those bodies. Now the backup of a halted ledger notes each of them, and the restore marks its batch as lost.

## Test

`a_bad_bit_in_a_body_costs_only_its_batch` and `a_file_that_has_gone_back_past_a_deleted_body_can_be_backed_up_and_restored`, in `crates/ledger/tests/embedded.rs`.

## Cost

The embedded ledger's format: it is now a file and a folder. A backup has one more kind of item. A bad bit in the file itself still takes a restore.
