# Old evidence let a ledger that had gone back serve without its archive

## Who found it
Independent tests of the archive and of the operator's tools.

## How it showed
The archive had every change, but was out of reach for a moment. Disks from a past outage, or machines that were resumed with their memory, gave 404 for an archived batch and reused its id.
Coordinators that ran through the restore of a backup served it, and the whole archive was then refused.

## Cause
A coordinator served without the archive if the store recorded an outage, or if the process had ever compared the two. Both facts come back with a snapshot, and the second outlasted a restore.

## Fix
By default neither counts. With `--serve-without-archive`, a process stays sure of the store only while it runs and reads the store with no break and no restore. A new process goes by a voucher that the leader renews every second,
which has the time and etcd's term. [The decision](../etcd-ledger/archive-outages.md) has the options.

## Cost
With the flag, a cluster whose coordinators all freeze for 3 s during an outage waits for the archive. The leader makes one more small write a second meanwhile. The record has a new field, which the release before ignores.

## Test
`disks_from_a_past_outage_give_no_answer_without_the_archive`, `resumed_machines_give_no_answer_without_the_archive` and `a_coordinator_that_runs_through_the_restore_of_a_backup_waits_for_the_archive`, in `crates/ledger/tests/archive/outages.rs`.
