# systemd stopped a daemon along with its executor

**How it showed.** By reading. An executor's limit on memory can be more than its machine has free, and it asks the kernel to kill it first.
Under our systemd units, that kill would have stopped its worker or coordinator too.

**Cause.** systemd's default is `OOMPolicy=stop`.

**Fix.** Both units say `OOMPolicy=continue`.

**Test.** `the_services_outlast_an_executor_that_runs_out_of_memory` only reads the units. No test runs systemd out of memory.

**Cost.** None. A chart cannot ask the same of Kubernetes, which with cgroup v2 kills a whole container unless its kubelet has `singleProcessOOMKill`.
There [the executor is given up first](container-was-killed-with-its-executor.md).
