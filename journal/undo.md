# Taking a state back

**The problem.** `payments pack` replaced the state as soon as it had written a batch, and knew nothing of the key. Three
payments for a key with room for two were packed, the cluster said 413, and the first two could not be packed again: their
nonces were spent, in a state that no proof would ever reach. A batch that failed or was cancelled did the same.

Two things were needed: refuse early where we can, and always have a way back.

**Refusing early.** `pack` runs the coordinator's own `split` on the batch before it writes anything, so the capacity, the
curve and the chain id have one check and one wording. That needs the keys, which a sequencer may not have at hand, so without
them it packs and says that it did not check.

**The way back.** For 40,000 payments over a million accounts:

| Option | Disk for a batch | |
|---|---|---|
| Advance only once the proof is published | 0 | A sequencer could not pack one batch while the last is being proven. |
| Keep a copy of each state | 140 MB | 134 GB a day, so copies must go as soon as they are proven. `pack` would have to ask the cluster, and a reorg could not be undone. |
| Keep the genesis and the payments, and replay | 0 more | The time grows with the chain's whole history. |
| **An undo log of the accounts that changed** | **1.6 MB** | Chosen. Undoing a batch took 0.9 to 1.4 s on 4 threads of a busy machine, reading and writing the state included. |

The log is small enough to keep long after the proof, so the same command serves a reorg. A record holds the funds after the
batch as well as before, which nearly doubles it. For that, a rewind destroys nothing: one that went too far, or to the wrong
cluster's proof, is mended by another. A rewind hashes the tree again and compares the root, so a wrong record cannot pass.

Records are named by the payments hash that they end at, and not numbered. So no counter has to change together with the
state, and a crash between the two writes leaves only a record that nothing points to.

**Left as it is.** Nothing prunes the log but `tutti payments prune`. It grows by 1.6 GB a day at the real size.
