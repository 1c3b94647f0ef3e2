# A backup filled its disk with the bodies of finished batches, for good

**Who found it.** An independent check of a record of requests.

**How it showed.** Two backups in a row each met a full backlog. Later ones failed while any batch waited, and copied no proof.

**Cause.** The new bodies were copied before the old ones were deleted, and a failure ended the round.

**Fix.** A body that cannot be copied no longer ends the round. The backup copies the entries, moves its end and deletes the old bodies, and then tries the new ones again.

**Cost.** On a full disk the backup lacks some waiting bodies for a moment.

**Test.** `a_backup_needs_room_for_only_one_backlog`.
