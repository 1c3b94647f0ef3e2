# A cheaper batch of `rollup`

*2027-01-10.*

**Three changes make a full batch 1.04 to 1.07 times cheaper with IFMA. The aim was 1.10 to 1.15, and is missed.** Without IFMA the gain is 1.05 times, on a quiet machine. The new adder needs IFMA, and has been timed only on a busy one.

**The third change, a sign-up's shared hash, was then taken back,** so today's gain is about 1.5% less than the figures here. That change altered the circuit's rows, so a cluster whose `rollup` keys were made at `2e430442` no longer started,
and stored keys must open in every later version. Keeping both layouts would be a second mode of the circuit, which 1.5% does not pay for. [The patch](attempts/sign-up-shares-a-hash.patch) is of `9d823bbc`, and can go with the next change of rows that does pay.

## The problem
[With a zone gone the cores are 98% busy](where-the-time-goes.md), so the slowest wait follows the CPU that a batch takes.

## Where a worker's time goes
A real worker of eight Zen 5 threads proved 20 slices of 2^18 rows, at `2e430442`. A slice took 1.55 s. The floors are counts of IFMA, at the 0.138 ns each that a bare loop took.

| | Share | Over its floor |
|---|---|---|
| The adder's backward pass: 856 IFMA for eight additions | 39% | 1.2 |
| Its forward pass: 400, and all the loads | 28% | 1.8 |
| Inversions; scheduling and digits | 4%; 6% | no floor |
| NTTs | 11% | about 1.5 |
| Formulas | 7% | their products, about 1 |
| The witness, page faults, copies and the kernel | about 3% | |

**Wrong guess: that a real worker wastes some percent around its kernels.** It does not. The gaps are in the adder, the wires and the rows.

## What each change gains
| Change | By itself | Of a batch |
|---|---|---|
| The adder loads and stores between the rows of its products | 1.03 to 1.09 on the adder alone with BLS12-381, and 1.06 to 1.07 with BN254. In slices, 1.02, 1.01 and 1.08 on an MSM | 1.02 to 1.04, by its share |
| A wire's equal values share one term | 1.11, 1.01 and 1.15 on the wires, with the old adder | 1.02, by their share |
| A sign-up hashes its old keys in place of its points | 68 fewer rows a slot: 1,247 slices of 2^18 rows and not 1,266, or 624 of 2^19 and not 630 | 1.015, counted |

The adder ran old and new in turns of a few milliseconds, in one program. The slices are from the example `batch_cost`, with the versions sharing seven cores at once, on a host with six busy threads for each core.

| CPU-seconds for 49,152 payments, in 2^18 rows and twelve sizes | In all | After the seal |
|---|---|---|
| IFMA: `2e430442` | 2,210, 2,256, 2,248 | 1,375, 1,393, 1,407 |
| With equal values | 2,161, 2,307, 2,178 | 1,338, 1,422, 1,383 |
| **With all three** | **2,135, 2,170, 2,095** | **1,343, 1,375, 1,302** |
| AVX2, in turns, with 31 slices side by side: `payments` at `7d0ced82` | 18,659, 17,666, 20,819 | 11,761, 11,403, 13,375 |
| `2e430442` | 9,446, 8,821, 8,758 | 5,816, 5,543, 5,494 |
| With all three | 10,346, 9,185, 8,851 | 6,528, 5,729, 5,670 |
| The same without the adder's change, which AVX2 does not run | 9,272, 9,153, 8,362 | 5,734, 5,820, 5,325 |

With IFMA and in the same way, 3,000 payments in 2^18 rows went from 162, 147 and 165 CPU-seconds to 148, 137 and 144. And 1,024 in 2^17 rows went from 64, 69 and 66 to 57, 63 and 63. Neither lost a slice.
A batch that is a tenth full still costs 16%.

With AVX2, tasks whose code had not changed varied by a quarter between runs, so those rows resolve no 3%. Within a run, a hash slice's wires fell from between 1.8 and 2.0 MSMs to between 1.6 and 1.8.
Those runs reached their time limit before they came to `random`, so **`random` has not been timed with IFMA.** It has the faster adder there, and pays for the search for equal values.

**On a quiet machine without IFMA,** a virtual AMD EPYC of 32 cores, `2e430442` and `6de74539` took three turns each. The first command had twelve cores, and three copies of the second had one more core each.

    cargo run --release -p tutti-prover --example batch_cost -- --rollup --rows-log2 18 --sizes 12
    cargo run --release -p tutti-prover --example share -- random 18 --bls

| | `2e430442` | `6de74539` | Times less, by the medians |
|---|---|---|---|
| `rollup`: CPU-seconds for 49,152 payments | 8,665, 8,503, 8,518 | 8,244, 8,100, 7,980 | 1.05 |
| Of those, after the seal | 5,457, 5,364, 5,381 | 5,247, 5,171, 5,100 | 1.04 |
| `random`: a slice's wall time in s, as the median and the range of nine medians of three | 7.67; 7.51 to 7.88 | 7.69; 7.60 to 7.88 | 1.00 |

So the search for equal values costs `random` nothing that these runs resolve. The new adder does not run on that machine, so `rollup` gains from the equal values and the fewer rows.
The later `batch_cost` adds up each task's median, where the earlier took the median slice, which may flatter the gain a little.

**Memory.** One worker proved a 72nd of the target's slices, in the least budget that `tutti size` names for the target. With `payments` at `7d0ced82` it peaked at 2,717 MiB, and with `rollup` at `2e430442` at 1,706 MiB.
Eight executors added 250 and 270 MiB. The search for equal values borrows three columns, within the seven that a task is budgeted.

### The adder
The compiled forward pass began with 530 instructions that had no product, and took 44% of its time. Now each step is cut into as many pieces as there are limbs, and the pieces of neighbouring groups take turns.
[An earlier try](msm.md#the-adders) at this had lost, and so did our first, at 0.80. The compiler sank the products below the pieces, and chose between two buffers anew for every address. An empty `asm!` now pins each row's sums.

| Tried | Result |
|---|---|
| The rise's carries as a piece of the next group | The forward pass lost its whole gain. We suspect addresses that are 4 KiB apart |
| Words through memory on BN254 too | 0.85 to 0.92, so five limbs load a group at once |
| The backward pass | 1.0 to 1.06. It was near its floor |
| The prime's limbs read from memory at each use, outside the ladder | About 3% slower in the backward pass |
| Batches of 1,256, 1,504 and 2,000; fetching two groups ahead | No better |
| [A binary GCD with no branch in its loop](attempts/binary-inversion.patch), as a sketch that nothing calls | 1.4 µs, against 1.3 for `ruint`. That is the third such try |

### Equal values
A range's digit has one of five long values, a table gives a point only four, padding repeats, and so do a busy account's paths. A table of hashes finds those for each batch, in about 3 ms a wire.
Their points are added, and the sums take one small MSM without copies. So a pair costs 22 additions and not 30, and a long set about one for each point.

## Counted, and not built
| Idea | Of a batch | Why not |
|---|---|---|
| Slices with only S-boxes, whose constant selectors make `H_4` zero | about 4% | A new kind of slice, with 22,000 links and a second witness for each hash |
| 35 pairs in 2^18 rows | 1.8% | It takes 195 fewer rows a pair. Hashing the chain's reading into the chain saves 112, in place of its range, and ports on the free cells of checks 44. Digits of four values might give the rest |
| The three wires of a partial round as one correlation, by Toom's method | 1.9% | The prover would have to find the pattern, and keep other sums |
| Sizes that end where a plain slice does | 0.4% | |
| A challenge of 126 bits | 2% | It changes the signatures, which wallets now make |

## A second pass

*2027-01-10.* **Five small changes make a full batch 1.01 to 1.03 times cheaper, with the same replies. The larger gain is outside the prover: on a busy fleet most MSMs have no shifted copies.**

The machine was an Emerald Rapids guest of 32 cores with a load of 100 to 290. A hash slice and a plain one of 2^18 rows were proven five times each, as `batch_cost` does. Old and new shared one core at the same time.
The late slices are counted as hash slices.

| CPU-seconds for 49,152 payments | `b62683e7` | After | Times less |
|---|---|---|---|
| With all copies | 3,427, 3,579, 3,483 | 3,387, 3,489, 3,401 | 1.012, 1.026, 1.024 |
| With none | 3,990, 4,212 | 3,959, 4,141 | 1.008, 1.017 |

`random` at 2^18 rows ran in the same way, as the example `share`, by wall time. On BLS12-381 it took 0.993, 0.991 and 0.996 of its old time, and on BN254 1.001 and 1.006.

Those runs cannot tell the changes apart. So most figures below are from a profile of each task, against a loop in it that did not change.

| Change | By itself | Of a batch |
|---|---|---|
| A wire's scalars, and its repeated ones, are no longer padded to a whole column and then scanned for their end | Gathering and searching wire A fell from 0.13 of its adder's time to 0.05 | about 0.7% |
| The opening takes `F(α)` from round 4's values, so it has one pass and not three. Weights go into the labels' short table | Its formulas fell from 0.096 of its adder's time to about 0.05 | about 0.4% |
| `K` is worked out in `M`'s pass, the three residues share their last two passes, and `f` has one sequence and not three | `QuotientLow` fell from a mean of 171 ms to 150, with the next row's change | about 0.5% |
| A transform's twist is two spread factors: 128 IFMA and not 160 | The twist fell from 0.32 of the butterflies' time to 0.28 | about 0.3% |
| A batch's inversion has nine products in lanes and not ten | not resolved | 0.1%, counted |

The price is that a worker which takes a slice over for its opening alone must work out that slice's values too. They take about as long as the two passes that went, if it has another slice of that template.

### Most MSMs of a busy fleet have no copies
Scalars are split only without copies, and recoded whole with them, so a profile shows how many MSMs are of each kind. These are two of 24 workers of eight Zen 4 threads, before the changes above.

| Share of the samples, split and whole | Calm | With a zone gone |
|---|---|---|
| One worker | 0.17% and 0.15% | 0.32% and 0.08% |
| Another | 0.16% and 0.30% | 0.45% and 0.22% |

So roughly 35 to 55% had no copies while calm, and 65 to 80% with a zone gone, where the lost zone explains a third. Those are few samples. **A slice without copies costs about 1.17 times as much,** by the first table.
The workers' logs show that their slices changed from batch to batch, and that they had no idle time in which to make copies. A key's copies take as long as 14 MSMs, and save about 1.7 in each batch.
From one calm batch to the next, 25 to 35% of the 369 slices began on another worker, though the leader had moved at most 20 before their witness. So we think that the homes themselves were dealt again.
With a zone gone, 34% ran where they had last begun in calm, and 67% could have. Neither the choice of homes nor levelling knew that a slice is cheaper where its copies are. By count, keeping the homes would save 5 to 7% with a zone gone.

### Counted in this pass, and not built
On those workers the adder's profile was flat, with no stall: an IFMA cost about 2.4 times as much as any other instruction.

| Idea | Of a batch | Why not |
|---|---|---|
| Fourteen windows, in a radix of 5·2^16 | 2.5%, less its recoding, and only with copies | Digits would need a division on every backend, and the buckets 16 MB. With windows of 18 and 19 bits the folding takes the whole gain |
| One ladder for the slope's two products | 0.6% on Zen 4, by those weights | It loses on Intel, where every vector operation costs the same |
| One cheap copy for a stand-in, shifted by 16 bits | 4% of its MSMs | It takes three batches to pay for itself |
| A stand-in's sums of a wire in one MSM, and not in two | 1% of its slice | They need two columns in one piece, which the pool lacks |
| `K` on all three cosets | 0.5% | Six more cached columns, and five more NTTs where memory is short |
| A faster inversion | at most 1% | `ruint` already applies Lehmer's matrices limb by limb, and waits on its divisions |
