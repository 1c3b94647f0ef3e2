# A full ledger stranded the batches that it had acknowledged

## How it showed

Batches were taken up to the last byte of etcd's quota, or of an embedded ledger's disk. Their outcomes then did not fit, so the backlog
never drained, though the status said to wait for that.

## Cause

A body is freed by the write of its outcome, and no room was kept for that write. Coordinators did not know etcd's quota at all.

## Fix

A batch gets its id only if the store then has room for the largest outcome of every waiting batch. Guards report their quota, and
coordinators count only three quarters of it, less what is in use and what they have written since they asked. An embedded ledger's
bodies are files, so deleting one needs no room.

## Test

`every_batch_that_got_an_id_has_room_for_its_outcome`, in `crates/ledger/tests/room.rs`.

## Cost

A replicated ledger is full at three quarters of `--quota-mib`, and each waiting batch keeps 256 KiB free. A guard's report has one more
field. If something else fills the disk, outcomes still wait until space is freed.
