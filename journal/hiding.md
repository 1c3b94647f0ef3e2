# Only the leader masks a proof

*2027-01-05.*

**The leader adds 18 random masks to each proof, from a seed that it draws and saves with the batch.** That makes a proof zero-knowledge
with no change to any key, worker or verifier, and keeps [replies deterministic](determinism.md). The price is that workers still see the witness, and
that the ledger and its backups hold secrets.

Below, a *stand-in* is a worker that takes over some of a slice.

## The problem

A proof was a pure function of key, id and batch, so anyone could test a guess at the witness: work out
`A(β, α)` from the guess, and compare it with the proof's `a`. That recovered a circom circuit's private inputs from a real
receipt. A rollup that publishes its data loses nothing, but MACI, zk-email and most uses of circom were ruled out.
[HIDING.md](../docs/protocol/HIDING.md) has the construction and its argument. This page has the choices.

## Who adds the masks

| Option | Against it |
|---|---|
| Each worker masks its slice with multiples of `X^T − 1`, as Plonk does | Degrees pass what a slice's key holds, so all keys change. Stand-ins must share the randomness, or the first reply no longer wins. |
| Random rows at the end of each slice | Every circuit and key changes, and stand-ins must again share the randomness. |
| **The coordinator adds multiples of `Y^M − 1`** | Workers still see unmasked values, and must be trusted. They hold the inputs anyway. |

We built only the last. `Y^M − 1` is zero at every slice, and the coordinator's key already had the powers. So no key, message,
worker or verifier changed, and neither did the search for a faulty slice. It takes 18 masks: with fifth powers in the gates,
`hiding.py` tells two witnesses apart when any one is left out.

## Where the seed comes from

| Option | Against it |
|---|---|
| From the batch, by a hash | Whoever guesses the batch gets the masks too. |
| From the client | Our first design, and **unsafe**. Nothing shows that a seed was weak, and two proofs with one seed and statement show whether their witnesses are equal. |
| A new one for each leader | The challenges change, so a new leader cannot replay the replies that workers kept, and every slice restarts at round 2. |
| **Drawn by the leader, and saved in the write that gives the id** | 32 bytes in each record, and the ledger's files stay secret after their bodies are gone. |

`Seed` has no default and `Debug` does not show it. The switch that turns the masks off, which the spec's unmasked vectors
need, is a cargo feature of the prover's own tests. A first version had it as a hidden public method, which any caller could reach.

## What it costs

The coordinator's whole work for one proof, on one thread, by `examples/combine.rs`. Old and new ran in turn three times,
with three proofs each time. The host was an AMD EPYC guest with 32 cores and a load of 70, so only the least times say much.

| ms: least, median, worst | Without masks | With masks |
|---|---|---|
| BN254, 4 slices | 8.0, 9.8, 28.4 | 9.3, 12.4, 16.8 |
| BN254, 1,024 slices | 41, 61, 112 | 42, 55, 164 |
| BLS12-381, 4 slices | 11.6, 16.9, 33.4 | 16.3, 20.3, 28.3 |
| BLS12-381, 1,024 slices | 118, 163, 441 | 135, 148, 227 |

That is a few milliseconds with 4 slices, and is lost in the noise with 1,024. The work that is added does not grow with the
slices. An earlier prototype added 1.6 ms on BN254 and 3 ms on BLS12-381.

## What leaked beside the proof

We expected the logs to be clean, since nothing printed a reply or a challenge. They were not:

- A worker logged a circuit's refusal, and the leader a failure's reason. Both can quote amounts or wires.
- A panic in a circuit's code printed its message, and so the values of a failed `assert_eq!`. Nodes now print a panic's place, and
  its message only if that is a constant. This costs us the values in our own panics too, since a hook cannot tell whose code failed.
- A check's troubles put what the circuit had said of a *proven* batch into the log and the status.
- `--log-level trace` turned on every library's dumps. We saw only TLS handshakes there, but cannot answer for the next
  version of each library. They now stop at `info` unless they are named.
- The embedded ledger, backups and packed batches were readable by every user. etcd's files already were not.
- An outcome has timings beside the proof, and they depend on the witness. Hence `tutti receipt`.

## How it is tested

Two clusters' proofs can no longer be compared, and we did not want a flag that fixes the seed. So the end-to-end test reads
each batch's seed from the ledger, proves the batch again in its own process, and demands the same bytes: after no fault, after a
change of leader with a lost worker, and with two lying workers. That also gives it every reply and challenge to look for in
the logs, the metrics and the files. It cannot know a rejected proof, so it also allows no long number in any log.

We put seven faults in by hand, one at a time, and the test caught each: a new seed for a new leader; a logged refusal, reason,
panic or rejected proof; and a readable backup or embedded ledger.

The prover's tests guess a private value among 100. Without masks each of the three wires gives it away, and with them none
does. They also match `hiding.py`'s vectors on both curves. `hiding.py` itself takes over six minutes on a busy host, so no test runs it.
