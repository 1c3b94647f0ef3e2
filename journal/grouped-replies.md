# A worker with many slices replies for groups of them

*2027-01-08.*

**A worker with more than 16 slices adds up their commitments, 16 at a time, and lets its reports share packets. That saves 44% of its bytes,
and a calm proof takes no longer.** Each slice still has its own MSMs, and the worker keeps each result. So tasks move one by one, and blame is as exact as before.
The price is that a lost worker's unsent sums are computed again, which adds 1 to 2% to that batch's wait on four machines.

## The problem, and the floor

A machine's bytes grew with its cores. One of 64 machines of eight cores has 34 slices of the real batch in the fastest shape, of 2^18 rows, and the busiest sent 53 KB. The target is 32.
Smaller slices balance 1% better, but by `tutti size`'s fit cost 5% more for each row.

| For a slice on BLS12-381, by count | Before | Floor | Now |
|---|---|---|---|
| Nine commitments, of which the proof needs only sums | 432 | 0 | 75, with the slices' numbers |
| `[z_i]`, whose weight is known only after its round | 48 | 48 | 48 |
| `p_i`, and nine values. The leader needs each slice's for `Hy` | 320 | 320 | 320 |
| 17 reports | about 200 | 0 | about 200 |
| TLS | up to 374 | 0 | about 100 |
| **Together** | 1,370 | **368** | 750 |

So the floor for 34 slices is 13 KB. **With this verifier no design makes a machine's bytes independent of its slices.** They are fixed only because a larger circuit gets larger slices.

## What each change gains by itself

`tutti-simulator groups`: 64 machines of eight cores, with 34 slices each and speeds that differ by 5%. Means of eight seeds, or four in the last row.

| | A worker's bytes | The busiest worker's, and the worst | Wait over the balanced time |
|---|---|---|---|
| A reply for each slice | 47,400 | 53,300, 54,700 | 1.036 |
| Sums alone | 36,000 | 40,500, 41,500 | 1.036 |
| **And reports held for a task's time** | 26,300 | **30,400, 31,500** | **1.036** |
| And no bound on a group | 24,900 | 29,100, 29,900 | 1.034 |

Other shapes and machines, over three seeds. With `--uneven`, speeds differ by 12%, and neighbours are noisy.

| Slices each | The busiest worker's bytes | Wait over the balanced time |
|---|---|---|
| 17 | 26,200 → 16,700 | 1.056 → 1.054 |
| 68 | 104,900 → 57,600 | 1.024 → 1.024 |
| 17, uneven | 33,400 → 22,600 | 1.071 → 1.069 |
| 34, uneven | 66,600 → **39,200** | 1.054 → 1.053 |

**The fastest machine of an uneven fleet misses the target,** since it serves half as many slices again. The mean there is 27,800. The target of 1.08 for balance was already met here.

## Under faults

The mean wait in seconds, with 34 slices each. The trouble strikes one worker at a random moment. Four machines have 16 seeds, and 64 have eight.

| | Calm | Pause of 2 s | Long pause | Kill | Hang | A fifth of the speed | Leader killed | Wrong reply |
|---|---|---|---|---|---|---|---|---|
| 4 machines, each slice | 20.4 | 23.1 | 25.2 | 24.9 | 26.4 | 25.7 | 20.4 | 28.4 |
| sums alone | 20.4 | 23.1 | 25.4 | 25.2 | 26.4 | 25.7 | 20.5 | 28.4 |
| **groups** | 20.4 | 23.0 | 25.6 | 25.2 | 26.4 | 25.7 | 20.5 | 28.4 |
| unbounded groups | 20.4 | 23.1 | 25.8 | 25.7 | 26.4 | 25.8 | 20.4 | 28.3 |
| 64 machines, each slice | 20.3 | 20.4 | 20.6 | 20.5 | 20.6 | 21.1 | 20.5 | 24.2 |
| sums alone | 20.3 | 20.4 | 20.6 | 20.5 | 20.6 | 20.9 | 20.4 | 24.3 |
| **groups** | 20.3 | 20.4 | 20.7 | 20.5 | 20.7 | 21.0 | 20.4 | 24.3 |

A hung or slow worker costs nothing more, since its network thread sends its sums as soon as its other tasks are taken away.

**Both designs stay, and the leader chooses for each worker.** With seven slices a worker sends only 10 KB, and groups made a kill repeat 24 MSMs in place of none.
Groups of 16 made a kill repeat 21 MSMs on machines with 34 slices, and unbounded ones 100.

## On real links

The program of `ea3bf4f1` against the new one, on a host of 32 cores with a load of about 140. Each ran once, so trust the bytes and not the waits.

| | The busiest worker's bytes | |
|---|---|---|
| `tutti-hollow --workers 64 --slices 2176 --msm-ms 350`, on BN254; three batches, side by side | 33,000 → 19,900 | 1.07 times the arithmetic with both. The leader's CPU: 1.18 → 0.78 s |
| `tutti bench --circuit random --slices 128 --rows-log2 11 --workers 4 --threads 8`, on BLS12-381, calm | 39,600–46,000 → 24,500–26,600 | |
| the same, with `--fault kill,freeze` | 39,000–51,500 → 31,200–36,200 | Duplicate work: 2.6 → 3.1% |

On a quiet EPYC with AVX2, three workers of eight threads proved 128 slices of 2^14 rows, three times in turns. The busiest worker's bytes fell from 50,200–51,000 to 29,400–30,800.
The median waits were 5.11, 5.69 and 4.93 s before, and 5.10, 5.52 and 6.10 s after. In the last run the host withheld processor time.

## Rejected: one MSM for a group

A longer MSM has wider windows, and was expected to be 1.1 to 1.3 times as fast. It is, but only against slices without their shifted copies, which gain as much.
These are CPU ns for a point on BLS12-381, with eight threads busy, in three turns on a busy Xeon.

| | IFMA | AVX2 |
|---|---|---|
| Slices of 2^18, no copies | 1,530, 1,453, 1,369 | 3,932, 3,985, 5,245 |
| **With all 15 copies, as today** | 1,360, 1,283, 1,113 | 3,201, 3,373, 4,183 |
| One MSM of 2^22, windows up to 17 bits | 1,424, 1,335, 1,349 | 3,971, 4,006, 4,753 |
| up to 19 bits | 1,458, 1,308, 1,181 | 3,779, 3,869, 4,284 |
| up to 22 bits | 1,388, 1,252, 1,289 | 3,591, 4,469, 3,731 |

By the median turn, the last row is 0.98 times as fast as today's with IFMA, and 0.89 with AVX2. Against no copies it is 1.10 with both, so only a worker that is short of memory would gain.
It would also leave no reply for a single slice: a refused sum, a new leader's different groups, or a wrong reply would each repeat whole MSMs. A merged MSM with copies was not timed;
[wide windows with copies](many-cores.md#what-gained-nothing) gained nothing with IFMA. [The spike](attempts/one-msm-for-a-group.patch) applies to `ea3bf4f1`.

## Other choices

- **The worker chooses its groups.** If the leader asked for each sum, no two could overlap, but each round would take one more round trip. An overlap costs only bytes.
- **The combiner hardly knows of groups.** It gets a sum as its first slice's reply, and a mark for the others, which it reads as zero. So the proof's bytes cannot differ.
- **A deferred reply stays wanted.** So all that already recovers a lost, silent or hung worker's tasks recovers its sums too.
- **A round's last eight slices are reported at once, even on one core.** Holding reports until the very last raised duplicate work from 3.6 to 4.1%, on one-core machines with 14 slices each.
  With eight it is 3.7%, and the wait 40.5 s against 40.8 without groups. The busiest of those machines sends 26,900 bytes in place of 32,700. These are from 12 seeds of `tutti-simulator loads`.
- **Counted, and not built:** packing several reports into one message would save 5%, and leaving out the sixteenth value 4%, with the check after round 4. Together they do not bring an uneven fleet to 32 KB.

**Wrong guess: that sums were most of the gain.** The commitments were under a third of the bytes, and TLS took almost as many.

## Wrong replies still cost bytes

A wrong commitment changes every later challenge. So each replay makes every slice send `[z_i]`, `p_i` and its values again, whatever the grouping. With one slice that is
at least 704 bytes on BN254, so five workers that go wrong in turn take a sound one past 4 KiB. Only catching them before a challenge is drawn would bound that, as by having two workers compute
every reply of a batch that has failed twice. [Cross-checking](cross-checking.md) has since done that.
