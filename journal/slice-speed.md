# A slice's speed

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**A slice gets faster by doing less: a wire's MSM has one term for each distinct variable, and work that a worker's slices have in
common is done once. Each reply stays one slice's.** The kernels already run near the processor's limit, so little else helps. The
price of keeping replies apart, which moving work and finding a wrong reply both need, is the 1.1 to 1.2 times that [one MSM for
many slices](msm.md#rejected-one-msm-for-many-slices) would gain. The sections go from the oldest to the newest.

Below, *the real batch* is 40,000 payments in 2^30 rows, and a *stand-in* is a worker that takes over some of a slice.

## How it is measured

One core's time for 2^21 rows of payments, in one slice or in several, sets the floor of the wait.

    cargo run --release -p tutti-prover --example share -- payments 18 --payments 90   # a machine's share
    cargo run --release -p tutti-prover --example combine                    # the coordinator's own work
    cargo run --release --manifest-path bench/halo2/Cargo.toml -- 16 20      # against halo2-axiom

Every batch is fresh and every proof is verified. Two machines were used. **Zen 5** is a quiet guest of one core, and its figures
are from earlier commits, before the formulas were tuned. **Xeon** is an Emerald Rapids guest of 32 cores at dc8e201, shared with
builds and fault tests. We had no quiet machine with both IFMA and several cores.

## One slice of 2^21 rows

This section and the next three describe [the first prover](baseline.md#old-versions) (`a6db99d`), and the commits that led to it.

| | Target | Zen 5 | Xeon |
|---|---|---|---|
| against halo2-axiom, 2^16 | 15 times | 16.9 (3.90 s, 0.231 s) | **missed**: 12.6, 15.3 and 13.6 in three runs |
| against halo2-axiom, 2^20 | 15 times | not run | 17.6 (94.6 s, 5.39 s), at be78c25 |
| the same without IFMA | no slower | 2.0 times faster | 1.8 to 2.1 at 2^16; 2.5 at 2^20 |
| a 2^21 slice in 2 GiB, witness included | 20 MSMs | 19.0 (9.7 s) at 832fb9e | 17.0 (15.6 s; worst 15.8) |
| the same with everything cached, in 3.2 GiB | | 16.2 (8.7 s) at 712aa63 | |
| peak memory, one slice and two | 2 and 3.2 GiB | 1,947 and 3,161 MiB | 1,946 and 3,042 MiB |
| 8 threads against 1 | 6 times | | 6.1 to 6.3 (15.5 s, 2.48 s) |
| a 2^16 slice on 4 threads | about 180 ms | | medians of 144 to 223 ms |
| BLS12-381 against BN254, `random` at 2^20 | 2.5 times | | 1.75 (13.2 s, 7.5 s) |
| the coordinator at 1,024 slices, one thread | 100 ms | 26 to 43 ms; BLS12-381 42 to 47 | 45 to 58 ms; BLS12-381 75 to 104 |

The two rows on threads are from the five runs in which the host was nearly quiet. When it was crowded, 8 threads gained only about
4 times or less, the small slice took up to 350 ms, and the coordinator up to 165 ms.

In the comparison halo2 is handed its witness and is timed for proving alone. Tutti's time includes its witness, combining and
verification. halo2's minimum degree of 3 was faster than 5. Neither side's keys or cached fixed columns are timed.

**Against the baseline**, alternately on the Xeon, a 2^16 slice went from 4.57, 4.66 and 4.77 s to 0.452, 0.447 and 0.456 s: 10.3
times. One 2^21 slice on the crowded host took 252 s there, and 20 s beside it now. Nearly all of that is the vector kernels.

## Where the time goes

One 2^21 slice in ms: Zen 5 with everything cached, and the Xeon in 2 GiB.

| | Witness, gate check | A, B, C | Z | H3, H4 | H0 to H2 | Values | Opening | An MSM |
|---|---|---|---|---|---|---|---|---|
| Zen 5 | 300 | 1,020 | 700 | 2,350 | 3,290 | 220 | 790 | 540 |
| Xeon | 440 | 1,790 | 1,130 | 4,770 | 6,160 | 190 | 1,150 | 920 |

By kernel, MSMs are a little over half, NTTs about a quarter and formulas most of the rest. MSMs run at 2.1 times their floor on
Zen 5, NTTs at 1.7 to 1.9 and long formulas at 1.4 to 1.8: see [msm.md](msm.md), [ntt.md](ntt.md) and [ntt.md](ntt.md#pointwise-formulas).

A stand-in's time from cold to one piece is what a fault costs. On Zen 5 at 832fb9e, in 3.2 GiB beside a run of its own: A 0.75 s,
Z 1.05, H3 2.6, H0 4.4, Values 0.7, Opening 4.6.

## What we changed

Our wrong guess was that the ten MSMs were the slice. At the first measurement on Zen 5 (8672687: 10.2 s, 20.5 MSMs) they were
half, and each gain in the MSM makes the target of 20 harder. The quotient's share is in [quotient.md](quotient.md) and
[slice-memory.md](slice-memory.md).

**A wire costs one point for each distinct variable.** Cells that hold one variable have one scalar, so their points are added
first: one addition, where the MSM would spend fifteen. The sums are made afresh for each batch, in a borrowed column. Keeping them
would save that one addition for 3 more columns with each key.

At first that helped only wire A, since the circuit wrote each result on C and read it back on A or B. Poseidon's rows now read a
partial sum on the wire that it was made on. The constraints are the same, and the columns have 1.06, 1.03 and 1.21 million
distinct variables in 2.09 million rows.

| Zen 5, ms | A | B | C |
|---|---|---|---|
| a point for each row (8672687) | 670 | 540 | 510 |
| a point for each variable (832fb9e) | 290 | 460 | 510 |
| and Poseidon rewired (712aa63) | 320 | 320 | 380 |

The builder has since come to [choose each row's wires itself](payment-circuit.md#the-wires).

We had expected small values to make the wires cheap. In payments they hardly do: nearly every cell is a hash's state.

**Serial passes.** On 8 threads about 100 ms of a slice ran on one: the witness's page faults, a scan for trailing zeros, and the
sums by gate in round 4. Each is shared now.

## Not built

- Slots whose rows repeat with a period of `T/8` would make each selector's cosets an eighth as long, so that all could be cached in
  2 GiB. We estimate 6% of a slice, for 88 payments a slice instead of 91, and so 15 fewer spare machines.
- Fusing an NTT's last pass with the formula that reads it would save a pass over memory, at the price of kernels that know each other.

## A machine's share in small slices

On a crowded Xeon the same binary varied by half from one minute to the next. So old and new ran on one core at the same time, and
we compared their CPU. It is in ms a slice, for 7 slices of 2^18 rows of payments, on IFMA.

| | The first prover | Cut into tasks (`66b844c`) | With shifted keys | Gain |
|---|---|---|---|---|
| BN254, a crowded host | 2,480, 2,453, 2,261 | 2,474, 2,473, 2,279 | 2,461, 2,377, 2,237 | 1.01 to 1.03 |
| BN254, a quieter one | 1,877, 1,880, 1,887 | | 1,747, 1,754, 1,744 | 1.07 to 1.08 |
| BLS12-381 | 3,959, 3,671, 3,634 | | 3,646, 3,391, 3,303 | 1.08 to 1.10 |

**The aim was 1.2 times, and is missed.** At this size the old code already cached every fixed column but `L_0`, so all of the
gain is from [shifted keys](msm.md#shifted-copies-of-the-bases). A slice is MSMs 64%, NTTs 17% and formulas 14%. Counting says
that fused passes and fewer products could save 2% more, a witness in lanes 1.5%, and GLV digits 2%. [the section “A second
pass”](#a-second-pass) has what came after.

Against halo2-axiom at 2^16, three runs gave 11.2, 18.2 and 12.0 times. The host was too noisy to show 15.

Eight threads that share a prover, each with slices of its own, ran beside eight processes. Their tasks were 92, 100 and 97% as fast.
Their whole share was 78, 94 and 86% as fast as the mean process's, since each round waits for the thread that the host slowed most.

## A second pass

*2027-01-05.* On 128 machines the real batch [missed its target of 60 s by up to 4%](fleet-runs.md#with-work-stealing), and the
gain had to come from the prover. In small slices we wanted 1.2 times the speed of the first prover, and [had 1.01 to
1.10](#a-machines-share-in-small-slices).

The gains in the kernels are on their own pages: [the MSM's](msm.md#then-on-both-curves) and [the transforms'](ntt.md#a-second-pass).

All figures are from one core of an Emerald Rapids guest, on a host with three to nine times as many busy threads as cores. The
guest has no cycle counter. Kernels took turns, a call each, and we give the median of the pairs' ratios. Whole slices ran on
one core at the same time, and we compared their CPU. Zen 5, which the fleets have, was timed only [afterwards](#afterwards-on-zen-5).

### What it gained

CPU in ms for a slice of payments, batch by batch. Sharing a core on that host makes every figure a tenth or more too high.

| | Before | Now | Times faster |
|---|---|---|---|
| **Against the first prover,** 7 slices of 2^18 on IFMA | | | |
| BN254 | 2,159, 2,038, 1,996 | 1,900, 1,761, 1,750 | 1.14, 1.16, 1.14: **short of 1.2** |
| BLS12-381 | 3,929, 3,847, 3,851 | 3,261, 3,157, 3,189 | 1.21, 1.22, 1.21 |
| **Against the code before this pass,** on BN254 | | | |
| IFMA, 7 slices of 2^18 | 2,120, 2,258 | 1,886, 1,967 | 1.12, 1.15 |
| IFMA, 2 slices of 2^19 with no shifted keys | 4,210, 4,335, 4,373 | 3,885, 3,850, 3,760 | 1.08, 1.13, 1.16 |
| AVX-512F, 2 slices of 2^18 | 3,595, 3,515 | 3,565, 3,455 | 1.01, 1.02 |
| AVX2, 2 slices of 2^18 | 4,855, 4,884 | 4,660, 4,715 | 1.04, 1.04 |

The gain is larger where memory is contended. Taking each task's best time, in quieter moments, 2 slices of 2^18 were only 1.05 to
1.07 times faster than before.

Against halo2-axiom at 2^16, six runs on that host gave these times its speed: 16.0, 12.6, 12.0, 15.2, 18.7, 19.1.
The aim was 15 times. Four runs reach it, but the host was too noisy to call it met.

### What a slice must do

We first looked for work that could be left out with the same proof. A slice has seven MSMs of full length and full-size
scalars, and three of about half the length for its wires.

| Idea | Outcome |
|---|---|
| Unused rows give the running product one scalar. Add their points first. | **Built.** They are 3.5% of the rows at 2^18 and 2^19, and 30% at 2^16 and 2^17. |
| `L_row(α)`, and the template's polynomials at `α`, are the same for all of a worker's slices. | **Built.** Round 4 went from 27 ms a slice to 14, with seven slices of 2^18. |
| One pass over each coset, where the fixed polynomials are cached. `L_0·(Z − w)` on one coset, not three. | **Built.** `QuotientLow` went from 234 ms to 222, with the changes to formulas below. |
| Merge a worker's slices into one MSM, so that buckets are folded once. | Up to 14% of an MSM, by count. But a reply would no longer be one slice's, which moving tasks and finding a wrong slice both need. |
| Merge equal values of different variables. Neighbouring Merkle paths share their top levels. | With a million accounts that is about 8% of the wires' scalars: 0.7% of a slice after finding them (an estimate). |
| Split each scalar by the curve's endomorphism, so that two windows share their buckets. | **[Built later](msm.md#rotate-the-buckets-not-the-points).** 3.5% fewer additions at 2^19 by count, less about 1% for the splitting, and nothing beside shifted keys. |
| Evaluate `K`, the quotient's linear terms, on three cosets, which saves its NTT. | 0.5% of a slice by count, for six more cached columns, and five more NTTs where memory is short. |

### Afterwards, on Zen 5

On 40 virtual machines of one core, `tutti bench` proved 7 slices of 2^18 rows with the first prover and with this pass's (`dba899e`) alternately,
three times on each machine. The new code had 25 s from one batch to the next, in which to make its shifted keys.

| CPU for a slice, medians of 60 pairs | The first prover | After this pass | Times faster; the worst and best pair |
|---|---|---|---|
| BN254 | 1,092 ms | 975 ms | **1.12**; 0.99 and 1.24 |
| BLS12-381 | 2,157 ms | 1,890 ms | **1.15**; 0.95 and 1.36 |

So the aim of 1.2 is missed on both curves there. We would next try the curves' endomorphism (GLV) where memory has no room for
shifted keys, and building witnesses with SIMD.

Against halo2-axiom at 2^16 rows, eight more machines took turns three times. From submit to proof, with the coordinator on the
same core, Tutti took 0.25 s and halo2 4.7 s: **18 times**, and from 15.6 to 22.6 in the 24 pairs. Within one process it was 21 to 27 times.

## What is not an MSM

*2027-01-05.* A profile of a real worker on Zen 5, with IFMA, on BN254:

| Share of its CPU | MSMs | NTTs | Formulas | The witness, and its way from the executor |
|---|---|---|---|---|
| 90 payments in slices of 2^18 rows | 63% | 14% | 11% | 7% |
| 627 in slices of 2^19, in 3,200 MiB | 57% | 21% | 11% | 4% |

### The witness in lanes

Nearly all rows only give their wire C. A kernel now does those for sixteen payments at once, with the latest variables and their
fifth powers kept in lanes. Divisions, hints and checks stay scalar. `tutti-circuit` still knows no kernels: it takes a `RowSolver`.
Page faults were about a third of the witness's time, so both processes now ask for huge pages. And a formula's constants take five
products to prepare, not thirteen, which the replay's small formulas felt.

**The executor fell from 6.1% of a worker's CPU to about 1.7%.** Only IFMA has the kernel. With AVX2 all else takes four times as long, so
it would gain about 1%. circom's solver has no instances to put side by side. It now skips products with 0, 1 and −1.

| Other ways | Why not |
|---|---|
| Compile the steps to a formula | A formula is made for many rows and few outputs. This has 15 rows and 17,000 outputs. |
| Receive the witness into a pooled column | The executor's copy would then be beyond the budget. |

### What we counted and did not build

The butterflies and the formulas take about 0.15 ns for each IFMA, which is near the processor's limit. So only fewer of them would help.

| Idea | Of a slice | Remarks |
|---|---|---|
| Twist by two small tables, not a running product | 0.5% | [Built later](cheaper-rollup.md#a-second-pass) |
| Fold a coset's shift into the twiddles | none | It loses the butterflies whose twiddle is one, which save as much. |
| The quotient on the domain itself, by the derivative of `N`, in place of one coset | none | It saves two NTTs, and the product rule costs 2.4. It holds only for the whole of `N`, so it cannot serve `H_3` and `H_4`. |
| Work out `Qm·A·B` and the linear terms before the seal | none, but 2% of what follows the seal | It needs memory that a small fleet lacks. |
| Write each slice's own `Sc` as a sum of a few shared columns | 1 to 2% with 627 payments | It takes 12 to 24 columns, and the prover would have to find the pattern in the links. |
| For just 77 payments, one group and then three slices of whole payments | 4% | It takes a third template, and helps only circuits of a few slices. |

## Against 12fda12

*2027-01-05.* Real workers of one thread, on a Zen 5 guest whose other cores had two to ten times as many busy threads as cores. Old and new
**shared one core at the same time**, and these are their CPU seconds for each batch after the first. Every proof was verified. The rows with a
star also have [the MSM's split scalars](msm.md), and the others came just before those.

| | Curve, kernels | `12fda12` | Now | Times as fast | Target |
|---|---|---|---|---|---|
| 627 payments in 3,200 MiB; 2^18 rows before, 2^19 now | BN254 | 103.2, 101.0 | 63.2, 64.4, 63.2 | **1.6** | 1.4 |
| | BLS12-381 | 168.1 | 122.2, 115.8 | **1.4** | 1.4 |
| 77 payments, in seven slices | BN254 | 8.3, 7.6, 8.1 | 8.0, 7.3, 7.8 | 1.04: **missed** | 1.1 |
| | BLS12-381 | 14.0, 16.2, 15.9 | 12.5, 14.5, 14.1 | **1.12** | 1.1 |
| | BN254, AVX2 | 27.4, 30.3, 28.8 | 26.0, 28.9, 27.5 | 1.05: **missed** | 1.1 |
| 90 payments now, against those 77, for a payment | BN254 | | 8.7, 7.9, 8.5 | **1.12** | 1.1 |
| | BLS12-381 | | 14.3, 16.8, 16.3 | **1.14** | 1.1 |
| | BN254, AVX2 | | 28.2, 30.9, 30.0 | **1.13** | 1.1 |
| circom, 2 million rows of SHA-256, in 12,000 MiB; median and worst of seven | BN254 | 6.4; 6.7 | 5.9; 7.2 | 1.07 | 1 |
| circom, 2 million rows of Poseidon, likewise | BN254 | 9.8; 10.8 | 9.2; 10.2 | 1.06 | 1 |
| \* one slice of 2^21 rows in 2,048 MiB | BN254 | 14.3, 12.3 | 12.7, 11.9 | 1.08 | 1 |
| | BLS12-381 | 19.4, 20.2 | 17.4, 18.0 | 1.12 | 1 |
| \* two slices of 2^16 rows, in what `tutti up` gives each of 1,000 workers; ms a slice, medians of twelve | BN254 | 468, 399 | 455, 400 | 1.03, 1.00 | 1 |

- **One of 512 machines has 78 payments, but in a large circuit's arrangement**, where a quarter of the slices are plain. A circuit of 90
  has that, and one of 77 does not. So the rows for 90 are the ones that a fleet sees. The aim of 1.2 is missed either way.
- **Against every cache but the shifted keys,** 627 payments took 63.6, 64.5 and 62.9 s in 3,094 MiB, and 57.1, 58.4 and 56.4 in 12,000: 1.11 times,
  where the target is 1.2. That is the `share` example, on BN254 only.
- **The peak with 2^21 rows** was 1,940 MiB against 2,000 on BN254, and 2,004 against 1,941 on BLS12-381. Both now count the executor. An earlier figure
  of 2,025 was the `share` example's, with a budget that a worker's slack does not leave it.
- **With 2^16 rows** a worker peaked at 84 MiB against 81 to 83, and its executor adds a few. Given `--worker-memory 64` it takes 75 MiB against 82,
  and 10 to 15% more CPU: that budget holds two slices and its slack, and no cache.
- **A new worker's first circom batch** took up to half as much CPU again as `12fda12`'s. We did not find out why.
- **1,000 workers** were compared on a quiet host of 32 cores without IFMA, in 512 slices of 2^16 rows of `random`, three times each in turn.
  The peak was 59 to 60 GiB for both. A second batch took 1,284, 1,151 and 1,133 s of CPU, against 1,510, 1,509 and 1,345 for `12fda12`.
  **But the first took 3,073, 2,697 and 2,998 s, against 2,399, 2,027 and 2,153**, and starting took about 1.7 times the CPU. The first batch
  had half as many stand-ins again, and its extra time was in the quotient and the opening. We have not found the cause.
