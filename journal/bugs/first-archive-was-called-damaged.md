# A ledger's first archive was called damaged once a client read a deleted id

**Who found it.** An independent test of the operator's tools.

**How it showed.** A ledger with no archive had deleted its outcomes up to id 47, and was then given an archive. A read of id 3 rightly got 410, and from then on the status called a file of outcomes missing. No fault was needed.

**Cause.** The check of a file wanted each of its 64 ids that was not deleted on purpose, also those that were not pruned yet.

**Fix.** A read and the scrub want only the ids that were pruned into files.

**Cost.** Two more reads of the store, for a read that finds no whole file, and one more for each step of the scrub.

**Test.** `a_read_of_an_id_that_was_deleted_before_the_first_archive_shows_no_damage`.
