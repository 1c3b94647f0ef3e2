# A high-water mark that waited for a slow disk was never saved

## How it showed

A confirmed cancel was lost with an old disk, nothing noticed, and the batch was proven.

## Cause

At first the mark followed only ids. It now follows the revision, which every change raises, and whose digest covers every change and
the term that made it. So a ledger that has lost a cancel is noticed even after it has grown again. Two gaps were left:

- An answer waits half a second for the mark's file. A write that was still waiting for the one before it was then dropped,
  and the file stayed behind until the next change.
- If the coordinator's own poll saw a change first, the change found the mark raised, and answered without waiting for the file.

## Fix

One thread writes the file until it has caught up, whoever waits for it. Each answer waits for the mark as it is then, whoever raised it.

## Test

`a_mark_that_has_waited_for_a_slow_disk_is_still_saved`, in `crates/ledger/tests/rollback.rs`.

## Cost

None.
