# The test of a rolling restart would have passed a handover that is sometimes slow

**How it showed.** `every_node_restarts_in_turn_with_no_batch_failed_or_refused` [excused a 503](tests-that-failed-by-chance.md) that came after
4 s with no leader, and made that restart again. That is just what a slow handover gives. And a starved machine can cause other refusals, which it did not excuse.

**Cause.** It judged the machine by the cluster's answer, which is the thing under test.

**Fix.** The test watches the nodes' threads (`end_to_end/stalls.rs`). Any refusal fails it, unless the machine kept one or another of them
waiting for a core or a disk, for a second in all, during that request or the 10 s before. Only then is the restart made again.
A node that is slow by its own doing is asleep or at work, which does not count.

**Test.** That one. A seat that lapses costs too little time to cause a refusal, so `a_leader_that_is_stopped_gives_up_its_seat_before_it_ends` reads the seat itself.

**Cost.** None.

**Found by** reading the code.
