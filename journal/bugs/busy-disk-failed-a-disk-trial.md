# A neighbour's writes failed a disk trial

**Who found it.** CI, in trial 13 of `harness/disks.py`: `all-pruned`, with three coordinators.

**How it showed.** A few new batches did not get their outcomes within 120 s. No answer was wrong, nothing was lost, and one leader stayed throughout.
For 170 s, a status took about 2 s where it had taken 0.1 s, and a batch up to 45 s. The three trials beside it took 138 to 189 s, where they usually take 30 s.
That began within seconds of the guards' fault tests, going by how long those took, and it ended abruptly.

**Cause.** Every sign is that of a slow disk, which all of CI's daemons shared, though the disk itself was not measured. Each read of the ledger is an entry in etcd's log, and waits for its syncs. A change
takes several reads, and the trial's twelve clients ask for more changes than such a ledger can make. With each of etcd's syncs delayed by `strace`, the same cluster and clients gave this, in one run each:

| Delay | Time for 2 to 8 more batches | The same, with revocations in turn |
|---|---|---|
| 20 ms | 18 to 43 s | 14 to 42 s |
| 40 ms | 65 to 80 s | 45 to 80 s |
| 65 ms | 111 s | over 120 s |
| 100 ms and more | over 120 s | over 120 s |

With no delay, about 270 trials passed, at loads of 100 to 700 on 32 cores.

**Fix.**

- [Revocations take turns](abandoned-revocations-piled-up.md). They made most of the changes of those 170 s. But as the table shows, that does not save the trial.
- The trial never asked for a slow disk, and its 120 s are for a cluster whose faults are over. So the tests that CI runs side by side now keep their files in memory, as the cases of `tests/known_issues` did already.
  No limit, workload or seed has changed, and none of these tests cuts the power. The end-to-end tests still use the disk, and the harness's `disk-leader-very-slow` makes its own slow one.

**What is left.** A ledger on slow disks makes few changes a second, and outcomes do not go ahead of the other changes. Meanwhile a refusal counts the uploads that are still being saved as "waiting for their proofs".
A machine whose `/dev/shm` has less than 1 GiB for each core still runs these tests on its disk, and says so.

**Cost.** Those tests no longer meet a real disk's delays in CI. `harness/disks.py` by itself still does.

**Test.** The trial, unchanged.
