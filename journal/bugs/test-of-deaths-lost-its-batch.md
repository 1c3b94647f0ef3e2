# A test waited for the check of a batch that had been proven

**How it showed.** `unrelated_deaths_during_a_witness_fail_nothing` gave up waiting for the leader's check, once, on 32 cores at a load of 600. The end of the leader's log showed that no batch had work left.

**Cause.** The test kills every worker sooner than it can build a witness of two seconds. If the test itself is held up for that long, a worker builds it, and the batch is proven with no check.
Pausing the test's process shows the same failure.

**Fix.** If the batch ends before the check, the test demands its proof, sends another slow one, and goes on killing. It still ends only after a check has passed, and the last batch is proven.

**Test.** That one.

**Found by** repeating the end-to-end tests on a busy machine.
