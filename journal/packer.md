# The packer works in vector lanes, and never pads early

*2027-01-08.* A full batch, of 49,152 payments on BLS12-381 with six blobs, cost the packer 28 to 30 CPU-seconds. The aims were 6, and a seal within
100 ms of the last payment. The work on this page brought it to 9 or 10. [A second pass](packer-seal.md) has today's figures, and what is left.

All figures are from a Xeon with IFMA whose 32 hardware threads had a load of 50 to 320 from other work. So CPU times err on the slow side, and
wall times mean little. The state has a million accounts, a section has 60 payments, and the packer has four threads. The new figures are of
`pack_files`, called as the command calls it. To measure:

    cargo run --release --example packer_input -- FOLDER
    bench/packer.py FOLDER 12 target/release/tutti --blobs --payments-per-slice 60

## The roofline

These are counts, at an assumed 3 GHz, one IFMA instruction a cycle, and about 100 of them for eight products.

| Work | Count | Seconds |
|---|---|---|
| Signatures | 2,900 products on the curve and a hash of five, for each | 0.8 |
| The tree, cut at 2^15 entries | about 1.5 million hashes of 4,600 cycles | 2.3 |
| The payments hash and the digest | 98,304 hashes in two chains, which fill no lanes, at 10 µs | 1.0 |
| Six blobs | 12 MSMs of 4,096 points, and 768 of 64 | 0.4 |
| The state's file, in and out | 8 million conversions, and 280 MB hashed | 0.4 |
| In all | | 4.9 |

We had taken signatures for two thirds of the work. With blobs they were nearer two fifths, and the tree is now the largest part.

## Results

| CPU-seconds | IFMA | AVX2 |
|---|---|---|
| `0ae5b47` | 27.6 to 30.2 | 38.2 |
| Now, for the same bytes | 8.8 to 9.9 | 20.4 |
| Now, with the cut tree's notes | 9.5 to 10.4 | 22.3 |

IFMA had at least three runs of each, the first two rows in turns, and AVX2 had one. With the payments spread over 12 s, the notes, and eight threads,
a pack cost 11.6 to 12.3 s, and the seal came 0.3 to 2.8 s after the last payment, at a load near 300.

| Change | Its part before, s | After | How it was measured, once each |
|---|---|---|---|
| Signatures in lanes | about 19 | 8.5 | a pack without blobs; the first figure is the whole less c-kzg's share |
| Blobs on the kernels | 8.0 | 1.3, or 3.0 on AVX2 | alone: loading 3.5 to 0.2, commitments and openings 1.2 to 0.15, cell proofs 3.3 to 1.0 |
| One factor of each Poseidon sum scaled to 1 | 8.6 | 8.4 | a pack without blobs |
| The state in huge pages | 0.76 | 0.46 | that pack's time in the kernel |
| One reduction for each sum of a single hash | 1.1 to 1.5 | 0.75 to 0.9 | a chain of 49,152 |
| A trickle is gathered for 100 ms, or 256 payments | | | not alone. With it, a pipe over 30 s cost 17.2 s when one at full speed cost 15.4 |
| The seal's three files are synced side by side | | | not measured |

`tutti generate` uses the same lanes for keys and signatures. A first batch with 200,000 accounts and one blob fell from 9.3 to 2.4 CPU-seconds, with the same bytes.

## Signatures

- **One check of a random sum** would be a single MSM. But the circuit demands `R8 = S·B8 − 8h·A` exactly, and a random sum passes an `R8` that is off by the
  point of order 2 half of the time. We did not build it.
- **A kernel for each instruction set** would add to the slowest crate to compile. We did not build it.
- **A `Formula` with a signature on each row** is what we chose. The curve's formulas are complete, so no row needs a branch, and the formula's lookups serve as
  the tables of multiples. It runs on every backend, and the kernels do not change.

Tests compare the lanes with the plain check on every pair of small-order parts in the key and in `R8`, on unreduced `S`, and on points off the curve.
The gadget's odd signatures go through the lanes too.

## Blobs

c-kzg makes its tables at every start, and the seal waited for that. It is now only the twin in tests, which compare every byte.
Our first cell proofs took an MSM for each of the polynomial's 63 tails. Blobs then cost 2.5 to 2.9 s with IFMA, and several times that on AVX2.
Feist and Khovratovich's method has a sixteenth of the terms. Its bases take 0.39 s to work out and 0.13 s to read, so they are a file.

## Wrong guesses

- Scaling Poseidon's sums saves a tenth of the vector products by count, and gained 3% in the lanes.
- The first lazy hash was fast and wrong: its constant lacked a factor of the radix. The batch's digest, which the benchmark prints, showed that.

## No timer, and no left-over file

A part-full batch used to be [padded on a timer](batch-format.md#a-batch-that-does-not-fill), and the payments that this pushed out went to a file, with a lock,
a second file for the seal and a third for its origin. Those files [lost payments several times](files.md). Keys of several sizes make a part-full batch cheap, so both are deleted.

That leaves input beyond the capacity. Sealing what fits and dropping the rest loses payments in silence, and keeping the rest is the left-over file again.
So a batch holds all of its input or none. An old left-over file is ordinary input, and a test packs those of a packer that was killed at its seal.

Deleting the timer also deleted its first tick, which had sent the header before any payment came. Three tests waited for that header, so the packer now sends it first.
