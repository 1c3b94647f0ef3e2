# The status said `admitting` with fewer workers alive than needed

**How it showed.** In a run of the harness with a witness that never ends, as `admitting with {'alive': 2, 'needed': 3}`, for up to 10 s at a time.

**Cause.** A worker in a long try [counts for admission](bug-long-tries-got-other-queues-refused.md) though it shows as hung. The status left it out of `alive`, and did not allow for it in `needed`.

**Fix.** `needed` is the fewest live workers with which a batch is admitted, so it is one less for each such worker.

**Test.** `long_tries_of_a_witness_that_never_ends_get_no_batch_refused`, in `scheduler/tests/checks.rs`.

**Cost.** `needed` can be below `--workers-min` while those tries last.

**Found by** a tester of the promises.
