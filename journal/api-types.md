# The API's types, and a sequencer that uses them

## Types written once
**The problem.** The status was written three times: as a `json!` in the coordinator, as a struct in the client, and as a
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

## What a sequencer must save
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
