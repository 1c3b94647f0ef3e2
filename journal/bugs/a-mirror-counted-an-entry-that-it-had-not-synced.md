# A mirror counted an entry that it had not synced

**Found by** reading the mirror's code. It was not seen on real programs.

**How it showed.** In a test, the sync of an entry's name failed. The leader sent the entry again, the mirror found the file, and the entry was confirmed. A power cut could then have taken that vote away.

**Cause.** The mirror took an entry that its disk showed for one that it had written. A folder likewise repeated the failed sync of a copied file, and Linux lets the second one pass.

**Fix.** A mirror remembers each slot whose write has not succeeded, and writes it again. A folder writes such a copied file again.

**Test.** `a_mirror_that_shows_an_entry_which_it_could_not_sync_does_not_count`, and `a_copied_file_whose_sync_fails_is_written_again`.

**Cost.** None without a fault.
