# The client names the id

**The problem.** With `POST`, the cluster chooses the id, and so the order of pipelined batches depends on timing. An upload that has ended
at a paused standby is overtaken by a later one, and a valid batch of a chain then fails. [No leader can prevent that](bugs/ids-out-of-order.md).
A client also could not say which ids it had been given, so a ledger that had gone back answered it as if all were well.

**The decision.** `PUT /v1/batches/N` saves a batch as N or not at all, and `?at-least=N` does the same for reads. The ledger checks the id
under the lock that gives it out. A repeat is known by the digest in the batch's record, so it needs no idempotency key, and the ledger keeps
nothing for it. No stored record changed. `POST` stays, and promises only that a batch sent after another's answer gets a later id.

The options below were weighed by argument and by tests. None was timed.

## Where an early batch waits

An upload that waits must hold nothing that the batch before it needs. There were four such things.

| Held | What would happen | So |
|---|---|---|
| Its place in the order of seals | N+1 ends first, and N waits behind it | A named upload takes no place |
| A place in the backlog | With a backlog of two, N+1 and N+2 fill it | It waits before it is admitted |
| A turn to be split | The same, with six turns | It waits after its split, which also lets workers start on it |
| Room in memory | Four chunked uploads fill the room, and N gets 429 | Each coordinator has room for one more upload, for the next id only |

For the room there were three other options. *Wait before reading the body:* no work could start early, and a chunked upload would stall its
packer. *Evict a waiting upload when another needs room:* a correct pipeline would get refusals, and send whole bodies twice. *Let any lower
id use the spare room:* N+1 could take it from N. The spare room costs one largest batch of memory for each queue.

The wait is 5 s, which outlasts a change of leader. It does not start again when the queue moves, since on a busy queue a wrong id would then
wait for ever. The 409 for a gap is read from the ledger and not from the leader's memory, because a client may conclude from it that the ledger
has gone back.

## A rewind that names the end of the chain

`rewind=true` admits any batch. So the example sequencer worked out from old receipts whether the chain was its own, before each rewind, and
eight of its bugs were in that reasoning. With `rewind-from`, the ledger compares the end of the last proof with the state that the client names.

- *Check in the batch's turn.* This allows a rewind behind waiting batches. But the named state must then be stored with the batch, which
  changes the record, and a mistaken request uses up an id in another rollup's queue.
- *Check when the batch is saved.* This was chosen. The end is known only when no waiting batch can be proven, so until then the answer is 429.
  That costs a client little, since it cannot know the end any sooner.

The sequencer now remembers where it left the chain, and reads only the outcomes of the at most four batches that it abandoned. Five fields of
its progress became one enum. It gave up two things. After a restore that has lost proofs, it stops and asks, where it used to guess that the
chain was its own. And a block that is in flight when `--blobs` changes is proven again, where it used to be packed both ways to find its old id.
That second packing was also what left a stale file of blobs.
