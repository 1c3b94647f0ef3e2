# A backup that overlapped old disks and a replay lacked idempotency keys

**Who found it.** An independent test of the core.

**How it showed.** While a slow backup ran, the members started from old disks, and the archive was replayed. The backup succeeded without an acknowledged key, and after its restore the same `POST` got a second id. Revocations could be left out in the same way.

**Cause.** A backup compared the ledger's binding, last restore and age, before and after. A replay brings all three back, and a missing key leaves no gap.

**Fix.** A backup also compares the revision that the last replay has noted, and fails if that has changed.

**Cost.** Two more reads. A backup that overlaps a replay must be run again.

**Test.** `a_backup_that_overlaps_old_disks_and_a_replay_is_whole_or_fails`.

## Two replays to one revision

This is open. If the ledger has not changed since its last replay, and goes back and is replayed once more during a backup, the note is the same.
A cure gives each replay a number of its own, under a new key. The seat's epoch will not do, since every election would then fail a backup.
The expected failure is `a_backup_that_overlaps_a_second_replay_to_one_revision_is_whole_or_fails`.
