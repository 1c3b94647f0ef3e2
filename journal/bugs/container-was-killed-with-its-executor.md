# On Kubernetes, an executor that ate memory took its whole container with it

**How it showed.** By reading. The chart gives a worker 4 GiB, of which its budget is 3,200 MiB. An executor's own limit is at least that budget again, so
a batch that eats memory fills the container first. With cgroup v2 the kubelet sets `memory.oom.group`, and the kernel then kills the worker too.

**Cause.** The limit took no account of what the container had left. No fixed limit can: one that is low enough for a busy worker would refuse valid witnesses on an idle one.

**Fix.** In a control group with `memory.oom.group`, the meter also reads how much of the group's limit is left, counting the page cache as free. It gives
an executor up once that is under 512 MiB, and under what the executor has taken. This counts as a kill from outside, as the kernel's would, so on the
leader it says nothing against the batch. Nothing changes anywhere else.

**Test.** `an_executor_is_given_up_before_the_kernel_would_kill_its_whole_container`, in `executor/src/meter.rs`. It reads made-up files: **this has not been run on
a real kernel with cgroup v2.**

**Cost.** In such a container, a very large witness cannot use the last 512 MiB.

**Limit.** At first the meter looked every 50 ms, in which eight cores fill 800 MiB. It now waits 1 ms for each 64 MiB that is left (`eight_fast_witnesses_cannot_get_their_container_killed`).
A wider margin would have stopped valid witnesses in a container that is nearly full of the worker's own memory. The executors can still win if the meter's thread gets no processor, and a container with no limit is
still killed whole if its node runs out. The kubelet's `singleProcessOOMKill` covers both. `RLIMIT_DATA` has no race for one executor, but counts pages that are never touched,
and cannot share what is left between several.

**Found by** reading the code.
