# `last_pruned` counted outcomes that the archive still served

## Who found it
A review of the journal.

## How it showed
After a restore from a backup, `last_pruned` could stay at the last pruned id, though the archive served those outcomes. A client that goes by it would not ask for them.

## Cause
A backup does not say which pruned outcomes the archive has. The leader learned that only from the archive's last state, once, and gave up if that was damaged.

## Fix
The leader's sweep reads the file of the last id that is called gone, and lowers that id past every outcome that the archive really has. That also covers the outcomes that
the second copies give to a new archive, and those of an archive that `init --new-archive` gave up by mistake.

A spell of `--no-archive` deleted outcomes above those in the archive, which one number cannot describe. Such a queue is now not pruned until the archive is back, or is given up.

## Cost
One read of the archive every 30 s, for each queue that has outcomes which are gone.

## Test
`the_second_copies_fill_a_new_archive_and_their_outcomes_are_not_called_gone`, in `crates/ledger/tests/archive/rot.rs`, and `pruning_without_the_archive_counts_none_of_its_outcomes_as_gone`.
