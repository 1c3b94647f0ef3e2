# What a restore does to ids, chains and keys

The design of the log says that a restore merges nothing, and that only proofs, revocations and idempotency keys return. It left
the cases below open. Each is decided in `crates/records`, and has a test in its `tests/restores.rs`.

| Case | Chosen | Rejected, and why |
|---|---|---|
| How the state knows a lost id | It lists the lost ranges | "An id that neither waits nor has an outcome is lost" needs no list. But an index that lacked an edit would then call a proven batch lost |
| A read of a lost id while an earlier batch waits | It is lost at once. Lists reach it in its turn | The old ledger said `accepted`, and answered 503 to a repeat, since a later restore could bring the batch back. Now only a proof returns, at any time, so waiting shows nothing more |
| A waiting batch that fails after a restore | It is lost, unless its cancel was in the kept chain | The old ledger tracked which failures a lost history could have proven, with six kinds of cancel. One flag replaces them. The price is that an invalid batch shows as lost too, with its reason. A cancel that was confirmed stays a failure, since its client was promised that there is no proof |
| The chain's end after a lost id | Unknown, for every later batch, until one that rewinds is proven | Batches that waited behind a lost one could keep the old end. But such a batch may be the rival of one that was proven, and the chain would fork unasked |
| Keys that are added after the restore | Their chain has no known end either, until the queue's next proof | Marking only the known chains forks the chain of keys that the restore lost. Marking every future chain asks for a rewind years later |
| `rewind-from` while the end is unknown | Refused, with the advice to send a plain rewind | "There is no known proof, so any end will do" would let a stale client abandon a proof that has been found, though it had asked to be stopped |
| A proof whose keys the restore lost | An abandoned `Queue` edit gives back its verifying keys, and nothing else | Without them the receipt cannot be checked, and the proof stays lost |
| A proof for an id whose batch is known | It must be that batch's. So each `Publish` has its batch's digest, at 34 bytes | The model's rule alone would take a rival's proof after an operator has chosen between two attested chains. The digest also lets a found id answer a repeat |
| Verifying keys | A set of bytes for each queue | A map by digest would need the verifier's hash here, to salvage them |

## The model's mutants

`GapSkipsNoIds`, `FoundTakesAnyId` and `FoundIgnoresItsGap` were each planted by hand in `apply.rs` or `salvage.rs`. Ten or more tests failed for the
first, three for the second, and one for the third.
