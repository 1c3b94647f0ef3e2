# The real batch

> **History.** These runs had one large slice on each machine, under an earlier scheduler. [fleets.md](fleets.md) has the
> present figures. The commands are those of commit a6db99d.

40,000 fresh signed payments over a million accounts, a few of them very busy: one circuit of 2^30 rows, 26 MB a batch.
512 workers of one Zen 5 core and 4 GiB, three coordinators of 8 cores with etcd, and a client, each a virtual machine.
Their speeds differ by two times and more, and their network is a mesh of tunnels. The keys are test keys. A wait runs from the start
of the upload to the client holding the proof. The frozen verifier accepted every receipt. The commit is 54551f6.

[bench/hosts](../bench/hosts/README.md) has the commands, and [bench/results](../bench/results) the raw results.
There are too few batches for a 99th percentile, so every one is listed.

## Calm

| Circuit | Spare machines | Waits, s | Median |
|---|---|---|---|
| **91 payments a slice** | 72 | 19.7, 16.8, 16.5, 17.3, 16.1, 17.1 | **16.9** |
| 79 a slice | 5 | 19.7, 18.5, 17.6, 18.2, 18.7 | 18.5 |
| `random`, all 2^30 rows in use | 0 | 22.3, 20.6, 21.5, 21.1 | 21.3 |

The first of each is a new cluster's first batch, when nobody's speed is known.

## A fault in each batch

With 91, a batch every 90 s; with 79, every 50 s, to save machine time. Faults are mended before the next batch. They are aimed
at three workers, or at every twentieth, and those that are idle spares at that moment escape, except from being slowed.

| Fault | 91 a slice, s | 79 a slice, s |
|---|---|---|
| killed in round 1 | 16.2 | 18.9 |
| killed in round 2 | 16.2 | 18.9 |
| killed in round 3 | 17.9 | 19.3 |
| killed in round 5 | 20.3 | 20.8 |
| paused for 2 s | 17.5 | 17.5 |
| slowed to a fifth | 17.9 | 18.5 |
| 5% killed in round 3 | 17.7 | 18.2 |
| the leader killed, with its ledger member | 17.1 | 20.2 |
| paused for good in round 3 | 24.1 * | 17.7 |
| 5% paused for good in round 5 | **32.3** * | **23.5** |

![One proof, with 5% of the workers killed](../bench/results/timeline.svg)

\* **These two found a bug.** Under the first leader each batch had about 90 stand-ins for slow machines, and they had none. Help for slow
workers is rationed, and a proof's waste is charged afterwards, as the work on each slice beyond the median slice's. But a
new leader sees only what was left of the batch in hand, so it took the slow machines' longer remainders for waste, and
began its term in debt. The simulator's tests looked at the batch with the fault, and never at the next. It shows the same once asked
(29.6 s against 16.9), and that is now a test. The fix is 097624d. In the run with 79 the standbys had it, and the two batches after
the change of leader had their help again. The run with 91 was not repeated.

**91 a slice is the default.** It is 1.5 s quicker when calm, and 1.4 s on average over the first eight faults, which compare like with
like: its slices can move off the slowest machines. We expected 79 to suffer far more for having only 5 spares. It does not, because most
workers are idle for half of each round, and stand in as well as a spare would.

## Where the time goes

| Calm, 91 a slice | Upload, split | Wires | Product | Quotient | Values | Opening |
|---|---|---|---|---|---|---|
| the round, s | 0.2 | 3.7 | 2.1 | 8.1 | 0.3 | 2.4 |
| its median slice, s | | 1.6 | 0.8 | 3.2 | 0.15 | 0.8 |

- **The wait is the tail.** A slice takes 10.5 s of CPU on average, part of it in the waits at barriers, and each round lasts over twice as
  long as its median slice. So most faults cost nothing: a stand-in finishes before the slowest healthy machine does.
- The costly fault is one in round 5. The stand-in must rebuild the quotient, 4.6 s, for a round that takes 2.4.
- **Upload, saving and dispatch:** the client had its id after 0.54 to 0.93 s. Dispatch overlaps the saving, and 97% of the slices'
  inputs had arrived by 0.41 s, by the logs of the 426 slices' workers that we collected.
- Combining took 21 ms. A worker wrote at most 1,975 bytes for a slice, and held at most 3,058 MiB. Calm duplicate work was 2.3%.
- **A new cluster** admitted batches 23 s after its processes started, and held all its stand-ins' keys after 64 s. Real keys would be
  fetched, not derived: 55 GiB before the first batch, which we have not timed. Leadership changed once as 512 workers dialled in.

## From 16 to 512 machines

One slice of 2^16 rows for each, no spares, 20 batches: medians of 0.65, 0.69 and 0.79 s on 16, 128 and 512 machines, or **1.2 times**.
The 16 were an unlucky draw. Another 16, earlier that day, took 0.41 s, and against those it is 1.95 times.

![The wait against machines](../bench/results/wait.svg)
![Bytes against the size of a slice](../bench/results/bytes.svg)

The bytes are from one host, with two slices of `random`.

## What we guessed wrong, and what is next

We expected the upload to matter, and designed for 3 s; it is a twentieth of the wait. We expected faults to set the tail, and it is
the slowest healthy machines that do. A rehearsal with 24 slices on 30 machines took 12.4 s calm and 20.2 s at worst.

Next, in order of what we think they are worth: share one slice's quotient among stand-ins by coset, since its NTTs are what help cannot
now divide; let idle spares build the quotients of the slowest slices during round 3, so that round 5 has a warm stand-in; and cut MSMs by
window between a slow worker and its helper.
