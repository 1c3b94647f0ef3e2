# `--rewind-from` could not name a long state

**Found by** an independent test of the connectors.

**How it showed.** With about 240 words or more the coordinator answered a bare 431, which the client repeated until its timeout.

**Cause.** The words go in the query, and a request's head may have 16 KiB.

**Fix.** `rewind-from` also takes the state's digest, which is all that the ledger compares. The client sends that for over 32 words.

**Test.** `a_state_of_any_length_is_named_in_a_short_query`.

**Cost.** None.
