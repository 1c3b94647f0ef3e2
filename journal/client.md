# A client that races the coordinators

**The problem.** The wait is measured at the client, so a slow client can undo a fast failover. A killed coordinator is
easy: the connection is refused. A paused or cut-off one accepts the connection and says nothing, and a long poll for an
outcome is silent when all is well, too.

| Option | A paused leader costs | Why not |
|---|---|---|
| One coordinator at a time, with a timeout | the timeout | It must outlast a 26 MB upload and a 20 s poll, so it cannot be short. |
| Everything to all three at once | nothing | Three uploads share the client's link, and two more copies are forwarded to the leader. |
| **A head start, then the next one too** | 0.75 s, plus 0.1 s a MB, and only if it pauses before it acknowledges | |

The first two were reasoned about, not built. Sending twice is safe, because a batch carries an idempotency key, so the
first attempt is never cancelled: the first real answer wins. Long polls go to all three at once, since they cost nothing.

`Retry-After` needed a decision. A 429 speaks for the cluster, so no coordinator is asked until it has passed. A 503 may
be one coordinator that is cut off, so only that one is left alone. The price is that with too few workers all three are
asked once, and all refuse.

**Measured** with `tutti bench --slices 8 --workers 12 --threads 1 --coordinators 3 --fault …`, on a busy shared host:
calm, a median of 0.92 s (6 batches); the leader paused for good in mid-proof, 1.68 and 1.76 s; killed, 1.68 s.

**A wrong guess.** The first version had its own certificate verifier, to check a role's name in place of the host's, as
links between nodes do. That would have shut out curl and browsers. A coordinator now certifies its own host names when it
starts, and the verifier was deleted before it landed.
