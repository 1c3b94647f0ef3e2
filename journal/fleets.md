# Fleets of 64 to 512 machines

> [Later runs](quiet-fleets.md), with newer code on quieter hosts, take up several of this page's misses.

Each worker is a virtual machine with one Zen 5 core and 4 GiB. There are three coordinators with etcd, and a client. The
keys are test keys, every batch is fresh, and the frozen verifier accepted every receipt. A wait runs from the start of the
upload to the client holding the proof. The commit is fb85d02, except for the p99, which is 40d8d72 with the design that
was kept. [bench/hosts](../bench/hosts/README.md) has the commands, and [bench/results/fleets](../bench/results/fleets) the raw results.

These machines needed about 15 s of CPU for 2^21 rows, where those of [the first real batch](real-batch.md) needed 10.4.
So do not compare the two pages. On these machines, at the same load for each, a6db99d took 21 to 24 s and the present
scheduler 14 s: [balancing.md](balancing.md).

## 40,000 payments

![The wait against machines](../bench/results/fleets.svg)

| Machines | Slices | Calm, s | ÷ balanced | A fault in each: median, worst | Most bytes from a machine |
|---|---|---|---|---|---|
| 512 | 3,637 of 2^18 | 16.3, 16.1, 16.0, 16.3 | 1.22 | 16.5 s, **16.9 s**, of 10 | 22,911 |
| 144 | 1,819 of 2^19 | 47.2 | 1.08 | 50.6 s, **53.1 s**, of 5 | 31,112 |
| 128 | 1,819 of 2^19 | 57.4, 56.2 | 1.08 | 59.4 s, **62.4 s**, of 10 | 33,767 |
| 128 | 889 of 2^20 | 64.7, 66.0 | 1.16 | not run | 15,648 |
| 512, BLS12-381 | 3,637 of 2^18 | 27.7, 27.6 | 1.14 | not run | 26,234 |
| 512, `random` in all 2^30 rows | 4,096 of 2^18 | 18.4, 18.2 | 1.19, 1.14 | not run | 23,304 |

**144 is the fewest machines that we saw keep the minute under faults.** These are maxima, not p99s. The first batch of
each run is a new or restarted cluster's first. A batch came every 26 s on 512 machines, 66 s on 144, and 90 s on 128.

| The fault | 512 | 144 | 128 | 64, with 5,000 payments | The same, forced to AVX2 |
|---|---|---|---|---|---|
| a kill in round 1 | 16.6 | | 59.2 | 15.8 | 46.5 |
| a kill in round 2 or early in 3 | 16.7 | | **60.3** | 14.9 | 43.3 |
| a kill in round 3 | 16.3 | | 57.7 | 14.2 | 45.3 |
| a kill in round 5 | 16.5 | | 57.9 | 14.8 | 46.1 |
| a pause of 2 s | 16.1 | | 56.1 | 14.7 | 44.2 |
| one worker at a fifth of its speed | 16.6 | 50.6 | 57.5 | 14.7 | 44.5 |
| a hang | 16.3 | 51.8 | 59.5 | 15.0 | 45.5 |
| 5% killed in round 3 | 16.5 | 53.1 | **62.4** | 15.0 | 48.6 |
| the leader killed, with its ledger member | 16.4 | 49.9 | 59.5 | 16.0 | 47.2 |
| 5% frozen in round 5 | 16.9 | 50.6 | **61.3** | 14.7 | 46.8 |

Four slips of ours limit these runs:
- The four calm batches on 512 had three stray workers of four cores as well, which is 2% more capacity. The bytes in the
  table are from the faulty run, which had none. One later calm batch on exactly 512 took 16.3 s.
- The client of the 144 started late, and met only the last five faults.
- On 512 we did not keep the logs of the hosts that the first seven faults were aimed at, so only the last three are
  confirmed to have struck. The same script's logs from 64 and 128 machines show all ten.
- A run on 256 never started: its script wiped only two of the ledger's three disks in time, and the ledger rightly refused to start.

## On 64 machines

| | Measured | Target |
|---|---|---|
| 304 batches of 512 slices of 2^16 rows; 267 with a fault, 6 of them the leader's death | calm 4.52 s; median 4.81, **p99 5.65**, worst 5.99: 1.25 times calm | 1.5 |
| 5,000 payments, calm | 15.1, 14.2, 14.6 s: 1.11 to 1.14 times balanced | |
| the same on BLS12-381 | 27.0, 27.0, 26.2 s: 1.85 times BN254, and 1.71 on 512 machines | 1.9 |
| every machine forced to AVX2, a fault in each batch | median 45.8 s, worst 48.6, of 10 | 60 s |
| every second machine forced to AVX2 | 26.1, 25.5, 23.1, 24.7, 23.9 s: **1.19 to 1.26** times balanced | 1.2 |

## Still missed

| Target | Measured | What we know, and would try next |
|---|---|---|
| Every batch under 60 s on 128 machines | 3 of 10 over, by up to 2.4 s | The balanced time alone is 52 to 54 s, so the gain must come from the prover. Fourteen slices fill the memory, and leave none for shifted keys. |
| That shape within 32 KiB a machine | up to 33,767 bytes | So `setup` picks 2^20 for 128 machines, which takes 65 s. A slice's replies are 1,184 bytes of its 1,700. Fewer reports would let it pick 2^19. |
| A worker stays within its 3,200 MiB | 3,407 MiB once, on 128 machines; up to 3,261 otherwise | Not looked into. It came in the batch with the hang. |
| 1.15 times balanced on 512 machines | 1.22 | On 64 machines it is 1.11 to 1.14. Rounds 1 and 5 are each about 0.3 s longer on 512, and 0.5 s passes outside the rounds, mostly in the upload. |
| 1.2 times balanced on a mixed fleet | 1.19 to 1.26 | Not looked into. |
| A scheduler smaller than the last | about 4,800 lines, against 4,339 | It gained workers of several cores, admission by speed, and table tests. |

Not yet measured with this scheduler on real processes: one slice of 2^21 rows on each of 512 machines, and 1,000 workers on one host.
