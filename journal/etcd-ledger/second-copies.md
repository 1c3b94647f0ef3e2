# Pruned outcomes keep a second copy

2027-01-09. Pruning left each old outcome with one copy, so [one bad bit lost 64 proofs](../bugs/pruned-outcomes-had-one-copy.md). A proof cannot be made again, since its body and seed are deleted.

| Where the second copy is | Outlasts a bad bit | Outlasts an archive that is lost or goes back | Cost |
|---|---|---|---|
| A second object or a parity block, in the archive | yes | no | up to twice the archive |
| The ledger, with no pruning | yes | yes | etcd is full after 240,000 outcomes |
| The members' disks, beside the bodies | yes | yes | a new message for the guards, and other code for a lone coordinator |
| **Each coordinator's `--data-dir`** | yes | yes | 4 kB for each batch, on each coordinator |

The copies have the archive's own layout and format, so one piece of code reads and writes both, no format changes, and an earlier release ignores the folder.

## The rules

- **One step does all the work.** Pruning, a failed read, the survey and the scrub each read both copies, merge them, and write the result where it is lacking.
- **The merge is pure, and goes id by id.** A certain outcome beats one that is in doubt, and that beats a restore's placeholder. Among equals the store's counts, then the archive's.
  The other order would let a pruning change an answer, and give an idempotency key another batch's proof. A file that loses any real outcome is set aside first.
- **An unreadable file is replaced only by a complete one,** with 64 certain outcomes. SeaweedFS and file systems with checksums report a bad bit as an error, for good,
  so never replacing such a file would leave the fault in place.
- **Reads ask the archive first.** The own disk is quicker, but the archive is the one copy that all coordinators share, so they give the same answer.
- **A second copy gives way only once the archive's copy has been read and is the same.** Otherwise a short disk would delete the last sound copy.
- **No coordinator writes to an archive in which it has not just seen this ledger's log.** An unmounted disk has every file absent, and a bucket takes any path.

## Limits

The scrub reads one file every 5 s, in random order. A year of batches at one every 12 s is 41,000 files, so a pass then takes 57 hours. The sound values of a damaged
file are not salvaged: each value has a checksum, but its key has none, so a flipped key would give an id another id's proof.
