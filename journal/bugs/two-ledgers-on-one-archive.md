# Two ledgers from one archive gave different answers

## Who found it
An independent test of the archive.

## How it showed
After a move to new members, one coordinator kept the old `--ledger`. No status named that. In a short outage of the archive the old ledger acknowledged a batch, for which the other coordinators gave 404.

## Cause
While the archive works, the two are one history: each replays the other's changes before it answers. Serving without the archive removed that fence. Only a lone coordinator looked out for a rival.

## Fix
By default neither serves without the archive. A replicated ledger that finds the archive ahead of a store that has not gone back names a rival, and for ten minutes does not use `--serve-without-archive`.
Two idle ledgers see no such thing. So the flag also serves only the archive's *owner*, the store that wrote its last entry. A replay notes its revision in the store, which is then no owner until it has archived a change of its own.
Its next leader makes blank changes for that, unless it knows of a rival. What is left is an outage that begins before the old owner's next look at the archive, which is within a second.
To the old owner that is just the outage that the flag is for. So is an outage for machines that are resumed with no jump of a clock: their memory, their disks and their clocks are those of machines that never stopped.

Putting the members' id into the ledger's identity was rejected. Workers would then take coordinators of neighbouring releases for two ledgers, which stops a rolling upgrade.

## Cost
The two ledgers still take the workers from each other until the operator stops one.

## Test
`two_ledgers_on_one_archive_name_each_other_and_neither_serves_without_it`, in `crates/ledger/tests/archive/outages.rs`, and `only_one_of_two_idle_ledgers_from_one_archive_serves_in_its_outage`.
