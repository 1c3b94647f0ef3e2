# A slice's speed

One core's time for 2^21 rows of payments, in one slice or in several, sets the floor of the wait.

    cargo run --release -p tutti-prover --example share -- payments 18 --slices 7   # a machine's share
    cargo run --release -p tutti-prover --example combine                    # the coordinator's own work
    cargo run --release --manifest-path bench/halo2/Cargo.toml -- 16 20      # against halo2-axiom

Every batch is fresh and every proof is verified. Two machines were used. **Zen 5** is a quiet guest of one core, and its figures
are from earlier commits, before the formulas were tuned. **Xeon** is an Emerald Rapids guest of 32 cores at dc8e201, shared with
builds and fault tests. We had no quiet machine with both IFMA and several cores.

## A machine's share in small slices
On a crowded Xeon the same binary varied by half from one minute to the next. So old and new ran on one core at the same time, and
we compared their CPU. It is in ms a slice, for 7 slices of 2^18 rows of payments, on IFMA.

| | a6db99d | 66b844c | with shifted keys | Gain |
|---|---|---|---|---|
| BN254, a crowded host | 2,480, 2,453, 2,261 | 2,474, 2,473, 2,279 | 2,461, 2,377, 2,237 | 1.01 to 1.03 |
| BN254, a quieter one | 1,877, 1,880, 1,887 | | 1,747, 1,754, 1,744 | 1.07 to 1.08 |
| BLS12-381 | 3,959, 3,671, 3,634 | | 3,646, 3,391, 3,303 | 1.08 to 1.10 |

**The aim was 1.2 times, and is missed.** At this size the old code already cached every fixed column but `L_0`, so all of the gain
is from [shifted keys](msm.md#shifted-copies-of-the-bases). A slice is MSMs 64%, NTTs 17% and formulas 14%. Counting says that fused
passes and fewer products could save 2% more, a witness in lanes 1.5%, and GLV digits 2%. [fewer-operations.md](fewer-operations.md) has what came after.

Against halo2-axiom at 2^16, three runs gave 11.2, 18.2 and 12.0 times. The host was too noisy to show 15.

Eight threads that share a prover, each with slices of its own, ran beside eight processes. Their tasks were 92, 100 and 97% as fast.
Their whole share was 78, 94 and 86% as fast as the mean process's, since each round waits for the thread that the host slowed most.

## One slice of 2^21 rows
All that follows was measured up to a6db99d.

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
Zen 5, NTTs at 1.7 to 1.9 and long formulas at 1.4 to 1.8: see [msm.md](msm.md), [ntt.md](ntt.md) and [pointwise.md](pointwise.md).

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

We had expected small values to make the wires cheap. In payments they hardly do: nearly every cell is a hash's state.

**Serial passes.** On 8 threads about 100 ms of a slice ran on one: the witness's page faults, a scan for trailing zeros, and the
sums by gate in round 4. Each is shared now.

## Not built
- Slots whose rows repeat with a period of `T/8` would make each selector's cosets an eighth as long, so that all could be cached in
  2 GiB. We estimate 6% of a slice, for 88 payments a slice instead of 91, and so 15 fewer spare machines.
- Fusing an NTT's last pass with the formula that reads it would save a pass over memory, at the price of kernels that know each other.
