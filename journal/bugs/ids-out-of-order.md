# Uploads got their ids in another order than they ended in

**How it showed.** The leader was paused, and three chained batches were sent whole to one standby, 0.25 s apart, with no wait for their ids.
They got the ids 3, 4 and 2, and one failed for breaking the chain. With no fault at all, an upload overtook one that was slower to split or to save.

**Cause.** Each upload looked for the leader, was split and was saved on its own. And a body was not read until the ledger had said whether its
idempotency key was new, so small uploads that waited for a slow ledger all ended together.

**Fix.** A coordinator keeps the order of each queue's seals (`upload/line.rs`). The leader admits an upload only once those that ended there
before it are saved or refused, and a standby holds back the end of an upload until then. Uploads are still split side by side. A body is
read while its key is looked up, if there is room to spare.

A first fix ordered only the uploads that were sent to a leader again, and a fresh one passed them. A second left [bodies of no stated length](chunked-upload-was-overtaken.md) unread.

**What only [named ids](../named-ids.md) cure.** With `POST`, an upload can overtake one that ended at *another* coordinator. Say that one ends at a standby, which is then paused or cut off.
The leader cannot tell that from a standby that has no upload, and it must work with one paused. So it gives the next id to a later upload.
To refuse the earlier one afterwards would keep the promise's words, given a true time for its end. But its client would send it again, for a later id
all the same, and an upload may be refused only for want of workers or room.

No fix is possible while one coordinator may be down. Take two runs in which the standby is paused. In the first, a `POST` lies unread in that standby's socket, and in the second none was sent.
Every running node sees the same in both. In the second run the leader must give a later `POST` the next id, since ids have no gaps, so it does so in the first too.
To wait for the standby would stop all uploads for as long as it is paused, and a timeout only lengthens the pause that it takes.

Chained batches carry their own order, so [they no longer overtake each other](../overtaking-posts.md).

An upload ends when its coordinator has read it. So those that wait unread end in no certain order: at a paused coordinator, or for room.

**Test.** In `end_to_end/order.rs`, `uploads_that_wait_at_one_coordinator_for_a_leader_keep_their_order`, `an_upload_that_is_quick_to_split_does_not_overtake_a_slow_one`
and `an_upload_is_read_while_its_key_is_looked_up`. Beside them, `an_upload_that_ended_at_a_paused_coordinator_keeps_its_place` shows that named ids keep their order.

**Cost.** A queue's uploads are saved one after another. One that hangs its split holds up that queue's later uploads until it is refused, which takes
twice `--check-time`: 20 s by default. At a standby those times add up, since it passes on one end at a time. An upload that a standby has held back for 10 s gets 503 if the leader needs its room. A repeat takes
room while it is read, if there is some to spare.
