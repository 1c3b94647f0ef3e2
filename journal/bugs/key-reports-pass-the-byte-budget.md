# Reports of fetched keys take a worker past its byte budget

**This is not fixed.**

**How it showed.** In `replay 9335120 --rollups`, a worker that served one slice wrote 4,571 bytes during one proof, of 4,096.

**Cause.** Other workers had hung or left, and it fetched over 110 keys meanwhile. It reports each key in a message of its own, of about 37 bytes.

**Fix.** None was tried. To report several keys in one message would change the protocol, and would only put the limit off.

**Test.** `fetching_many_keys_takes_no_worker_past_its_byte_budget`, in `crates/simulator/tests/chaos.rs`, is expected to fail.

**Found by** the simulator.
