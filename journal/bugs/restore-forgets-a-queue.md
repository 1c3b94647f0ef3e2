# A queue that a restore had forgotten began again at id 1

## How it showed
A queue was added after the backup, and gave out ids. The ledger and every mark were lost, and the restore was not given that queue's
`--last-id`. Nothing asked for it, and the queue, added again, gave out id 1.

## Cause
A restore demands an id for each queue in the backup, but cannot know of later ones. A surviving mark halts such a ledger; with none,
only the operator knows.

## Fix
A restored ledger refuses to add a name that it does not know, unless the operator says with `--new` that the name has never given out an id.
The same goes for a removed name: a restore demands no id for it, though it may have been added again after the backup.

## Test
The end of `a_restored_ledger_keeps_its_proofs_and_uses_no_id_twice`, among the end-to-end tests.

## Cost
After any restore, each queue that is added, or added again, needs `--new`, or `new=true` in the API.
