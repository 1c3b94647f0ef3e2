# One queue's missing folder sent the seat round, and delayed the others

**How it showed.** A queue's folder left the key store, and the three coordinators restarted in turn with empty disks. The workers still had the keys, and the
queue's client went on sending. The leader changed nine times in 51 s, and uploads to `default` took up to 3.3 s, where they had taken 0.1 s. None was refused.

**Cause.** A leader that cannot open a queue's keys [gives way](leader-without-keys-kept-its-seat.md), without knowing whether a standby has them.

**Fix.** If the key store has answered, the fault is that one queue's. The leader then gives way only while no other queue has an open upload or a saved batch,
or [after a minute](unmounted-store-stopped-a-queue.md). If the store does not answer, it gives way at once, as before.

**Test.** `one_queues_missing_folder_does_not_change_the_leader_of_a_busy_one`, end to end.

**Cost.** While others are busy, a queue whose folder is missing is refused for that minute, even if a standby has a copy. An upload that begins just as an idle leader gives way
can still be delayed.

**Still open.** A folder that gives a read error looks like a store that is down, so the seat still goes round if no running coordinator has a copy
(`one_queues_unreadable_folder_does_not_change_the_leader_of_a_busy_one`, which is expected to fail). The cure is for each coordinator's record to list its open keys,
which changes a stored format. Never to give way would be worse: an outage of the store would then stop a queue whose keys the standbys have.

**Found by** testing the fix for a leader that lacked one queue's keys.
