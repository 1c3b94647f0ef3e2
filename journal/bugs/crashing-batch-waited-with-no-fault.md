# A crashing batch could wait for ever with no fault of any machine

**Found by** a review of the known limits.

**How it showed.** It waited if the circuit's example failed, so that a new leader had no control. It also waited if it ate memory under a small `--check-memory`.

**Cause.** Setup never tried the example, and the flag took values at which no check can confirm anything.

**Fix.** Setup builds three slices of the example before it makes keys. The flag refuses under 512 MiB, and a check gets at least a quarter of its slice's default.
Keys that exist are not tried, since that would slow every start, and could close keys that prove valid batches. So an earlier circuit of your own whose example fails can still hold a crashing batch.

**Test.** `no_keys_are_made_for_a_circuit_whose_example_fails` and `a_limit_on_memory_that_could_confirm_no_crash_is_refused`, end to end.

**Cost.** A setup takes as long more as it takes to make three batches up.
