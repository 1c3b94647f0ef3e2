# Proofs are deterministic

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**A proof is a pure function of the key, the batch, its id and its seed, and every worker gives the same bytes for the same task.**
So a fault never has to be diagnosed before it is mended: the leader asks another worker, and takes the first reply. The price is that
workers see the witness unmasked, and that the seed must be saved with the batch and kept secret.

This was decided before any code, and the page was put together afterwards from the pages that rest on it.

## The problem

A proof has five rounds, and each round's challenge is a hash of all that came before it, summed over thousands of slices. If a
slice that is done again gives other commitments, every later challenge changes, and every other slice must be done again too. With
hundreds of machines, some slice is done twice in nearly every proof: [a large cluster moves hundreds of tasks](balancing.md) when nothing is wrong.

## The options

Only the last two were built.

| | When a worker is lost | Against it |
|---|---|---|
| Each worker draws its own blinding factors, as a Plonk prover does | Its slices' commitments change, so all slices repeat every round after the first | One loss costs most of a proof, and two workers' replies cannot be compared. |
| Workers share their randomness, or save it | Another worker can repeat its replies | Each worker then holds a secret that must outlive it, and [every key changes](hiding.md#who-adds-the-masks). |
| No randomness at all | Only its share is repeated | Our first design. Anyone could test a guess at the witness, and that recovered a circom circuit's private inputs. |
| **No randomness in workers; the leader masks the sums, from a seed that is saved with the batch** | The same | Chosen on 2027-01-05. It costs 32 bytes in each record, and [a few milliseconds](hiding.md#what-it-costs). |

## What rests on it

- **The first reply wins, and a late one is harmless.** So [work stealing and hedging](balancing.md) need no lock, and a false
  alarm of the failure detector costs only some repeated work. A reply carries a digest of the batch, slice and challenges that it
  answers, which is how a stale one is told.
- **Nothing half-done is saved.** [The ledger](etcd-ledger/ledger.md) holds only batches and outcomes. A new leader asks workers for the replies that
  they kept, and the same replies give the same challenges. Killing the leader [added 0.9 to 1.3 s](etcd-ledger/failover.md#figures) to a proof.
- **A wrong reply can be proven wrong.** Once the proof verifies, [any other answer to the same question](wrong-replies.md) convicts its author.
- **A worker may obey a deposed leader.** That wastes time and no more, since replies are the same whoever asks.
- **Tests compare bytes.** A cluster's proof, after faults, [must equal the one that a single process makes](hiding.md#how-it-is-tested).
  [The simulator](simulator.md) can model a reply as a hash of what it depends on.

## What it demands

- Every [arithmetic backend](kernels.md) must give the same keys and replies, byte for byte, so that one cluster can mix processors.
- A reply must not depend on what a worker has cached. [The quotient](quotient.md#residues-in-place-of-pieces) had one trap of that kind.
- A witness must follow from [its slice's input](inputs.md) alone. A circuit's code may not read a clock or draw a random number.

## What we got wrong

- We took hiding to be needless, since a rollup publishes its data. That ruled out MACI, zk-email and most uses of circom.
- The first design of the masks took the seed from the client, [which is unsafe](hiding.md#where-the-seed-comes-from).
