# A restore kept an entry that had lost its slot

**Who found it.** The ledger's model, once it followed [the rule that keeps the archive's last entry](a-restore-dropped-the-last-entry.md).

**How it showed.** The archive went back to a batch that was never confirmed, and the mirrors were lost. Clients knew that batch's id as another batch's. A mark halted the ledger, but the restore then kept the wrong batch under that id.

**Cause.** The restore looked for a rival only among the entries that it could read. It passed over the evidence, which showed that the archive had gone back.

**Fix.** The archive's last entry counts as safe only if nothing shows a confirmed entry, in its slot or beyond, that the chain lacks.

**Cost.** A restore from an archive that is known to have gone back can give up one more entry. With no such evidence the fault remained, [until the leader vouched for its ids](a-restore-kept-a-loser-whose-rival-left-no-trace.md).

**Test.** `a_restore_keeps_no_last_entry_of_an_archive_that_a_mark_shows_to_have_gone_back`.
