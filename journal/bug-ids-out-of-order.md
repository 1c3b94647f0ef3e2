# Uploads got their ids in another order than they ended in

**How it showed.** The leader was paused, and three chained batches were sent whole to one standby, 0.25 s apart, with no wait for their ids.
They got the ids 3, 4 and 2, and one failed for breaking the chain.

**Cause.** Each upload looked for the next leader on a poll of its own.

**Fix.** A coordinator keeps the order of each queue's seals (`upload/line.rs`). An upload that has to be sent to a leader again first waits until
the earlier ones have their answers, or until its own wait for a leader is over.

**Still open.** An upload can overtake one that has no id yet, if it goes to another coordinator, or if it is quicker to split and save at its first try.
The first has no fix. An upload that ends at a paused coordinator is known only to that machine's kernel, so the leader could keep its place only by
waiting for every coordinator, and the cluster must work with one paused. For the second, every upload of a queue would have to wait for the split
and the save of all before it, so that one which hangs its split held up the rest. We did not try that, since a client would still have to wait for each id.
The second is likely just after a change of leader, when a fresh upload passes those that still wait their turn.

**Test.** `uploads_that_wait_at_one_coordinator_for_a_leader_keep_their_order`, in `end_to_end/order.rs`. Beside it,
`an_upload_that_ended_at_a_paused_coordinator_keeps_its_place` is expected to fail.

**Cost.** After a change of leader, the uploads that waited at one coordinator are saved one after another, for up to 4 s, or 15 s if they were in doubt.

**Found by** a tester of the cluster.
