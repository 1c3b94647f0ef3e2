# Keys come from a ceremony that anyone can audit

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**Several contributors make one table of points, from which every slice's key is derived, and `tutti audit` ties a verifying key to its circuit
and its contributors.** One honest contributor is enough. The price, at 2^30 rows, is about an hour and 48 GiB each way for each contributor, 37
core-hours for the keys, and arithmetic of our own that must run in constant time.

## The problem

Before there was a ceremony, whoever ran `tutti setup` could forge any state, and nobody could check that a key belonged to a circuit.
[CEREMONY.md](../docs/protocol/CEREMONY.md) is the protocol, and was written first, with a model in Python that includes ways to cheat. This
page is about building it. [Its kernels](#multiplying-a-table-by-secrets) come last. Numbers in brackets, such as (10), are the protocol's equations.

## What it costs

Microseconds of processor time for each point, by `bench/ceremony.py`, with slices of 2^18 rows. The machine was a Xeon guest at
2.6 GHz, with about twice as many busy threads as cores. On it one and the same kernel takes up to 1.7 times as long when its
sibling hyperthread is busy. "Estimate" is the time that CEREMONY.md gives for a step, over its number of points; the aim was at
most 1.5 times that. A *strip* is one row of the ceremony's table of points, and the keys are made by an FFT across the strips and
one along each.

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
[A later trial](../bench/results/ceremony/README.md) ran every step for 2^27 rows on separate machines, and scales them to 2^30.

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
for ever for a dead machine. We built neither of these, and [still had machines in step](#a-trial-on-64-machines)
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

Three ways to a forgery were found from outside. In each, the program chose its input by looking at what was there.

| The guess | How it was abused | Now |
|---|---|---|
| `--circuit NAME` may mean `NAME.r1cs` | An organiser shipped `X.r1cs.r1cs` beside the honest `X.r1cs`, and a backdoored key passed. | A path that names a file, or ends in `.r1cs`, means that file. The audit takes nothing else, and prints its SHA-256, which any system can check. |
| A recipe with no assets is built into the program | A circom manifest with no active slice needs no assets, and has no gates. | The program lists the kinds that are built in. Refusing only that manifest would have left the store to decide. |
| A record in the folder of work is our own | A planted one made the planter's secrets the contributor's, under her name. | The folder must be private, and only `--resume` reads a record. |

Without `--resume`, a record that is found stops the command. Starting afresh would be as safe, but a rerun by habit would
throw hours of work away. Signing the record would not help, since the key would have to survive on the same disk.

## A trial on 64 machines

*2027-01-05.* We held a ceremony for 2^27 rows on BLS12-381, and proved 5,000 payments with its keys. [Its
figures](../bench/results/ceremony/README.md) are kept with its results. It showed three things to be wrong.

**A dead machine's jobs were done 63 times over, one after another.** A machine that takes over started at the first missing
job after its own range. We had thought that this spread the machines out. But one dead machine leaves a single gap, so
all the others began at its first job, and went through it in step. Now each starts at its own share of the missing jobs
(c0d334c). With one of 64 machines killed after 3 s, and slices of 2^15 rows:

| Three runs each, in turns | Seconds | Core-seconds | Uploaded, GB |
|---|---|---|---|
| before | 106, 101, 105 | 3,504, 3,572, 3,622 | 6.5, 5.2, 5.7 |
| after | 85, 78, 83 | 2,177, 2,243, 2,223 | 4.0, 3.8, 4.0 |

The second pair's machines started up to 41 s apart. From the first one's start, those runs took 145 and 102 s.

At full size, with the fix, the kill made the keys take **467 s in place of 265**, and they were the same byte for byte. So a
dead machine is still costly. Both passes wait for the slowest live machine, and then for twice a job's time, before anyone
takes over: 63 and 76 s on the machine whose log we read. Starting the dead machine's part again elsewhere would save that.

**Setup picked shapes that the table did not serve.** With `--workers 2`, a circuit of 203,000 rows was refused by a table
for 4 million, since the best shape had 32 slices and the table 16. It now takes the nearest size of slice that the table
serves, and `--dry-run` works with `--ceremony`.

**A dead mirror filled the logs** with the S3 library's retries, ten lines at a time, none of which named the server. They
are now left out. Our own warning names it.

## Multiplying a table by secrets

*2027-01-04.* A contribution multiplies each of 2.5·2^30 points by a secret of its own, and finalising does 13 multiplications for each
point. The protocol's budget is 5.9 µs for one on BN254, from a batch-affine trial. A contributor's must also take the same
steps and touch the same memory for every scalar. Arkworks branches in every field operation, so none of it would do.

### The options

Both halve the scalar by GLV, and use 32 odd signed digits of four bits for each half. Counts are in field products.

| | Products | Also |
|---|---|---|
| Batch-affine | about 1,250 | A blinded inversion at each of 190 steps. To hide those, a batch's tables outgrow the L1 cache, and each digit reads a whole table. |
| **Jacobian, with a table that shares one Z** | about 1,470 | All in registers and L1. One inversion for 2,048 points, by Fermat's power, which needs no blinding. |

We built only the second, and expected 7.8 µs. It took **4.9 µs** on BN254 and **10.2 µs** on BLS12-381, under the budget, so
the first was never tried. Five-bit digits came to the same count as four. The FFT's twiddles are public, and a sparse
recoding would save it about an eighth, but that would be a second multiplier.

The formulas are written once, over a small trait of lanes that each backend implements. Fastest and slowest of nine runs on
a busy machine, in microseconds for each point (`cargo bench -p tutti-kernels -- 64th`):

| | IFMA | AVX-512F | AVX2 | portable |
|---|---|---|---|---|
| Multiply, BN254 | 4.9 to 5.2 | 12 to 16 | 34 | 42 to 72 |
| Multiply, BLS12-381 | 12 to 18 | 27 to 48 | 48 to 49 | 99 to 162 |
| Decompress, BN254 | 1.4 to 1.5 | 3.5 to 3.6 | 6.1 to 6.4 | 12 |
| Decompress and check the subgroup, BLS12-381 | 8.0 to 14 | 21 to 38 | 39 to 69 | 81 to 131 |

### What keeps it constant-time

- **No digit is zero, and no half has a sign.** Rounding each lattice coefficient up or down by its parity makes both halves
  odd, and an odd number is a sum of odd digits. So there is no correction at the end.
- **A digit picks its point by blends** over the whole table. Even the masks are computed, and not looked up.
- **The formulas have exceptions**, which leave Z zero. Those points are done again by arkworks, in variable time. A random
  scalar meets one with negligible probability. That fallback would also hide a kernel that was wholly broken, so one test
  asserts that random scalars never reach it.
- The few single points, in G2 too, use the complete formulas, on field arithmetic without branches.

### The compiler undid it

*2027-01-05.* All of that was true of the source, and we had not looked at the machine code. `select_unpredictable` is only
a hint, and LLVM had made jumps of it, one for each bit of a secret. Both secrets could be recovered from one trace
of the branches. Under valgrind that program shows 21 places in the functions that handle secrets.

| A selection by | |
|---|---|
| masks, in plain Rust | Not built. LLVM recognises the pattern, and may make the same jumps of it. |
| the crate `subtle` | Not built. It hides the condition behind a volatile read, which its authors call a best effort. |
| **the crate `cmov`** | Chosen. It gives the processor's conditional move, which the optimiser cannot see into. |

We feared for the portable prover, which shares the selection, but could see no cost. These are milliseconds on one core of a
busy Zen 5, in three turns of old and new, each the best of five:

| | Before | With `cmov` |
|---|---|---|
| Multiply 1,024 points, IFMA, BN254 | 4.2, 4.5, 3.8 | 4.2, 3.9, 3.8 |
| the same, AVX2 | 19, 22, 19 | 20, 23, 19 |
| the same, portable | 38, 43, 39 | 43, 38, 41 |
| the same, portable, BLS12-381 | 91, 108, 108 | 110, 96, 87 |
| MSM of 2^16 points, portable, BN254 | 242, 340, 260 | 277, 308, 238 |
| the same, BLS12-381 | 486, 622, 569 | 547, 606, 508 |

Then we removed the branches that would each have needed an argument, so that [those that remain](../docs/operating/ceremony.md#constant-time)
are all on published values:
- A secret was drawn by rejection. It is now 512 bits, reduced.
- Single points were blinded, and then inverted by arkworks. But the blinding factor came from arkworks' arithmetic too, so one
  trace could give away both. They now use Fermat's power, as the table's points do.
- The kernels in doubles took a rare branch when they stored a coordinate. We had missed it in reading, and valgrind found it.

Valgrind can allow a branch only by the function that it is in. So each allowed one is in a function that is never inlined,
and is handed no secret. A list by the names that happened to survive inlining would have allowed leaks beside them.

Valgrind cannot tell a secret from memory that was never written. It once reported `vec![OnceLock::new(); n]`, which the compiler
had made branch on an empty cell's contents, but only in a build that was not incremental. We changed the code rather than allow
the branch, and `.ci/run` now turns incremental builds off.

**Valgrind has no AVX-512.** Reading the disassembly would have to be done again for each compiler, and a statistical test of
timing is noisy on a shared machine. So a test sets the processor's trap flag, and compares the places and addresses of up to
some two million instructions for two sets of secrets. It takes 40 s on a busy machine. At first one trace in three had another address,
with the same count of steps. That ended when the test for a zero y stopped calling `memcmp`, which reads again at the first
byte that differs. Nobody has measured the timing itself.

## Not built

A finalised shape is not kept for a second circuit of that shape, which therefore pays for both FFTs again.
