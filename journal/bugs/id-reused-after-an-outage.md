# An id got two receipts after an outage of the archive

## Who found it
An independent test of the archive.

## How it showed
A replicated ledger acknowledged and proved batch 2 while its archive was down. After a start from old disks, batch 2 got 404, and another batch got id 2. Both receipts verified.

## Cause
The ledger served on by default, and recorded that only on the disks that went back. Outcomes, cancels, revocations and changes of keys had the same fault.

## Fix
By default the term ends, and nothing is told until the archive has it. `--serve-without-archive` chooses the old risk. [The decision](../etcd-ledger/archive-outages.md) has the options.

One neighbouring case has no fix: a disk from before the ledger's first archive, started beside an empty mount point. That disk and that folder are byte for byte what a ledger has when it is first given an archive,
which is promised to need no command. Only such a command could tell the two apart. The manual says to delete those snapshots.

## Cost
An outage of the archive stops the rollup.

## Test
`by_default_nothing_is_acknowledged_during_an_outage_and_work_goes_on_soon_after_it` and `a_leader_that_alone_cannot_use_the_archive_gives_way_and_its_fault_ends_with_the_outage`, in `crates/ledger/tests/archive/outages.rs`.
The simulator has `by_default_nothing_is_lost_even_if_the_disks_go_while_the_archive_is_down`.
