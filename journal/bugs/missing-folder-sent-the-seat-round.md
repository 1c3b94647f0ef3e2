# One queue's missing folder sent the seat round, and delayed the others

**How it showed.** A queue's folder left the key store, and the three coordinators restarted in turn with empty disks. The workers still had the keys, and the
queue's client went on sending. The leader changed nine times in 51 s, and uploads to `default` took up to 3.3 s, where they had taken 0.1 s. None was refused.

**Cause.** A leader that cannot open a queue's keys [gives way](leader-without-keys-kept-its-seat.md), without knowing whether a standby has them.

**Fix.** Each coordinator's record lists the sets of keys that it has open, and the leader gives way only if a standby has the missing set.

**Test.** `one_queues_missing_folder_does_not_change_the_leader_of_a_busy_one` and `one_queues_unreadable_folder_does_not_change_the_leader_of_a_busy_one`, end to end.

**Rejected.** The first fix guessed from the kind of error. If the key store had answered, the leader gave way only while the other queues were idle, or
[after a minute](unmounted-store-stopped-a-queue.md). So the queue was refused for that minute even if a standby had a copy. And a folder that gave a read error looked like a store that was down,
so the seat still went round. Never to give way would be worse: an outage of the store would then stop a queue whose keys the standbys have.

**Found by** testing the fix for a leader that lacked one queue's keys.
