# A backup in a bucket could not be restored after five months

**Who found it.** An independent test of an aged ledger.

**How it showed.** With 450,000 objects, a restore said that the backup had not answered in 60 s.

**Cause.** A listing had one deadline, however many pages it had.

**Fix.** `Store::list_within` times a bucket's silence. The listing itself still grows with the ledger's age.

**Cost.** None.

**Test.** `a_listing_is_timed_by_its_silences_and_not_by_its_length`.
