# A backup that turned up undid a queue's later changes

**Who found it.** An independent test of the operator's tools.

**How it showed.** The disks were lost, and the archive had gone back past a `keys switch`. The restored ledger served, and got a `queue set` and a `queue remove`. A restore with a backup that then turned up undid both, with no warning.

**Cause.** Of two records of a queue, the one with more used sets of keys won as a whole. That count orders only the records of one history.

**Fix.** The count still chooses the sets of keys. The settings, the rank and a removal come from the ledger that has been restored and has changed since. If that ledger has a set of keys which the other record lacks, the restore changes nothing, and says that the two disagree on the keys.

**Rejected.** The later record could win as a whole. But a batch that waits in the backup under the lost keys could then not be proven, and a restored ledger with fewer used sets than its archive would be refused by that archive.

**Cost.** A setting that only the lost history had no longer comes back together with a change of keys, once the ledger has served. The refusal is new where no batch of the served ledger was under its own keys. If those were only added, `tutti keys remove` ends it. A second independent test met that refusal with keys that only the archive's old copy had added, and its advice lost proofs. It now names the set and that command (`a_late_backup_that_unused_keys_keep_out_says_how_to_go_on`).

**Test.** `a_late_backup_with_a_change_of_keys_undoes_no_later_setting_or_removal` and the test after it.

## A switch to earlier keys

This is open. If the restored ledger has only gone back to a set that both histories have, the backup's record still has more used sets, and its current set takes over.
A record does not say when its keys last changed, so such a ledger looks like one that has left its keys alone, for which the backup's switch should come back. A cure needs that date in the record, which is a new format.
The expected failure is `a_late_backup_with_a_change_of_keys_undoes_no_later_switch_to_earlier_keys`.
