# A key store that was not mounted stopped a queue, for as long as another was busy

**How it showed.** The leader alone lacked one queue's keys, and the key store was an empty folder. Another queue always had an upload open. All 121 uploads
to the first, over 126 s, got 503, though both standbys and every worker had its keys.

**Cause.** [An earlier fix](missing-folder-sent-the-seat-round.md) takes a missing folder for one queue's fault, and lets the leader give way only while the other queues are idle.
A queue that streams its blocks never is.

**Fix.** A minute after its term's first such refusal, the leader gives way all the same, with the usual doubling gap between its handovers.
At first it did so only once an hour. A test then got the seat back to that coordinator, and the queue stalled again.

**Tests.** `a_leader_that_cannot_borrow_its_keys_gives_way_though_another_queue_is_busy`, end to end.

**Cost.** If no coordinator has the keys, the leader changes once a minute at first, and in the end once an hour for each coordinator, for as long as that queue's client keeps sending.

**Since then,** the leader [gives way only if a standby has the keys open](missing-folder-sent-the-seat-round.md), which needs no minute's wait and has no such cost.
