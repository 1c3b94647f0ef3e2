# A valid batch that passed a limit was called a crash

**Found by** an independent test of earlier leads.

**How it showed.** A circom batch that needed more than `--check-time` failed as `circuit_crashed`.

**Cause.** Crashes and limits shared one code, though one is cured in the circuit and the other by a flag.

**Fix.** The code is `over_limit`. The batch still fails, since one that never ends looks the same, and would hold its queue.

**Test.** `a_batch_that_loops_fails` and `a_batch_that_eats_all_memory_fails`, end to end.

**Cost.** A program that looks for `circuit_crashed` must look for both.
