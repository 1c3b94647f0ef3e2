# Every disk is lost at once, on many small clusters

**[The disk trials](../harness/README.md#every-disk-at-once) give each fault a cluster of its own, with a circuit of 32 rows.** A trial takes
about 5 s with one coordinator and 25 s with three. The trials were written apart from [the archive](etcd-ledger/archive.md), whose code was read to explain failures.

## The problem

The long run breaks one ledger disk at a time, and its workers keep their names, so it could not show what the archive is for.

## Choices

- **Many clusters, not one long run.** A loss of all disks ends a run at the first bug, and a small record is easier to read.
- **The long run's checks, not new ones.** A PUT counts as an upload whose key is its id and its batch.
- **A resume with memory is played by two clusters.** One is frozen while the other goes on from the archive. The guards refuse a
  copy of a disk while its old member's port is open, so the second cluster starts from empty disks.
- **After a fault of the archive, every disk is lost.** Only that shows that the archive has really caught up.

## Can they fail?

On `0ae5b47`, which has no archive, all 10 trials with old disks failed, 6 of them with an id that was given twice. All 10 with kept disks passed.

## Runs

Each ran on a shared host of 32 cores, at a load of about 100, with its disks in memory. So they say nothing of power loss.

| Program | Trials | Result |
|---|---|---|
| `d85343c8`, the first with an archive | 26 of all kinds, and 60 of the archive's faults | 16 failed, all by writing in the archive's place: see below |
| the same | 134 of the other kinds | all passed |
| `e71d5935` | 224 | all passed |
| `65f2e139` | 47, until the run was stopped | 45 passed, and 2 did not start, since the harness was edited under them |
| `0e8bccf1` | 224: [the list](../harness/records/disks.tsv) | 224 of 224 trials passed: 3760 seconds, 288 losses, 370623 requests, 10940 posted, 3723 named, 2601 cancelled, 20088 revoked, 12061 proofs |

## What they found

- **A folder that was swapped between the leader's probe and its write got this ledger's entry, and then its whole state.** That destroyed
  another ledger's archive, or filled an empty mount point, and the status said nothing. Bodies went there with no race at all.
  Each ledger's objects now lie under its own id.
- **An archive that goes back past a pruning loses outcomes for good,** since it has their only copy. Reads get 503, and no wrong answer.
  The status did not name that loss at first. This was tried by hand, and no trial repeats it.
