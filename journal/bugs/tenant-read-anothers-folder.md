# A queue's token read another queue's name

**Found by** an independent test of the clients' paths.

**How it showed.** Two queues had the same keys in two folders. A worker missed one folder, and the other queue's status named it.

**Cause.** A worker reports by set of keys, and each queue with that set showed its words.

**Fix.** Words that name another folder of the set are replaced, in the status and in refusals. The queue that has that folder still shows them.

**Test.** `a_queues_token_is_not_told_of_another_queues_folder`, end to end.

**Cost.** Words that name two folders are only in the worker's log.
