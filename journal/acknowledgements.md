# What an answer to a submission means

## The problem
The interface says that a refusal saves nothing. But a leader can lose its term in mid-write, and a standby can lose the
leader after forwarding. Then nobody knows yet, and a 503 could be a lie: a client that believes it and sends again
without a key gets the batch proven twice.

## Options
1. Say 503 anyway, and tell clients to use keys. Simple, and sometimes false.
2. Say 504. True, but a status that the interface does not have.
3. **Settle it.** Every request gets an idempotency key, made up if the client gave none. A coordinator in doubt puts the
   same request to the next leader, whose term began after the old one could last write, so its answer is final. Only if
   no leader appears for 15 s does it close the connection, which clients must handle anyway.

The third also hides a change of leader from clients altogether, which is what a rolling restart needs.

## What it costs
A standby must hold the body to send it again, so it stores and forwards instead of streaming: one more transfer time for
clients that upload to a standby. `tutti submit` asks who leads first. Made-up keys stay in the ledger, under 100 bytes each.

## Starting before the id
Round 1 needs no id, so a batch is offered to the scheduler as soon as it is split, under a random job number that is
saved with it. The write to the ledger overlaps the witnesses and the first commitments. If the write fails the job is
withdrawn; if the leader dies, the next one reads the job number and finds the workers' replies under it.

## Reads
Outcomes are stored as the very JSON that clients get, and every coordinator reads them from the ledger, so a receipt
needs no leader and is the same bytes everywhere. `proving` is derived from the ledger too (the oldest batch without an
outcome). Taking it from the scheduler would be more exact, and would let a state go backwards after a change of leader.
