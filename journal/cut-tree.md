# Cutting the tree of accounts

**Decision.** A large payments circuit hashes the top of the tree twice a batch, and ties the payments to it with a memory argument. A full batch
costs the workers 1.7 times less, or 2.1 times with room for 2^20 accounts. With twelve sizes, a batch that is a tenth full costs 13% of a full one.
[docs/internals/cut-tree.md](../docs/internals/cut-tree.md) has the construction and the argument for soundness.

## The problem, and the floor
A payment took 22,797 rows on BLS12-381. Its four paths of 24 levels took 15,072 of them, at 628 rows a level. With 49,152 payments, each node of the top
16 levels was hashed at least six times on average, and the root 196,608 times.

A level costs 628 rows a payment below the cut. Above the cut it costs about 370 rows for each entry that it adds. Those are equal near 1.7 entries a payment, so
the best cut has 2^16 or 2^17 entries. What no cut touches is about 7,700 rows a payment, of which 5,600 are the signature. So with a free tree the gain would be 3.4 times by cost.
At 2^20 accounts the signatures are now 43% of the cost.

## What each part gains by itself
Workers' processor time for 49,152 payments on BLS12-381, with blobs, in slices of 2^19 rows. **No whole batch of this size was proven.**
`cargo run --release -p tutti-prover --example batch_cost` proves one real slice of each kind three times, on one warm thread, and multiplies the medians.
Each run had the uncut circuit beside it at the same moment, on the same prover. The machine had 32 cores with IFMA, and a load of 50 to 230.

| | Entries | Hash, plain and late slices | CPU-seconds, three runs | The uncut circuit beside each | Times less |
|---|---|---|---|---|---|
| No cut | | 1,639, 547, 2 | | | 1 |
| The cut | 2^16 | 734, 535, 52 | 9,867; 9,685; 9,588 | 16,921; 16,596; 16,906 | **1.71**; 1.71; 1.76 |
| and `--accounts-max 2^20` | 2^16 | 497, 535, 52 | 7,417; 7,392; 7,343 | 15,841; 15,652; 16,029 | **2.14**; 2.12; 2.18 |
| The cut, and `--sizes 12`: a full batch | 2^15 | 793, 542, 29 | 9,063; 9,708; 10,434 | 15,289; 16,206; 17,038 | 1.69; 1.67; 1.63 |
| a batch that is 10% full | 2^15 | 89, 63, 29 | 1,212; 1,300; 1,396 | the same | 12.6; 12.5; 12.2 |
| a day | 2^15 | | 3,715; 3,981; 4,278 | the same | **4.1**; 4.1; 4.0 |

The day is assumed: a third of its batches are about 5% full, and the others about 51%, each spread log-normally with σ = 0.4. Its mean fill is 35%.
The twelve sizes cost 3.1, 5.2, 8.6, 13.4, 19.5, 27.0, 35.7, 45.9, 57.5, 70.3, 84.5 and 100% of the largest.

A hash slice took 7.3 to 8.4 s with a cut or without, and a plain slice 5.6 to 6.5 s. **No row is proven faster**, so the figures for 2^30 rows stand apart from these.

## What it costs elsewhere
From `cargo run --release -p tutti-payments --example measure_cut`: 49,152 payments among 2^20 accounts, on one thread, with no signatures or blobs.
Each cell has three runs' processor time, at a load of about 140.

| | No cut | A cut, with notes | A cut, with no notes |
|---|---|---|---|
| The packer, as the batch fills | 5.4, 5.7, 5.4 s | 6.5, 6.6, 7.3 s | 5.7, 4.8, 5.2 s |
| The leader, as it fills | 64, 32, 68 ms | 180, 144, 107 ms | **6.6, 7.2, 7.7 s** |
| The leader, at the seal | 4, 0, 4 ms | 63, 48, 56 ms | 96, 80, 103 ms |
| The batch | 34.9 MB | 36.0 MB | 32.7 MB |
| Inputs that wait for the seal | none | 8.3 MB | 8.3 MB |

The cut adds no hashing to the packer's seal: the last note only looks up at most 512 branches' roots. But the packer still hashes each section up to the root, which only keys with no cut need.
That is the price of a batch that suits any key. A circuit also has five templates and not three, so a worker that holds every kind of slice has more to cache.
[A later run](slot-run.md) has the wait from the seal on a fleet.

## The options
### Which entries a batch carries
| Option | For | Against |
|---|---|---|
| Every entry, at the start of the file, with the cut in the header | The simplest circuit | 1 or 2 MiB even for one payment. A batch suits only one cut, so `pack` needs the keys, and batches that were packed before a change of keys are refused |
| **Only the paths that sections already have** | Any batch suits any key, old files too | Three more rules, and about 11 rows an entry, which is 0.1% of the cost |

The second needs nodes whose children the prover does not know. The first idea was a flag on each node, which selects a free value or a hash, in 7 rows. A shift that both trees share takes 4.

**The obvious form of that is unsound.** It keeps every entry in both products, and only requires an untouched entry to keep its value, so that its two factors cancel. But below a shifted node the
roots no longer fix that value. A prover picks it after the challenge, to make the factor zero, and then both products are zero. So untouched entries are in neither product.
The test of rule 19 mints money in just that way. The spare branches of the last tree slice have the same weakness, and rule 21.

### Who hashes the accesses
The leader needs each access's values and the digest, and the old file has neither.

| Option | The leader, for a full batch | The file |
|---|---|---|
| The leader works them out | seconds | unchanged |
| The packer must write them | under a quarter of a second | suits one cut |
| **Notes, which the packer writes if it knows the cut** | the first figure with no notes, and else the second | suits any key |

With no notes, the leader now hashes the sections on up to eight threads, and on at most half its cores. A batch with notes starts no thread.
These are seconds for 49,152 payments with IFMA, by `measure_cut`, on 32 cores with a load of 130 to 270. **No quiet machine has timed it,** so the gain is read from each thread's processor time.

| | `payments` | `rollup` |
|---|---|---|
| One thread: processor time, three runs | 2.7, 2.9, 2.7 | 2.5, 2.6, 2.3 |
| Eight: the caller and the busiest thread together, two runs under `perf` | 1.0, 1.0 | 1.9, 1.7 |
| Eight: all threads together, in those runs | 3.3, 3.4 | 3.6, 3.3 |
| One thread by the clock, on three crowded cores | 7.1, 4.3, 4.9 | 2.5, 2.6, 2.3 |
| Eight by the clock, at the same time | 4.4, 2.8, 2.2 | 2.3, 2.9, 2.3 |

The floor is the digest, which is one chain of hashes: a link for each payment, and three in `rollup`. By the busiest thread's excess that is about 0.45 s and 1.3 s, so a batch with no notes stays a known issue.
The workers cannot do this hashing, since the challenge needs the digest first. The next step would be to run the chain beside the next sections' paths, and `rollup`'s two chains beside each other.

### How slices are filled
Groups of three hash slices and two plain ones suit one cut at one size of slice: 62 payments against 92 signatures. At 67 or 99 payments a slice they would waste 5% or more.
So the two kinds fill independently, and meet only where a size ends. That wastes less than one plain slice a size: 7 of 1,364 with twelve sizes.

### Which cut
Setup counts rows for every cut, and takes the least mean cost over the sizes. By cost alone it chose 2^17 entries for one size, with 1,317 slices against 1,321. But that doubles the tree slices, which cannot start
before the seal. So a slice that waits for the seal counts 1.5 times. That weight is a judgement, and no fleet has checked it.
Below 256 payments there is no cut, unless there are several sizes. Sizes exist only with a cut, so that only one layout needs their ties.

### The switchboard
A size could close straight from its last hash slice to the head, since workers read no link before the first challenge. The switchboard costs 6 rows a size and one rule.
In return no slice of payments ever has other links, so what a worker has cached for such a slice serves every size.

### Copies, not gates, for the last comparisons
A payment to no account spoils the top of the tree too. If a gate of the head compared the roots, the head could refuse the batch before the slice that can name the payment.
So the roots and the products are compared by copies, and the slices that wait for the seal refuse nothing. The price is that a false note on a branch's root fails its batch as a broken copy, with no better name.

### Hashing fewer values
The test of rule 15 drops each operand of the digest in turn. It showed that an access's old value and its new one fix each other, since they share a path. Hashing only the new values would save
189 rows a payment, or about 1.4% of the cost by count. The digest keeps all four, so that the argument does not lean on the leaves' layout.

### A port in two cycles
When one branch was the whole tree, the head's roots were that branch's own ports. Each was then in two cycles, and the links left no permutation. Setup picks such a cut for tiny
capacities with several sizes. `check` compares only the values at a link's ends, so it passed those circuits, and a real cluster blamed its workers for slice 0.
The roots now have ports of their own, and laying out a slice asserts that no port has two links.

## Two larger ideas that are not built
Their figures are counts and estimates from small models, and not timings of a fleet.

**The wiring in the key.** The verifier never looks inside a key's commitments. So three selectors could hold secret terms that enforce linear constraints, as Groth16 does, in place of the permutation.
Additions would take no rows, and a row would cost two MSM terms after the seal, and not five. By count that halves the cost again, and cuts the work after the seal by 4.8 times. The frozen verifier accepted a small model. It is not built, because:
- **It has no proof of soundness**, and two weaker forms of it were forged. The existing argument would have to be written again and reviewed.
- It needs a new ceremony, with a second phase that is repeated whenever a circuit's wiring changes. Today one ceremony serves every circuit.
- It needs a gadget that is called many thousands of times, which an `.r1cs` file does not show. So it would not help circom.

**A second version of the protocol**, with rows of 16 wires, gates that read the next row, and a shared opening. Sixteen S-boxes would share one quotient, for about 7 times less on payments, by a rough count, and the ceremony would stay universal.
It is not built because **it changes the verifier**, which is frozen. It needs a new contract, a new machine-checked proof, a new argument for hiding and a new prover, and its proofs are longer.
If the verifier may ever change, build this and not the wiring in the key.
