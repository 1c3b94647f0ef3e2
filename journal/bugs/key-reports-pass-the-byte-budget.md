# Reports of fetched keys take a worker past its byte budget

**How it showed.** In `replay 9335120 --rollups`, a worker that served one slice wrote 4,571 bytes during one proof, of 4,096.

**Cause.** Other workers had hung or left, and it fetched over 110 keys meanwhile. It reported each key in a message of its own, of about 37 bytes.

**Fix.** During a batch, a report waits until it has half as many keys as all the earlier ones, or the last key of the list. A thousand keys then take 18 reports, and one or two bytes each.
A hard limit was rejected: keys that went unreported behind one stalled batch would get other queues' batches refused. So a worker that is sent for one key at a time still spends a report on each.

**Dropped keys** cost a report each too, and 35 of them took an idle worker to 4,509 bytes. The leader strikes a key off as it gives the order, so the worker now answers only if it has a run
of that slice, or has reported the key twice. A leader that counts on the key all the same learns of its loss when it assigns the slice. `a_dropped_key_is_reported_only_if_it_has_a_run_or_was_reported_twice` tests that.
It is not enough: another seed of the same scenario still reaches 5,696 bytes.

**Test.** `fetching_many_keys_takes_no_worker_past_its_byte_budget`, in `crates/simulator/tests/chaos.rs`. A test in `scheduler/tests/agenda.rs` counts the reports.

**Found by** the simulator.
