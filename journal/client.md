# Every request is safe to repeat, so clients hedge

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**Every batch has an idempotency key. A client that gets no quick answer asks the next coordinator too, and a coordinator that
does not know whether a batch was saved asks the next leader.** So a paused coordinator costs 0.75 s and 0.1 s for each MB, and a
refusal always means that nothing was saved. The price is that a body is sometimes sent twice, and that the ledger keeps every key
for good. Since 2027-01-08 a client can [name a batch's id](named-ids.md) instead, and then needs no such key.

Below, a *term* is one coordinator's time as leader, and a batch's *seal* is the end of its upload.

## Hedged requests

The wait is measured at the client, so a slow client can undo a fast failover. A killed coordinator is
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

## An open batch

*2027-01-05.* A batch that is sent as it fills keeps its request open for a minute or more, and is owed no answer meanwhile. So
the head start cannot tell a paused coordinator from a healthy one.

| Option | A paused coordinator is noticed | Why not |
|---|---|---|
| Only after the seal, by the head start | 0.75 s and 0.1 s a MB after the seal | All the early work since the pause is then still to do. |
| When the socket's buffers fill | after some MB, which at 0.3 MB/s is many seconds | A quiet sequencer never fills them. |
| Keep a copy open at every coordinator | at once | It triples the upload, and the leader's open batches. |
| **Ask its `/readyz` four times a second** | in 1 to 1.25 s | |

The first three were reasoned about, not built. `/readyz` costs the ledger nothing, and also fails on a coordinator that is cut off.
A plain timeout on it would misfire when the upload fills a slow link, and sending again would fill the link again. So a
coordinator counts as silent only when another answers a question that was asked a second later. With one URL the client never moves.

The retry loop is the one that every request uses, with one more state: before the seal it has one attempt in flight and
does not give up. Writing it showed that an HTTP connection can go on sending its body after an early refusal. So each
attempt's body fails once that attempt is over, and a refused copy is never left open.

## What an answer to a submission means

*2027-01-04.* The API says that a refusal saves nothing. But a leader can lose its term in mid-write, and a standby can lose the
leader after forwarding. Then nobody knows yet, and a 503 could be a lie: a client that believes it and sends again
without a key gets the batch proven twice.

1. Say 503 anyway, and tell clients to use keys. Simple, and sometimes false.
2. Say 504. True, but a status that the API does not have.
3. **Settle it.** Every request gets an idempotency key, made up if the client gave none. A coordinator in doubt puts the
   same request to the next leader, whose term began after the old one could last write, so its answer is final. Only if
   no leader appears for 15 s does it close the connection, which clients must handle anyway.

The third also hides a change of leader from clients altogether, which is what a rolling restart needs.

A standby must hold the body to send it again. At first it stored and then forwarded, which cost one more transfer time. Now it
[passes the body on as it comes](streaming.md), and keeps a copy. `tutti submit` asks who leads first. Made-up keys stay in the
ledger, under 100 bytes each.

### Reads

Outcomes are stored as the very JSON that clients get, and every coordinator reads them from the ledger, so a receipt
needs no leader and is the same bytes everywhere. `proving` is derived from the ledger too (the oldest batch without an
outcome). Taking it from the scheduler would be more exact, and would let a state go backwards after a change of leader.

## The API's types, and a sequencer that uses them

*2027-01-05.*

### Types written once

The status was written three times: as a `json!` in the coordinator, as a struct in the client, and as a
schema. Nothing compared them, and they had drifted. The client took `leader` to be optional, and had code for a case that
could not happen. The description said that draining a worker has no body, and it has one. The command line had two more
private copies of parts of `/v1/cluster`.

| Option | |
|---|---|
| Generate the whole description from the handlers, with utoipa | The routes' prose, such as what a 503 promises, would move into attributes. That prose is the most useful part. |
| Generate Rust from the description | The scheduler builds several of these types, and would get generated code with a build step. |
| **Generate only the schemas, with schemars, in a test** | Chosen. It is a dev-dependency, so the program gains no code. |

The first two were reasoned about, not built. The price is length: the generated schemas are about three times as long as
the hand-written ones, and sorted by name. schemars can keep the fields' order, but only by turning on serde_json's
`preserve_order` in every crate of a test build, and a key manifest's digest is taken over a `serde_json::Value`.

The routes are still written by hand, so an end-to-end test calls every operation and checks the status and the type of
the answer. It first used the `jsonschema` crate. That added 340 lines to the lock file, and changed the features of shared
crates, so that tests built nearly everything a second time. Comparing an object's field names tells the types apart as well.

**A trap.** Typed `stats` could have made an outcome unreadable for good: outcomes stay in the ledger as their release
wrote them, and serde writes NaN as `null` and then refuses it. Statistics that cannot be read are now dropped, and the proof is kept.

### What a sequencer must save

[The example](../examples/sequencer) first looked as if it needed a log of batches in flight, written before each upload and
again when the id came. It needs none. Packing is a pure function of state and block, so after a crash it packs again from
its last proof, and the idempotency keys `attempt-A-block-B` give the old ids back. It saves four values, in one file.

A key made of the batch's hash would be simpler still, and is wrong: a cancelled batch, packed again, would get its failed id
for ever. Hence the count of attempts.

After a failure, later batches of the old attempt are still in the cluster's queue. They usually fail too, but not always: the
batch after a cancelled *empty* one starts where the last proof ended, and is proven. We considered waiting for them, or
cancelling them, which needs their ids after a crash. Instead the first batch of every new attempt asks to rewind. That
makes a failure and a reorg the same case. The price is that the cluster's chain check does not guard that one batch; the sequencer checks
each receipt against its own last proof anyway.

The test's kills first came after fixed times of up to 120 ms. On a busy machine the sequencer had sent nothing by then, so 30 kills
tested nothing. The sequencer now runs 15% longer before each kill than before the last, which spreads the kills over the work at any speed.
