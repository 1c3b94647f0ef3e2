# From the last byte to the id, and to a new leader

*Begun on 2027-01-08.*

**The scheduler decides each seal. A batch whose client has named its id is proven while it is saved. The leader keeps one copy of a body and hashes
it once. Standbys read and split the batches that are being proven.** The *seal* is the end of an upload.

## The roofline

One core hashes about 3 GB/s with BLAKE3, and copies 1 to 2 GB/s into new pages. So each pass over a 30 MB body costs 10 to 30 ms, and a
budget of 50 ms from the last byte allows none. What must remain is the last piece, and the syncs of the body's tail, the ledger's record and the archive's slot.

## The seal's decisions

The leader polled the scheduler every 2 ms during a roll call and every 20 ms while workers connected, and asked the ledger whose turn it was. The simulator
imitated the roll call without its deadline, and had neither of the other two waits. Now `Event::Sealed` gets `Action::Save` or `Action::Refuse`
(`scheduler/seals.rs`), in the daemon and in the simulator. The gain is in what the simulator covers, and was not timed.

A wrong guess: I took the queue's last id from the scheduler's own batches. After a restore that skips ids no batch has that id, so the ledger now reports it.

Two decisions stay in the daemon, and neither polls. The order of uploads without an id is the order in which their bodies ended, which standbys need too.
Which keys a body fits is known only by splitting it.

## Rounds before the save

A proof is a function of key, id, batch and seed. With a named id the leader knows all four at the seal, since the leader draws the seed. So the rounds
start with `Action::Save`. Publishing still waits for the ledger, and so do the leader's own checks, so no unsaved batch fails.

**No mask leaks.** A mask leaks when one masked commitment is opened at two points. Each *job*, which is one try at saving one upload, draws its own seed, and has one id, one body and one set of keys for life.

| The save | The seed | What follows |
|---|---|---|
| succeeds | is in the record | The proof is the one that would have been made after the save. |
| fails, or finds that another copy has the id | dies with the job | The batch that gets the id, with the same body or another, is another job with independent masks. |
| succeeds, but the leader dies or has forgotten the job | is in the record, with the same id and body | The replay draws the same challenges, and opens nothing anew. |
| never happens, since the leader dies | dies with the process | As when the save fails. |

Of an abandoned proof only challenges leave the leader. They go to workers, which are trusted with the witness anyway. A client that makes saves fail on purpose sees
neither challenge nor proof. Workers reuse only work that needs no challenge (`Run::can_serve`).

Deriving the seed from the id and the body would have let a repeat reuse the later rounds too. That needs a lasting secret, and a lie in one try would then open a commitment of the next. Not built.

**No proof is published under an id or a seed that the ledger did not save.** The scheduler publishes only a job that the ledger has reported, and stops if the
id is not the named one. The leader then verifies the proof against the saved id, and compares the combiner's seed with the record's.

| Test | Shows |
|---|---|
| `scheduler/tests/admission.rs` | All rounds run before the save, and nothing is published. A finished proof whose save fails is dropped. |
| `rounds_that_run_ahead_of_a_save_give_only_the_proof_of_the_saved_seed` | With the ledger paused, the last round begins. Whether the save then ends or the leader is killed, the published proof equals, byte for byte, a lone prover's from the saved seed. |
| `simulator/tests/disasters.rs` | The same through lost disks and failed saves. The model's challenges now depend on the job, as real ones depend on its seed. |

Before the model had a seed, 2 of 600 runs charged a batch fewer bytes than its replies take. A batch that came again drew its failed try's challenges, which no real batch does.

The price is that a save which fails may waste a whole proof. Admission comes first, so the backlog bounds that.

## Each byte's path

| In the leader and its executors, without the ledger | Before | Now |
|---|---|---|
| Hashes | 3: off the socket, for each reader, after the second split | 2: off the socket, and in the executor after the second split |
| Whole copies of the body that the leader keeps | 2 | 1 |
| Copies on the way into an executor, besides the kernel's | 3 for each split | 0 |
| Times that the inputs, 2.2 times a body of payments, come back | 2 | 1 |
| At the seal | compare all early inputs, free the executor's body, two calls | one call, with the last piece |

Two checks cover whole paths, and both end at the digest that was taken off the socket. The ledger compares what it saves with that digest. The second split hashes the very bytes that it has split,
and so ties the published public inputs to the saved body. A standby still hashes what it passes on, since the leader has no digest from the client.

**The second split stays.** A circuit may leave a public input free, and an executor holds the parsed inputs for as long as the upload lasts. No hash of the body covers a bit that flips there.
The second split runs beside the rounds, and only publishing waits for it.

A lone coordinator with an archive in a folder took a 30 MB body in pieces of 256 KiB, 12 ms apart. The circuit was that of `tutti-hollow`, which splits only at the
end, so all its inputs come back after the last byte. Old and new took turns, in three runs of four bodies, on 32 cores with a load average of 120 to 180. In both, the ledger
still wrote the whole body after the seal.

| For one body | Before | Now |
|---|---|---|
| The leader's CPU, with its ledger, in ms | 293, 295, 318 | 238, 248, 253 |
| Its executors' CPU, in ms | 90, 105, 118 | 63, 63, 68 |
| The leader's peak memory, in MiB | 188 to 194 | 134 to 137 |
| From the last byte to the id, each run's median, in ms | 550, 599, 175 | 409, 181, 144 |

**The 50 ms were not reached in these runs.** The last row is mostly the host's load. With [a ledger that saves a body while the body arrives](etcd-ledger/bodies.md), on a quiet host, the same took 20 to 33 ms. The five changes of the first table were timed only together.

## What the rounds gain by not waiting

`tutti-hollow --kill-leader --slices 512 --workers 64 --trials 1 --body-mb 30` sends a whole upload to a replicated ledger. The arithmetic takes 1.04 s. Old and new took turns, at a load average of 90 to 160.
The new program also has the shorter path above, which saves about 0.1 s of CPU.

| Seconds from the first byte | Before | Now |
|---|---|---|
| To the id | 1.12, 1.70, 1.40 | 1.19, 1.24, 1.94 |
| To the proof | 2.14, 2.77, 2.38 | 1.76, 1.88, 2.02 |

## A new leader

With 512 slices on 64 hollow workers, a standby led 0.2 to 0.8 s after the leader was killed, whatever the body's size. What grows with the body is reading it from the
ledger and splitting it, and no round is replayed before that.

| Option | |
|---|---|
| Split faster | Reading 248 MB over 1 Gbit/s takes 2 s by itself. Not enough. |
| Replay the rounds before the body is loaded | The combiner needs the public inputs, which the record lacks, and a stand-in needs its input. Not built. |
| **Standbys read and split ahead** (`leader/read_ahead.rs`) | The second split is done ahead too. |

| Load average 90 to 110; bodies in etcd | 30 MB | 248 MB |
|---|---|---|
| From the id until a standby has the batch, with up to 0.25 s until it looks. A new leader used to spend the rest | 0.51, 0.58, 0.73 s | 2.4, 3.8, 4.7 s |
| From the kill until the new leader has the batch in memory | 0.21, 0.25, 0.29 s | 0.26, 0.37, 0.50 s |

The same command kills the leader at 60% of a calm batch's wait. What that adds to the wait depends on whether the batch has its id by then.

| The leader dies | Before | Now |
|---|---|---|
| After the save, 30 MB (`--msm-ms 400`) | not run | −0.1 s, in one run |
| After the save, 248 MB (`--msm-ms 1800`) | not run | −1.2 s, in one run |
| At 60% of the short proofs above, 30 MB | 0.04, 0.24, 0.48 s, at about the time of the id | **1.9, 0.7, 2.1 s**, before the calm batch had its id |
| During the save, 248 MB | 9.9 s | not run |

The negative figures are noise, and workers go on with long tasks while they have no leader. **A death during the save is still dear,** since the client must send the body again.
Rounds that ran ahead are then lost too, with their seed. Only a shorter save narrows that window.

The price is that each standby reads each large body once and splits it twice, and holds up to 256 MiB of bodies with their inputs. What those reads cost a leader whose
machine also holds a ledger member, on a slow link, was not measured. A leader that dies just after a save leaves the rest of the reading to its successor.
