# A key store that was not mounted stopped a queue, for as long as another was busy

**How it showed.** The leader alone lacked one queue's keys, and the key store was an empty folder. Another queue always had an upload open. All 121 uploads
to the first, over 126 s, got 503, though both standbys and every worker had its keys.

**Cause.** [An earlier fix](bug-missing-folder-sent-the-seat-round.md) takes a missing folder for one queue's fault, and lets the leader give way only while the other queues are idle.
A queue that streams its blocks never is.

**Fix.** A minute after its first such refusal, the leader gives way all the same, unless it has given way in the last hour.

**Tests.** `a_leader_whose_folder_stays_missing_gives_way_though_another_queue_is_busy`, end to end, and `busy_queues_are_interrupted_after_a_minute_and_then_once_an_hour`.

**Cost.** If no coordinator has the keys, each of them causes one change of leader an hour, for as long as that queue's client keeps sending. That is in the README's known issues.

**Found by** a tester of the core.
