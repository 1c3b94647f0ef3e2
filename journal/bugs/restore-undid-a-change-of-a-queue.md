# A restore undid a change of a queue that the backup held

**Who found it.** An independent test of the operator's tools.

**How it showed.** The entry of `keys remove` was damaged. After a restore with a backup that held the change, a batch was proven under the removed keys. If the entry had added a queue again, the coordinator panicked at its start.

**Cause.** The archive's record of a queue counted as being as new as the log's last entry, though the log had a gap after that record.

**Fix.** Each queue's record has the age of the entry or the state that it came from, and the latest wins. An independent test found two flaws in that: a restore's state could count as the oldest of all, and a disk's record counted though the log had gone another way. Both are mended. Disks with a later record than a restore had are halted, and not replayed over. A queue with a waiting batch is in service, whatever its record says.

The first of those mends dated the second of two restores in a row by its own time. Another test showed that it then beat a backup with a later change. Such a restore now records the age of what it holds, in `progress/restored-again`.
`progress/restored-from` cannot carry that age, because it must show that the restore has passed the archive's last entry.

**Cost.** One small key after two restores in a row. A restore by a build that lacks the key is still dated by its own time.

**Test.** `a_change_of_a_queue_whose_entry_is_damaged_is_taken_from_any_source_that_has_it` and the test after it, and the two tests that end in `after_two_restores_in_a_row`.

The first cure for the second flaw was undone. It dropped every queue's record of a disk whose history had gone another way. Another independent test then lost a confirmed change of keys, and a batch that waited under them.
The cure is now narrower. A disk's record gives way only if the archive's whole log has gone on without it, and a coordinator's replay would take the same change back: it is the disk's only other change, and nothing shows that a client heard of it.
The tests are `a_restore_applies_no_change_of_a_queue_that_the_archive_went_on_without` and the one after it. [Other sources cannot show as much](../etcd-ledger/limits-of-recovery.md#a-change-that-got-503).
