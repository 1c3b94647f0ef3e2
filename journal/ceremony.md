# The ceremony

## The problem
Whoever ran `tutti setup` could forge any state, and nobody could check that a key belonged to a circuit.
[CEREMONY.md](../docs/protocol/CEREMONY.md) is the protocol, and was written first, with a model in Python that includes ways to cheat. This
page is about building it. [Its kernels](ceremony-kernels.md) have a page of their own.

## What it costs
Microseconds of processor time for each point, by `bench/ceremony.py`, with slices of 2^18 rows. The machine was a Xeon
guest at 2.6 GHz, with about twice as many busy threads as cores. On it one and the same kernel takes up to 1.7 times as
long when its sibling hyperthread is busy. "Estimate" is the time that CEREMONY.md gives for a step, over its number of points; the aim was at most 1.5 times that.
A *strip* is one row of the ceremony's table of points, and the keys are made by an FFT across the strips and one along each.

| | BN254, 2^20 points, 3 runs | estimate | with AVX2, 3 runs | estimate | BLS12-381, 2^24 points, 1 run | estimate |
|---|---|---|---|---|---|---|
| Contribute, on top of another | 6.1 to 8.0 | 6.7 | 26 to 35 | 44 | 22.8, 24.8 | 24 |
| Check a table | **1.9 to 2.8** | 1.3 | 6.3 to 9.4 | 10 | 10.4 to 11.9 | 12 |
| Across strips, for 4 slices or 64 | 7.2 to 8.7 | | 29 to 38 | | 32.2 | |
| … scaled to 4,096 slices | about 32 | 30 | about 130 | 191 | about 67 | 67 |
| Along strips, (11), derive and certify | 54 to 57 | 52 | 177 to 215 | 352 | 110 | 119 |

**Checking a table on BN254 with IFMA missed the aim in most of those runs**, at 1.4 to 2.1 times the estimate. Half of it is
the square root, 30% the MSM and 7% keccak. We tried four square roots side by side in place of two, in case the multiplier
was waiting on its own results: 1.0 to 1.1 µs either way on Zen 5, and 1.6 to 1.7 on the Xeon, so we kept two. Shorter
scalars would halve the MSM, but the protocol's ρ^j are what make one MSM serve both sides of (10).

So the code is unchanged, and we measured it again, with more points. The aim is 2.0 µs.

| Checking on BN254 | Points | Runs | µs a point |
|---|---|---|---|
| that Xeon, busy, 1 or 8 threads | 2^22 | 8 | 1.60 to 1.76 |
| the same, 1, 4 or 32 threads | 2^20 | 9 | 1.6 to 2.0 |
| quiet Zen 5, 1 thread | 2^22 | 9 | 1.00 to 1.07 |
| quiet Zen 5, 8 threads | 2^24 | 3 | 1.01 to 1.15 |

We could not bring back the 2.8, and put it down to the shared machine.

The row for 4,096 slices is arithmetic: the time measured, plus one multiplication for each two more passes.
[A later trial](ceremony-trial.md) ran every step for 2^27 rows on separate machines, and scales them to 2^30.

With one thread and slices of 2^21 rows on BLS12-381, contributing took at most 400 MiB, checking 344 and the keys 782.
The audit's work for 40,000 payments took 0.1 to 0.2 s with slices of 2^18 rows and 0.4 to 0.7 s with 2^21, on one thread.
That was timed with a false certificate, since no ceremony of that size exists, and it fails only at the last pairing.

## Decisions
**The circuit's digest is not the model's.** The model hashes every coefficient, which is 320 GiB for the real circuit.
Ours hashes each distinct template once, and each slice's links. The tests hand the model's digest to the same audit.

**Each file is checked with its own ρ and σ.**

| Option | |
|---|---|
| One ρ and σ, kept in the work folder | The machines must agree on who draws them, and an error cannot name the file. |
| Both from the hash of the record | Nothing to share, but the protocol says to draw them, and it cannot name the file either. |
| **Each job draws its own, and does its own pairing** | Chosen. It implies (10), and costs two pairings for each file. |

**A record is a file that is created once.** A single file for the chain would need compare-and-swap, which a folder does
not have. Creating a file that must not exist works in a folder and on S3, and it is the one write that changes a ceremony.

**A check's notes are never kept in the ceremony.** A resumed check skips the files that have passed. If those notes lay
beside the table, a dishonest organiser could write them for an auditor. For the same reason `accept` notes a checksum of
each file as it checks it, and copies only bytes that still match: an upload's owner can change it at any time.

**Machines share a step by ranges, and take over after a silence.** If a machine went on to the next range after its own, nobody
would wait, but each machine would catch up with the next, and then do the same jobs in step with it. Ranges alone would wait
for ever for a dead machine. We built neither of these, and [still had machines in step](ceremony-trial.md#what-the-run-showed-to-be-wrong)
at first.

**Idle slices get no keys.** Their columns are linear in X, so their sums come from the coordinator's powers.

**Certifying reads the keys a second time**, since its challenges hash the finished verifying key. That is 2% to 4% of the
time, and it shows that the store has every key whole.

**Memory is locked only if the process is exempt from the limit.** Under a finite limit `mlockall` can succeed, and make an
allocation fail hours later. Otherwise a machine with swap is refused. That refusal was tried by hand, with a false
`/proc/meminfo`, and has no test.

**A deployed contract is asked for `keyDigest()`.** The certificate holds for just one key, so its digest says all that its
bytes would. Neither shows that the contract's code is ours.

## Evidence
- Three contributions with the model's secrets give the model's files, on both curves and every backend. Its 34 or 35
  cheating uploads, 2 cheating chains and 26 cheating keys are rejected for its own reasons. Two short files are rejected
  for their length instead. A point off the curve has no compressed form, so an x with no y stands in for it.
- Keys from a table equal, byte for byte, those that a single party makes from the same secrets, with idle slices too.
- One test contributes and then searches all of its own memory and files for any word of a secret, a nonce or a power.
  It fails if the kernel's vector of powers is not wiped.

## What we got wrong
An audit for `--payments 624` passed on keys for 625. Both round up to 57 slices of 11, so the gates are the same and the
answer was true. It was also a surprise, so the audit now compares the parameters too.

## Not built
A finalised shape is not kept for a second circuit of that shape, which therefore pays for both FFTs again.
