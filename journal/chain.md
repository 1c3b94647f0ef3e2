# Published proofs chain, and a batch can be cancelled

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**A batch that does not start where the last proof ended fails without a proof, unless its client asks to rewind. It is judged
once every earlier batch's fate is known.** Otherwise one bad batch has the fleet prove a whole backlog that no contract would
accept. The price is that workers may start on a batch that is then rejected, and that clients whose uploads overlap must keep
them in order.

## The problem

At first the cluster proved each batch by itself. A batch that was sent again (a *replay*), one that left a gap (a *skip*), and
every batch built on a failed one (its *children*) got a valid proof that no contract would accept. And nothing could take a batch
out of the queue.

One spoilt batch, its 15 children and then its correction, on 2 slices of 2^16 rows. Old and new ran alternately:

| | The correction's wait | One batch alone |
|---|---|---|
| Proving every batch | 10.0, 9.3, 12.8 s | 0.7, 0.6, 1.0 s |
| Keeping the chain | 1.1, 0.9, 1.4 s | 0.8, 0.9, 0.8 s |

## When a batch is judged

| Option | |
|---|---|
| At upload, against the last batch in the queue, with a refusal | Wrong. That batch may yet fail, and then what looked like a replay is its correction. The answer would depend on timing. |
| At publication | Right, but the children are still proven first. |
| **Once every earlier batch has its outcome or is sure to fail** | Chosen. The verdict is a function of the ledger. A failure does not move the chain, so a whole run of children is rejected in one step. |

We meant to reject a skip sooner, when it starts at no state that any batch before it could reach. But its reason must name
the last proof, which is not known yet, and outcomes go out in order anyway. So that would be a second rule for almost nothing.

The price is that a batch is still offered to the workers before it is judged. On an idle cluster they work on a replay for
as long as its save takes. Behind a batch that is being proven, they may work on it in that batch's pauses, like any other.

Uploads that overlapped could be reported to the leader out of order, so a batch was not judged while an earlier id was
unreported, and a property test compared the rule with judging one batch at a time, for every order of reports. The ledger now
[reports its writes in order](queues.md#one-owner-for-a-batch).

**Before the first proof** there is no end to start from, and the cluster does not know the genesis. Taking any start would
prove the child of a spoilt first batch, and then fail the correction. Taking the first batch's start for the genesis would
let one wrong file hold up the right ones. So any start will do, except the end of the batch that has just failed.

## What is stored

Each batch's record has digests of its first and last state, and whether it rewinds. So a new leader judges its backlog
without reading a body. The end of the last proof is [saved with each outcome](etcd-ledger/ledger.md#several-queues).

At first it was not: a new leader looked back through the records for it, because a stored copy has to agree with the outcomes in
a backup, which is taken while the ledger runs. The new fields trailed the old ones, so an older ledger opened as it was, and its
last proof bound nothing. Older ledgers are now refused.

After a restore the chain goes on from the last proof in the backup. A lost id may have had a proof, and we could have let
the next batch start anywhere. But then a replay would pass just when a client is resending what it is unsure of. It must ask.

## Cancelling

200 must mean that no proof will ever be published, though one may be on its way to the ledger at that moment. Telling the
scheduler is not enough for that. So a cancel is a flag in the batch's record, written under the same lock and fence as an
outcome, and the ledger takes only a failure for a batch that has it. Whichever write comes first wins. A test times its cancels
ever closer to the moment of publication.

Writing the failure at once, ahead of its turn, would have needed no flag. But the ledger learns whether an uncertain write
landed by reading that very entry, so each outcome must have just one writer.

A batch that has failed gets 200 too. Otherwise a client that lost the first answer would be told 409 for its own cancel.

A cancel moves no id, but it raises the ledger's revision, so the [high-water mark](etcd-ledger/rollback.md) notices if two old disks lose it.

## Under faults

The [harness](fault-harness.md) now cancels, replays, skips and rewinds, and works out from the record what each id's
outcome must be. "A new batch is proven" used to accept any outcome; it now needs a proof, since a failure can come with no worker.

On 2 slices and 4 workers, through 148 faults of 70 kinds, it found no violation. Of 601 proofs, 317 followed on and 284
rewound; 121 batches failed for breaking the chain, and 23 were cancelled. Clients that overlap must rewind that often, because
refusals reorder them. With the chain's check removed the short run finds 6 violations, and with cancels ignored, 1.

The run before it, with the same seed, showed 3, which were the harness's own. A batch now goes out under several keys, so
"this key with another batch" was sometimes the same batch, and 202 was the right answer.
