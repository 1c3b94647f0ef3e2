# A restore dropped the last acknowledged entry

**Who found it.** An independent test of the operator's tools.

**How it showed.** The cluster died within 100 ms of an answer. A restore then lost that proof or batch, though the archive or one mirror had it.

**Cause.** A restore kept only what a later entry attested, or what most mirrors held, since any other entry may be a fork's loser.

**Fix.** If [nothing shows a rival](a-restore-kept-a-loser.md), a restore keeps the archive's last entry, as a takeover does. With `--waiting prove` it keeps a last proof from any copy, since the batch would get that same proof again. For any other entry that only a few mirrors have, it stops, and offers `--at` with and without that entry.

**Cost.** One disk of several that [turns up after the restore](late-disk-kept-its-last-proof.md) still does not give back a last proof that nothing attests. That proof may have lost to a cancel.

**Test.** `a_last_proof_that_only_one_mirror_has_is_kept`, and `a_last_batch_is_kept_from_the_archive_and_from_one_mirror_at_the_operators_word`.
