# A second reading: the ceremony, split circuits and the floating-point kernels

[The first reading](review.md) came before these three were written. One reader, who had written none of them, read
them at `aca5470` as an attacker would. The aim was a false statement that gets a proof, a key that passes its audit but
can be forged for, or a wrong sum. It took about half an hour, and is **not an audit**.

**One key was found that passes an audit and should not.** No false statement got a proof under an honest key, and no
sum was wrong.

## What was found
1. **An audit took the key store's word for a circom circuit** (`5383f1f`). Such a circuit's gates are stored with its
   keys, beside the hash of the `.r1cs` that they came from. With no `--circuit`, `tutti audit --trust FINGERPRINT` printed that
   hash, checked the key against the stored gates, and said that nobody could forge a proof. Nothing tied the gates to
   the hash. We made ceremony keys for one circuit, wrote another's hash into the manifest, and the audit passed. With
   `--circuit` it always failed, as it should. Now `--trust` needs `--circuit` for such keys, and an audit with neither
   says that it has not compared the gates with their source.
2. **`--circuit rollup.v2` read `rollup.r1cs`**, even with `rollup.v2.r1cs` beside it, because `.v2` was taken for the file's
   ending. That gives keys for the wrong circuit (`fd89a3f`).
3. **The padding bits after a slice's hints were not checked**, so one batch had several encodings. The statement could not
   change. A new test that flips every bit of a batch found it (`fd89a3f`).

## What held
| Part | Suspicion | Why the attack fails |
|---|---|---|
| Chain | A record that replaces a secret, or ties τy to τx | Each check of `ceremony.py` is there, and the proof's challenge covers the chain and the whole record. |
| Table | Errors that cancel between files; a file that changes after its check | Each file has random weights of its own, and is copied only if it still has the checksum that it had then. |
| Points | A point of small order on BLS12-381, which meets a case that the addition formulas do not cover | Those cases leave Z = 0, which is refused. |
| Audit | Gates, copies or links that the circuit's digest leaves out; a wrong square in G2; a wrong count of inputs | All are hashed or checked. |
| Audit | Code hidden in the comments before an exported contract | Only lines of printable ASCII that start with `//` pass. |
| Lowering | A fifth power that swallows a squaring which something else uses, or which defines itself | The counts of mentions rule out each such case. |
| Cutting | A wire that loses its link between runs, slices or steps | Tested by exhaustion, below. |
| Steps | A step whose public input is not `step_in` | Setup takes it, but `pack` refuses every batch in which the two differ. |
| Kernels | A limb past 2^53, or an accumulator that changes its exponent | Ranges are asserted at compile time. We worked out by hand those that a caller only vouches for: the quotients, the top limbs, and sums of five products in the curve's formulas. |
| Kernels | A negative zero taken for a sign; a recoded scalar below zero or past its last window | Both places that read a sign bit allow for it. The bias leaves 3% to spare on BLS12-381. |

## What was tried
- **Constraints that no compiler writes**, in the field of 7 elements, where every assignment can be tried: wires that are
  defined twice or by themselves, empty sums, and squarings that share wires. 32,000 random circuits, a third of them such, were
  lowered and cut. Each allowed exactly the statements of its constraints. So did random steps with a state of two values.
  Both generators are now in the tests.
- **Scalars whose limbs in memory are at the edges and ties of the rounding**, through transforms, formulas, inversions,
  recurrences and MSMs with repeated and opposite points, against arkworks. Each kind ran for a minute on AVX2 and AVX-512F, in
  both fields, with every limb checked against its range as it ran: from 5 rounds of the transforms to 206 of the sums. NEON ran
  under emulation, without the transforms or those checks, for 1 to 74 rounds. Nothing differed.

Not read: the IFMA kernels, the MSM's buckets and the FFT on points, which [another reader took later](#the-rest-of-the-kernels-and-what-had-changed),
and the plans that solve a slice, which cannot change what is provable. Nothing was measured of the contributor's constant-time code.

## Two tests that had become weaker
- **Damaged circom batches.** The old test showed that a damaged batch is refused or true. Its successor checked only the count
  of steps. It now checks the whole statement, and that each refusal is one that fails the batch. A second test flips every
  bit of a hash chain's batch, in which no damage can leave a true statement.
- **A thread's memory.** The bound of 10 MiB for each thread's MSMs had gone. It is back, on both curves and every backend. The
  test that measures a whole process now has cases with four and eight threads, and on BLS12-381.

## The rest of the kernels, and what had changed
Another reader, who had also written none of it, read these at `7ae9357`: the whole IFMA backend, the MSM with its buckets and
shifted copies, the FFT on points, and a slice's rounds and caches. That reader also read the changes since `aca5470` to the
ceremony, the splitting of circuits and the decoding of replies. The floating-point backends had not changed, once
[the sorted MSM](fewer-operations.md#sorting-by-bucket) was removed, so only their additions and digits were read again.
This was shorter than the reading above, and is not an audit either.

**No wrong sum was found, and no false statement that gets a proof.** One comment gave a bound that was too tight: a small scalar
can leave its reduction as `p + x`. The code after it was right for that case.

A *spare* here is an extra bucket, which takes a point whose own bucket is already in the batch of additions.

| Part | Suspicion | Why the attack fails |
|---|---|---|
| Additions | Two equal x whose stored forms differ by p are taken for a chord | Their difference is a multiple of p, so the batch's one product is zero once it is reduced. Nothing has been written by then, and the portable code takes the batch. |
| Additions | A sum outgrows its four words, now that `y3` is not reduced | With a base, `y3` is below 2.7p. With a sum it is reduced as `x3` is, and both are within the range of the reduction's table. |
| Digits | The bias overflows the top window; a window straddles two rows of 32 bits | Half of p and the bias together reach 97% of the range on BLS12-381. A shift by 32 gives zero in lanes, and a row's own bits are masked off. |
| Buckets | A tag wraps after 255 batches; a note of an open spare is left from an earlier batch | A stale tag only delays an addition. A note counts only if that spare belongs to that bucket in this batch, which rewrites the note. |
| Buckets | The queue or the spares overflow when all points want one bucket | At most a sixth of a batch stays queued, and spares are drained before more points are taken. |
| Shifted copies | A byte offset wraps; the sign bit leaks into it | An array over 4 GiB goes to the portable code, and 2^31 times either size of a point is 0 modulo 2^32. |
| Transforms | A skipped reduction lets a factor pass 2^260 | The worst case is on BLS12-381, where a factor stays below 34p and 35p would fit. |
| Formulas | A sum of 32 terms passes what its reduction takes | It is below 2,700p, of 4,096p. |
| Caches | Values at `α`, or a polynomial on its cosets, serve another template that has the same address | The values hold a weak reference, so the address cannot be used again. A polynomial leaves the cache in the same step as its template. |

These tests were added, and each runs on every backend against plain arithmetic:

- **Batches of additions on any coordinates**, on the curve or not. Their limbs, or those of their slopes and sums, are nearly all
  zeros or all ones, and a sum's coordinates are raised by up to 3p. A quarter of the batches hold a doubling, a cancellation or
  infinity. We ran 640,000 such batches once, a quarter of them with every bound asserted. The test runs 1,280.
- **Buckets** over 800 batches whose skew keeps changing, and which come back to a bucket after just 255.
- **Equal last scalars** at each boundary of their batches, over equal, opposite and infinite points.
- **Scalars** that take the first or the last bucket in every window, and scalars with such limbs in formulas and transforms.
