# Open flaws in the fixes of saves, backups and restores

**Found by** an independent test of those fixes. Each of the first six repeated, and its control held. None is fixed, and none has a test in the project yet.

| Flaw | Cause, by reading | Suggested cure | At `f2d7d8c3` |
|---|---|---|---|
| A save that ends in doubt gets 202 as its own repeat, though the archive lacks the body. If the mirrors are then lost, so is the batch | The API's `repeat.rs` answers from the entry, and is content with one copy of the body | A repeat of a waiting batch must pass the ledger's `secure`, or get 503 | The same loss |
| A backup whose first update after a restore was cut short is served if it is copied into the archive's place. Ids are given twice | `is_backup` takes a `backup-end` of an earlier era for a leftover, and a backup raises its label first | Mark the backup for the new era before its label | Ids twice too |
| After one start with another cluster's mark, a restore drops the archive's last acknowledged batch | `known_marks` counts the evidence of other ledgers | Keep only this ledger's | The same loss |
| An archive with a leftover `backup-end` loses its last batch when it is given as `--from` | `of_backups` asks whether that object exists, and not `is_backup` | Have the leader delete the leftover | The same loss |
| A backup into such an archive, through another mount, is not refused. The ledger then stops at its next start | `advance` looks for its own copy only where there is no `backup-end` | The same | It served on |
| `ledger fork --from DISK` demands `--at`, which a fork does not take, if that mirror was killed just after a change | The disk now counts as a holder of its last entry | Let a fork decide by itself | It forked |
| `lost_batch_id` is given for other bytes under the same key | The look-up goes by the key alone | Compare the digests | No such field |
