# A worker in a crash loop kept a new leader from handing out keys

**How it showed.** Three of eight workers were alive, and a fourth restarted every 2 s. After a change of leader no key was fetched for as long as it looped,
though the status said that keys were being fetched.

**Cause.** A leader that lacks some workers waited for 3 s with no newcomer. A restart counted as one, and the wait had no limit.

**Fix.** The leader waits only while the number of workers that are alive at once reaches new highs, and for at most 30 s. A limit alone would have
cost those 30 s at each change of leader. To count each name once would not have helped where a machine returns under a new name.

**Test.** `a_worker_in_a_crash_loop_does_not_keep_a_new_leader_from_handing_out_keys` and `a_new_leader_waits_for_a_growing_fleet_but_not_for_ever`,
in `crates/scheduler/tests/churn.rs`.
