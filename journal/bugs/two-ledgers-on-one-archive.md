# Two ledgers from one archive gave different answers

## Who found it
An independent test of the archive.

## How it showed
After a move to new members, one coordinator kept the old `--ledger`. No status named that. In a short outage of the archive the old ledger acknowledged a batch, for which the other coordinators gave 404.

## Cause
While the archive works, the two are one history: each replays the other's changes before it answers. Serving without the archive removed that fence. Only a lone coordinator looked out for a rival.

## Fix
By default neither serves without the archive. A replicated ledger that finds the archive ahead of a store that has not gone back names a rival, and for ten minutes does not use `--serve-without-archive`.
With that flag, two ledgers that have not seen each other write in that time can still both serve in an outage.

Putting the members' id into the ledger's identity was rejected. Workers would then take coordinators of neighbouring releases for two ledgers, which stops a rolling upgrade.

## Cost
The two ledgers still take the workers from each other until the operator stops one.

## Test
`two_ledgers_on_one_archive_name_each_other_and_neither_serves_without_it`, in `crates/ledger/tests/archive/outages.rs`.
