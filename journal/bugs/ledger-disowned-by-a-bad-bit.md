# One bad bit in the first verifying key made a coordinator disown its ledger

**How it showed.** A bit flipped in a coordinator's copy of the key. After the next outage of the ledger, it said that the ledger began with another key,
and was never ready again.

**Cause.** After any trouble, a coordinator hashes that copy again, and compares the ledger's binding with it. A ledger that was restored with no
backup has no binding yet, and would have been tied to the wrong digest for good.

**Fix.** The digest is also taken at the start. That one is used if the manifest no longer matches its own digest.

`GET /v1/key` needed no change. It gives that copy only to a request that names the copy's digest.

**Test.** `a_coordinator_with_a_bad_bit_in_its_first_key_knows_its_ledger_after_an_outage`, end to end.

**Cost.** A hash of the manifest for each attempt to reach a ledger that has been silent.
