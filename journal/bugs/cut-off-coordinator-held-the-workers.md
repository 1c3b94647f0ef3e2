# After a restore, a coordinator that was cut off from the members held the workers

**Who found it.** An independent test of the operator's tools. It is open.

**How it showed.** The members' disks were lost and restored from the archive. One coordinator of three was dead, and another could not reach the members. The third gave 503 until the second was killed, and its status advised the same `--ledger` for all, which they had.

**Cause.** While linked coordinators name two stores, workers serve one only if most of their list name it. A coordinator that is cut off goes on naming the store that it last saw.

**Why it is open.** No cure was built. A coordinator could withdraw its store once it has lost the ledger for some seconds. But the live ledger's coordinators would then hand the workers to a trial restore in any outage of their members, and the rule exists to prevent that.

**Test.** The expected failure is `a_coordinator_that_is_cut_off_beside_a_dead_one_holds_no_worker_from_a_new_store`. It runs the worker's choice alone, so a cure in the coordinator needs a test with real processes.
