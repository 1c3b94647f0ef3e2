# A standby's mark halted a sound ledger after a restore with no backup

**How it showed.** A ledger's disks were lost, and it was restored with no backup and the right `--last-id`. One standby was paused until the next batch had its id.
When a worker next dialled, the ledger was halted: "it is new here, and the one before it gave out id 3".

**Cause.** Such a restore gives the ledger a new id. The standby's mark moved before it had read that, so it signed the new ledger's last ids in the old one's name.
And an older ledger's mark [now halts](late-worker-let-a-new-ledger-pass.md) one that is in use.

**Fix.** A mark is signed only once the coordinator knows the identity of the ledger from the same restore.

**Test.** `last_ids_are_not_signed_in_the_name_of_the_ledger_before_a_restore`, in `crates/ledger/tests/rollback.rs`.

**Cost.** A coordinator that starts on a halted ledger gives its workers no mark until the restore. They keep the ones that they have.

**Found by** testing the fix for workers that come late to a new ledger.
