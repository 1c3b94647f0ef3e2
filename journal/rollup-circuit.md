# The circuit `rollup`

**A second built-in circuit proves a payment in 6,600 rows, where `payments` takes 14,400, and has fees and a bridge's operations too.** The two share
the packer, the batch format, the splitter, the cut tree and the sizes. [docs/internals/rollup-circuit.md](../docs/internals/rollup-circuit.md) has the rules and the argument.

## The problem
With a zone lost, the two that are left were 98% loaded, so a second that was lost was never won back. The kernels had about 1.1 times left to give.
A slice costs the same whatever its rows say, so the only large gain was in fewer rows.

## Where the rows went
These are counts of rows for each of 49,152 payments, with 2^24 accounts and slices of 2^19 rows. The first four columns are from a prototype in Python.

| | `payments` | New keys only | And a new tree | And new signatures | `rollup` |
|---|---|---|---|---|---|
| Rows | 14,414 | 10,406 | 6,841 | 6,487 | about 6,620 |
| Hash, plain and late slices, with 12 sizes | 793, 542, 29 | 703, 233, 53 | 391, 230, 31 | 357, 230, 31 | 367, 232, 31 |

| Change | Rows that it saves, on top of those above it |
|---|---|
| Range checks in base 5, and a digest of only the new values | 840 |
| One equation for a plain slice's signatures | 2,760 |
| A cut at 2^16 entries, and not 2^15 | 400 |
| Poseidon2 of width 2, for 74 rows a hash and not 155 | 3,260 |
| Two accounts to a leaf, and no range check of a credit | 305 |
| The challenge as two of the new hashes | 350 |
| The five kinds, the fee, the domain and the bridge list | costs 130 |

**A full batch takes 1.98 times less CPU with AVX2, and 2.07 times less after the seal. We had aimed for 2.2.** With IFMA, on a busy machine, those were 2.10 and 2.21. [Those estimates](one-machine.md#estimates-from-single-slices) have each run.
The slices fell 2.17 times, but a hash slice is a fifth dearer before the seal: 7.35 s against 6.08 with AVX2. We think that the cause is the wires' commitments. At width 2 every row makes an S-box's input, which must be
on wire C and then on A or B. The witnesses are not the cause, at 0.12 s against 0.10 for a hash slice, and 0.08 against 0.05 for a plain one.
In the same runs with AVX2, `payments` itself cost what it did: 17,539 s against 17,439. So all of that gain is the circuit's, and the prover's changes do not show in slices that are proven alone.

The leader splits a full batch in 0.10 to 0.15 s as it fills, as for `payments`. At the seal it takes 20 to 26 ms, against 6 to 9, since it also hashes the gaps, and draws the challenge one word at a time.
Those are processor times of one thread on a busy machine with IFMA, from `cargo run --release -p tutti-payments --example measure_cut`.

## One trait, and not two crates
Both circuits' leaves turned out to be `H(H(key, key), word)`: one account's `x` and `y`, or two accounts' `x`. So sections, the tree's history and the store hold
*leaves*, and differ only in the hash and in the leaves' height. `Rules` has those and the operation. `Design` has the rows. A field stands for the rules of `payments`
over it, so `State<Fr>` and `Payments<Fr>` mean what they did. A test pins 18 circuits of `payments`, and was written first.

**Pinned keys were not enough.** The refactoring left the head's unused switchboard ports at zero, where they had repeated the batch's end. No key and no proof's validity changed. But a saved batch keeps its seed through an upgrade,
so that seed would have masked two witnesses. The test of stored ledgers caught it, and now the witnesses are pinned too.

## The chain of challenges
| Option | Verdict |
|---|---|
| It takes only real, signed slots, as the digest does, and the others' points are pinned to `B8` | **Our first design, and unsound.** It would have spared hashing the padding. But a prover can then move padding without changing any hash, and so give each signature one of three multipliers after it has seen them all. That is a dense subset sum, for about 2^40 work. This was found before any code was written |
| It takes every slot, and restarts where a size starts | Sound. But the packer's note has the chain, so the packer would need the key's sizes. Without the note the leader would hash 49,152 challenges in a row |
| **It takes every slot, and passes through the head's switchboard** | Chosen. It is linked exactly as the digest is, so it has no links of its own to get wrong, and a batch suits any key. It costs two ports for each size |

The padding after the seal can be 7,700 slots, and the chain must pass through them all. The leader does not do that. An input has the chain and its count of slots, and each worker hashes on from there.

## Smaller choices
- **Padding is the slot with no kind.** The bit `real` is the sum of the five kinds' bits, so padding is unsigned, has no fee and is in no list, with no row for any of those.
- **A request's message has no nonce,** for one row. Its signature by the secret 1 then follows from its record, and no batch carries one.
- **No `y` is linked.** A plain slice puts both points in the subgroup, where `x` names them. A signature has 9 links, and not 11.
- **Collectors hash the gaps in two levels:** each step's words, and then a chain of the steps. One chain of all the words would be 7,000 hashes in a row at the seal, even for an empty batch.
- **Gaps are powers of two,** as in `payments`. Powers of five would save about 7 rows a payment, and no slice.
- **Setup picks the cut for a full batch.** By the mean over twelve sizes it picked 2^15 entries, with 397, 231 and 19 slices. That is 3% dearer when full, and a fleet is sized for full batches.
- **A sign-up keeps the balance.** Demanding an empty account would let anyone make a queued sign-up unprovable, by paying to its index first. Only a bridge's queue can authorize a sign-up, so the operator cannot take such an account.

## What is left
A pair of slots has 7,820 rows, and 67 pairs fill a slice to within 330 rows. One more pair needs 56 fewer rows a slot. The largest part that most slots do not need is the hash of a sign-up's old keys, at 78 rows.
A challenge of 126 bits would save an estimated 160 rows, since `z·h` would need no reduction. It would halve the security of a signature against a signer who looks for two messages with one challenge.
