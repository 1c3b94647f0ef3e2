# Binding a batch to its blobs

*Begun on 2027-01-05.*

**With `--blobs`, the payment circuit evaluates a polynomial of its payments at one point, and the contract opens the batch's
EIP-4844 blobs at the same point. The evaluation is in one or two plain slices of its own, which come first.** Only those wait for
the end of the batch, so it is still proven while it fills. The price is 17 rows a payment, a third template, and that it works only on
BLS12-381.

Below, a *record* is the 127 bits that are published of one payment, a *slot* is the rows for one payment or for padding, the *seal* is
the end of a batch's upload, and *the real batch* is 40,000 payments in 2^30 rows. [payments.md](../docs/building/payments.md#binding-a-batch-to-blobs)
has the formulas.

## The problem

A proof said that some valid payments led from one root to another, but not which. An operator could keep them secret, and then nobody
else could rebuild the state. The payments hash does fix them, but a contract cannot afford 40,000 Poseidon hashes, and cannot read a blob.

## How to bind

The first two rows are estimates.

| Option | Cost for the real batch |
|---|---|
| Put the data in calldata, and hash it with SHA-256 in the contract and the circuit, as zkSync Lite and Loopring do | about 25 million gas, and at least 7,000 rows a payment |
| Evaluate the blobs on BN254, in foreign-field arithmetic, as Scroll does | about 1,400 rows a payment, since we have no lookups. Slices would take a tenth longer |
| **Take the records as coefficients, as Starknet does, on BLS12-381, whose field is the blobs'. Draw the point from the blobs' hashes and a hash that is cheap in the circuit, as Linea does** | 17 rows a payment, and 5 blobs |

The circuit already had that cheap hash: the payments hash. So it never hashes the records again, and never computes the point.

## Where the rows go

The point depends on every payment, so it is known only at the seal.

| Option | |
|---|---|
| Put 13 rows in each slot, and pass the sum along with the checkpoint | A trial of this settled a real proof. But every slice's witness then needs the point, so no work could start before the seal, and the wait from the seal would be a whole upload's: about 1.5 times as long. |
| Binding slices after the others | Not built. Slice 0 has the public inputs, so it waits for the seal too. Its early work would stay after the seal, and the binding's would be added. |
| **Binding slices first, with the public inputs in slice 0** | The first slice of payments no longer waits. So with one binding slice, as many slices start at the seal as without blobs, and one of them is cheaper. |

A slot makes its record in 3 rows, and has a port for it and one for its bit `real`. A binding slice has the same two ports, and 10
rows. Every link is still on wire C, so only `Sc` is a slice's own. Without blobs the gates are as they were, and a test pins their digest.

| The real batch | Slices without blobs | With |
|---|---|---|
| 2^18 rows, for 512 machines | 3,556 of 4,096 | 3,558 |
| 2^19 rows, for 64 or 128 | 1,779 of 2,048 | 1,780 |

## Which end is the lowest

The trial used Horner's rule, so the last record had weight 1, and the zeros that fill a blob came in front. That takes fewer rows. But
the prover then chooses which half of a word the first record is in, and the contract must check the parity at the end. And no blob is
known until the count is.

**We put the first record lowest.** The rows carry the next two weights, which start at 1 and 2^127, and a real payment replaces
`(w, w')` by `(w', z·w)`. Every start is a constant in the gates, so the contract checks nothing but the point, the value and the count.

## Why it is sound

- A record is made from the very variables that the slot range-checks and hashes: 24, 24 and 64 bits. So it is below 2^127, a word is
  below 2^254, and a word has one reading. Bit 126 is always set, so no record looks like the zeros after the last.
- Padding proves a dummy payment. Its record is multiplied by `real`, and the weights move only if `real` is 1.
- The polynomial fixes the count, but would be the same with a blob of zeros added. So the count is public too, for one row a slot, and
  the contract demands just as many blobs as it needs.
- **The trap was the spare steps.** The binding slices share one template, so the last may have a few steps that no slot feeds. In a plain
  slice of signatures such steps are harmless. Here a prover could have put any record in them, and every honest test would have passed.
  They are tied to a constant zero.

`crates/payments/tests/binding.rs` alters the binding's witness in 22 ways that satisfy its gates, and each breaks a copy. It reads from
the rows alone that each determines one variable. It also lists every tie that the links make, in 5,503 slices with spare steps, and compares
them with what they should be. This is not an audit.

## The packer, the contract and the stranger

*2027-01-05.* Three runs of `crates/payments/examples/measure_blobs.rs`, for the real batch over a million accounts. They had 8 cores of a
machine whose 32 were overloaded by other work, so they err on the slow side.

| Step | Seconds | When |
|---|---|---|
| Load Ethereum's trusted setup (one run) | 2.2 | on a thread of its own, from the program's start |
| Encode five blobs and commit to them, a thread for each | 0.19 to 0.23 | at the seal |
| Save them | 0.01 to 0.02 | at the seal |
| Open them, and make their cell proofs | 0.61 to 0.71 | after the seal |
| Rebuild one batch, from a state's file to the next | 1.7 to 1.9 | the aim was 9, a tenth of the cadence |
| The same from the genesis's JSON (one run) | 3.8 | |

- **All blobs are committed to at the seal.** A full one could be done earlier, but the last cannot, and with five cores that takes as
  long as all five. So the packer keeps only a list of records.
- **The blobs are saved before the seal, and the openings after it.** A proof whose blobs are lost can never be settled, and payments from a
  pipe cannot be read again. The openings can be made again from the blobs and the receipt, by `tutti payments open`.
- **A piped batch's blobs are named by their point.** With one fixed name, each batch would replace the blobs of one that is not settled
  yet. The payments hash would not do either, since an empty batch has that of the batch before.
- **We write the cell proofs too.** Since Osaka a node takes no blob without them. Otherwise every client would need a KZG library.
- **The contract and `rebuild` must accept the same bytes.** If the contract took a blob that `rebuild` refuses, an operator could stop every
  stranger with one batch. The trial had settled a proof with four blobs of zeros, which is just such a case. Now both demand the fewest blobs.

Settling 40,000 payments in five blobs took 803,510 gas, against an aim of 850,000. Each blob costs about 53,000, nearly all of it the
precompile. A contract's first batch costs 34,000 more, for storage.

**A test that only changes the blobs tests little.** It changes the point too, so the honest proof fails whether or not the circuit binds
anything. So the tests have the cluster prove the batch again at the new point, as a dishonest operator would.

| How to test a batch that ends at a blob's end, with 8,192 payments | |
|---|---|
| Prove it | 187 million rows: hours of one core, by estimate |
| Make blobs smaller in tests | The node's precompile takes only real ones, and the constant at stake would go untested |
| A mock verifier | It says nothing of the gas |
| **The real circuit gives the public inputs, and its binding slices are checked against their gates. A circuit with no constraints proves those inputs** | Half a minute of one core for 8,192, 8,193 and 40,000 payments, with seven attempts to cheat. Its gas for one blob is within 1,000 of a real proof's |

Outside the tests, 32 machines proved one batch of 10,000 payments. It settled on anvil with its two blobs for 678,644 gas, and
the node gave the same blobs back. No real proof of more than two blobs has been settled yet.

## An attempt to break it

*2027-01-05.* A separate reading took the part of an operator who controls the witness, the blobs and the transaction.
**No proof settled against other data.** There were two faults, both between the chain and the stranger.

- **The contract took seven blobs, which `rebuild` refuses.** It left the limit of six to the key's capacity and to the chain. But the
  gates know only slots, and a capacity of 49,152 at 122 a slice has 49,166 of them. And Prague lets a transaction carry nine blobs.
  On a node with Prague's rules and a mock verifier, 49,153 payments settled. The contract now has the limit itself.
- **The right root did not mean the right state.** `rebuild` printed only the root. Two batches in the wrong order gave the same root and
  another payments hash, so no batch packed from that state could have settled. It now prints both.

| Also tried | Result |
|---|---|
| Solve the binding's rows from the slots' values and the point, knowing only the gates and the permutation: `crates/payments/tests/determinism.rs` | Every cell that a gate reads is forced, and gives the expected value and count. The test has ten shapes. Five more were run once, with 40,000 to 49,152 payments and up to 19 binding slices |
| Write a binding slice's witness for a false blob, so that every gate holds, and prove it with real keys | The permutation's product is not 1 |
| List every statement that circom steps allow, over a field of 7 elements, with up to three slots and up to two accumulators or constants | Just the steps' own chains. That took minutes, so the test keeps two slots, with one of each |
| With a mock verifier: two calls in one transaction, with a blob for each; an empty batch beside a blob; the same call twice; a value of `r` | Each is refused |
| The same, but both calls use the one blob | It settles, and should. With real proofs both batches must have the same records, and `chain.js` fetches that blob for each |

The rest was checked only by reading. The payments hash takes each real payment's range-checked parts, in order, and nothing of padding.
`rebuild` has the gates' rules for a payment to oneself, an amount of zero, the last nonce and an overflow. The cluster compares only the
two states between batches. Poseidon, KZG and the proof system were taken as sound.

## The wait

The aim is at most 1.05 times the wait of the same keys without blobs. **On 32 machines at the load of 512, it is 1.02 for a
whole upload and 0.99 from the seal.** Two queues of 2,500 payments, one with blobs, took three turns each on one fleet:

| Seconds | Without blobs | With |
|---|---|---|
| a whole upload | 19.1, 19.4, 20.9 | 19.8, 19.6, 19.8 |
| from the seal | 14.0, 14.1, 13.7 | 13.8, 13.6, 14.4 |

Before that we ran two clusters on one host, each of 6 workers with one thread, for 465 payments on BLS12-381. That is 42 slices of 2^18 rows, or 43
with blobs, so a worker has as much to do as one of 512 with the real batch. The binding is one slice in 43 here, and one in 1,780 there. Each
cluster had eight turns, alternately, with a whole upload and then a batch that filled for 15 s. Every proof was verified.

| Seconds: the median, and the range | Without blobs | With | Ratio of the medians |
|---|---|---|---|
| the wait of a whole upload | 20.2; 17.2 to 26.7 | 19.5; 15.3 to 23.8 | 0.97 |
| its CPU | 91.6; 87.1 to 97.0 | 92.0; 86.3 to 95.5 | 1.00 |
| the wait from the seal | 13.8; 10.6 to 17.6 | 13.4; 11.0 to 16.7 | 0.97 |

The host's load was 49 to 108 on 32 cores, and single turns' ratios run from 0.68 to 1.30. So the medians meet the aim, but the noise is larger
than the aim. We then ran both clusters at once on the same six cores, four times, hoping that they would share the noise. They did not.
In sum, whole uploads took 1.12 times as long with blobs, for 1.04 times the CPU, and the waits from the seal 0.93 times.

What the binding adds after the seal can be timed alone. These are for the real batch, on one core, and the best of nine.

| | 2^18 rows, without and with | 2^19 rows, without and with |
|---|---|---|
| the leader ends the split, which evaluates the records | 0.7 and 4.4 ms | 0.6 and 3.8 ms |
| slice 0's input | 15 and 321 KB | 26 and 640 KB |
| slice 0's witness, before witnesses were solved in lanes | 38 and 19 ms | 64 and 36 ms |

None of this counts the packer's commitments to the blobs, which come before the seal. We also checked every gate and copy of a
real batch with blobs, in 3,558 slices. No proof has been made with more than one binding slice.

## What we got wrong

A worker plans its memory by the most links that any slice has, times its slices. The binding slice of the real batch has 80,000 links at
2^19 rows, where others have at most 450. So each of 64 workers asked for 3,355 MiB, not 3,147, which no longer fitted a machine of
4 GiB, and the forecast rose by 6%. A test of the forecast found it. A circuit can now say that a few of its slices are unlike the rest,
and a worker plans for those once.
