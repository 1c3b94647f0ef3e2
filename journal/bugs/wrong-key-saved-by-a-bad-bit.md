# One bad bit in the leader put a wrong verifying key into the ledger

**How it showed.** A bit flipped in a set of keys that was open, after a dry run. The queue was then added with the damaged verifying key, for good.
And after a flip in the scheduler's copy, a failure was published under the digest of a key that does not exist.

**Cause.** Neither copy had a checksum. A proof is verified against the key that its outcome names, but a failure is not.

**Fix.** An open set's record has a checksum, and a set that does not match it is opened again before it is used. The scheduler's records are
compared with [their checksums](queue-denied-by-a-bad-bit.md) before each outcome is written. `GET /v1/keys` lists the ledger's copy.

**Test.** `a_bad_bit_in_open_keys_is_not_saved_with_a_new_queue` and `a_bad_bit_in_the_leaders_key_is_not_published_with_a_failure`, end to end.

**Cost.** A hash of about 1 KB for each upload, and one for each queue at each outcome. One more read for `GET /v1/keys`.
