# A join token could race a joined worker for its name

**Who found it.** A review of the design.

**How it showed.** A coordinator restarted, and another holder of the token dialled first under a joined worker's name. That worker was then refused.

**Cause.** A coordinator knows names only by its open links.

**Fix.** With each certificate a worker gets a claim to its name, under a key that follows from the coordinator's TLS key and name. For a minute after a start, a claim from before that start takes the name back.
Between two claims, the later wins if its name was taken outside such a minute, since the earlier holder had really left. Otherwise the earlier wins, so a racer gains nothing for the next restart.

A record for each name in the ledger was the other choice. But a joined worker must leave nothing there, and its name must be free as soon as its process ends.

**Cost.** About 60 bytes for each join. Claims are agreed on in ALPN, so either end may be of the release before, and then has only the old protection. The same holds for the one restart after `rotate switch`, which changes the coordinators' key. A token can still connect any number of workers under other names, as it is meant to.

**Test.** `a_joined_worker_keeps_its_name_at_a_coordinator_that_restarts`, and the three tests after it.
