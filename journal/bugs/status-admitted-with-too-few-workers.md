# The status said `admitting` with fewer workers alive than needed

**How it showed.** In a run of the harness with a witness that never ends, as `admitting with {'alive': 2, 'needed': 3}`, for up to 10 s at a time.

**Cause.** A worker in a long try [counts for admission](long-tries-got-other-queues-refused.md), rightly: it does as it was told, and is free again at the limit that it was given.
But the status called it hung, left it out of `alive`, and told the operator to restart it.

**Fix.** The status and admission use one count. Such a worker is alive and `busy`, and `problems` says that it is in a long try, which ends by itself. It is hung once it has outlasted that.

A first fix lowered `needed` by one for each such worker. That only made the two numbers agree: with `--workers-needed 3`, the status showed two alive and two needed, and still advised a restart.

**Test.** `long_tries_of_a_witness_that_never_ends_get_no_batch_refused`, in `scheduler/tests/checks.rs`.

**Cost.** A worker that really hangs in a long try is named at once, but called hung only 30 s after that try's limit or [its batch's end](long-try-excused-a-later-hang.md).

**Found by** checking a cluster against [the promises](../../harness/promises.md).
