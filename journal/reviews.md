# The code is read as an attacker and a newcomer would read it

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**The code was read afresh, apart from the work of writing it, to attack it or to follow one batch through it.** Those readings found a key that passed
its audit and should not have, a false refusal, and many words that only we understood. None found a false statement that gets a
proof. They were short, and internal to the project, and **none is an audit**.

Below, a *stand-in* is a worker that takes over some of a slice; the *seat* is the ledger's record of who leads; a *term* is one
coordinator's time as leader; and the *combiner* is the leader's part of the prover, which adds up the replies.

## The first reading: the protocol, the circuits and the daemons

*2027-01-04.* This reading looked for a false statement that gets a proof, and for a way in. It took
under an hour, and is **not an audit**. [docs/concepts/security.md](../docs/concepts/security.md) has the trust model.

**No false statement was found that gets a proof**, in the protocol, the three verifiers, the payment circuit or the
circom lowering. No way in was found either. What was found costs time or memory, or gives a client a wrong answer.

### What was read

| Part | How |
|---|---|
| SPEC.md, SOUNDNESS.md, `verify.py`, `verifier`, `contracts/` | Read: the order of the transcript, each weight against (5) to (8), each range and subgroup check. No forgery was tried beyond the vectors. |
| `circuit`, and the gadgets and batches of `payments` | Read against the statement, and by the two checks below, the first on both curves. |
| `circom` | Each pass against its invariant, the slot, the parser and the sandbox. |
| `coordinator` with its dashboard, `net`, `worker`, `keys`, `ledger`, `client`, most of `guard` and `scheduler` | Read, and tried by the tests below. |

Not read: the kernels' arithmetic and their `unsafe`, the prover's rounds and blame, `model.py`, placement and the
choice of stand-ins, the packer, and any library. Poseidon's constants were not derived again.

### Checks that were added

- **The prover has no other choice.** From the rows alone: once a slot's own values are picked, every other variable is
  the one unknown of a row that is linear in it, and all of those values but 55 (the checkpoint, keys, R8 and
  siblings) have a row that makes them a bit. The earlier test moved one variable at a time, which would miss two that move together.
- **The permutation is the wiring.** Walking the successors that go into the key gives one cycle for each variable, and
  exactly the expected ties between slices. The checker compares variables, so it could not see a wrong link.
- **Liars.** Workers send anything, with the right tags, while the combiner finds every kind of fault. 8,000 seeds of
  10,000 steps, with overflow checks on, gave no panic and no outcome out of order. The test keeps 500.
- **Damaged HTTP** on each kind of route of three coordinators; strangers on all 15 ports, 600 of them idle on each; a
  worker's and a coordinator's certificate at etcd; the modes of secret files; damaged answers to the client.

The other decoders already had such tests, etcd's log among them. Those that are only a library's have none: etcd's
answers, PEM, the settings file.

### Found and fixed

Each has a test, unless it says otherwise. The two stalls, the core dump and the race for the port were seen in
runs. The rest were found by reading.

| Fault | Fix |
|---|---|
| **A refusal could be false.** A standby forwards a batch in epoch 7, which is held up. It asks epoch 8, and passes on a 429. Then the first copy arrives, and is saved by whichever term runs there now. | A forwarded batch names its epoch, and no other term takes it. |
| **Machine trouble could fail a batch.** The kernels panicked when out of memory. A worker takes a panic in the witness for a refusal, and two equal refusals fail a batch. | They abort, as other allocations do. |
| **A stranger could stall proofs** by asking for `/metrics`, which takes the scheduler's lock. | All who ask at once share one reading, at most ten a second. Any request with no token waits 50 ms. |
| **A crash of `tutti setup` wrote its secrets** to a core dump, where those are on. | The process cannot be dumped, and warns of swap. |
| A coordinator that was started right after `kill -9` could find its port still held, and exit. The guard's port and the embedded ledger's file had the same race. | They wait up to 3 s. |
| A crowd of readers held up the ledger's writes, since each read goes through etcd's log. | 16 at once for each coordinator; the rest wait, then get 503. |
| A worker could make the leader keep 64 replies of 1 MiB for each slice: 32 GiB at full size. | An oversized report quarantines it. |
| A circuit's reason of over 256 KiB could never be published, nor could any later outcome. | It is cut to 4 KiB. |
| A client that hung up freed its room for uploads, while its body stayed in memory. | The room goes with the body. No test. |
| A Rust circuit whose `state_in` named a variable twice lost a link between steps, silently. No built-in circuit does. | `Chain::new` refuses it. |
| A worker's name could forge log lines, and one with a slash could not be drained. A test key was derived for any slice that was asked for. | Refused, escaped, and refused. |
| After a restore, a client that waited for a lost id was not woken. | It is. No test. |

Waits in ms, three batches a run, on a host that was badly overloaded, so only the large ratios mean anything:

| | Calm | Before | After |
|---|---|---|---|
| 200 connections ask for `/metrics`; 64 workers | 170 to 1,900 | 11,000 to 12,100; 7,000 to 9,100 | 1,100 to 1,400; 160 to 180 |
| 200 connections get 401s | 130 to 410 | 250 to 360; 170 to 600 | 160; 210 to 250 |
| 1,000 clients poll a batch; three coordinators | 100 to 180 | 4,200 and 3,700; over 6,000 and 1,700 | 1,500 to 1,700; 1,400 to 1,500 |

In the last row's "before", the third batch came after the crowd had left. The 401s cost about twice the calm wait while
the host was at its busiest, and little in these runs, so that pause is a precaution.

The race for the port showed as a failure of the strangers' test, which was left as it was. The HTTP fuzz test failed once
through its own fault: it gave even whole requests only 1 s, and needed a 202 among them. It now waits for those, with
the same seeds. That change had no second check.

### Left open then

Four of these have since been dealt with: see [a certificate for each worker](credentials.md), [the leader's own check and its bad bits](checks.md),
[the lobby](credentials.md#strangers) and [pruning](etcd-ledger/ledger.md#pruning).

- Workers share a certificate and pick their own names. So one stolen key is "two workers", and can fail a valid batch.
  Having the coordinator confirm each failure would close that, for one more witness. The design trusts its workers.
- A leader whose own memory spoils an input after it was split would also see two refusals, and fail the batch.
- The token's holder can open connections up to the limit on open files. A stranger can do that to etcd.
- More than 512 clients that connect in the same instant, before any has sent its request, evict each other.
- A term remembers every worker's name that it has met, and the ledger every outcome and idempotency key.
- A worker that loses its leader falls back on an older one that is paused and still linked. On waking, that one may tell
  it to forget replies, which are then computed again.
- To name a broken copy, the coordinator builds every slice's witness. Later batches wait for that outcome.
- The worker obeys its leader without bounds of its own on runs or challenges, beyond the size of a frame.

## The second: the ceremony, split circuits and the kernels

*2027-01-05.* [The first reading](#the-first-reading-the-protocol-the-circuits-and-the-daemons) came before these three were written. They
were read at `aca5470` as an attacker would read them. The aim was a false statement that gets a
proof, a key that passes its audit but can be forged for, or a wrong sum. It took about half an hour, and is **not an audit**.

**One key was found that passes an audit and should not.** No false statement got a proof under an honest key, and no
sum was wrong.

### What was found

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

### What held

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
| Kernels | A limb past 2^53, or an accumulator that changes its exponent | Ranges are asserted at compile time. We worked out those that a caller only vouches for: the quotients, the top limbs, and sums of five products in the curve's formulas. |
| Kernels | A negative zero taken for a sign; a recoded scalar below zero or past its last window | Both places that read a sign bit allow for it. The bias leaves 3% to spare on BLS12-381. |

### What was tried

- **Constraints that no compiler writes**, in the field of 7 elements, where every assignment can be tried: wires that are
  defined twice or by themselves, empty sums, and squarings that share wires. 32,000 random circuits, a third of them such, were
  lowered and cut. Each allowed exactly the statements of its constraints. So did random steps with a state of two values.
  Both generators are now in the tests.
- **Scalars whose limbs in memory are at the edges and ties of the rounding**, through transforms, formulas, inversions,
  recurrences and MSMs with repeated and opposite points, against arkworks. Each kind ran for a minute on AVX2 and AVX-512F, in
  both fields, with every limb checked against its range as it ran: from 5 rounds of the transforms to 206 of the sums. NEON ran
  under emulation, without the transforms or those checks, for 1 to 74 rounds. Nothing differed.

Not read: the IFMA kernels, the MSM's buckets and the FFT on points, which [were read later](#the-rest-of-the-kernels-and-what-had-changed),
and the plans that solve a slice, which cannot change what is provable. Nothing was measured of the contributor's constant-time code.

### Two tests that had become weaker

- **Damaged circom batches.** The old test showed that a damaged batch is refused or true. Its successor checked only the count
  of steps. It now checks the whole statement, and that each refusal is one that fails the batch. A second test flips every
  bit of a hash chain's batch, in which no damage can leave a true statement.
- **A thread's memory.** The bound of 10 MiB for each thread's MSMs had gone. It is back, on both curves and every backend. The
  test that measures a whole process now has cases with four and eight threads, and on BLS12-381.

### The rest of the kernels, and what had changed

A further reading, at `7ae9357`, took the whole IFMA backend, the MSM with its buckets and
shifted copies, the FFT on points, and a slice's rounds and caches. It also took the changes since `aca5470` to the
ceremony, the splitting of circuits and the decoding of replies. The floating-point backends had not changed, once
[the sorted MSM](msm.md#rejected-sorting-by-bucket) was removed, so only their additions and digits were read again.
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

## What would stop a new maintainer

*2027-01-05.* This reading began with no knowledge of the code but [ARCHITECTURE.md](../ARCHITECTURE.md) and [the glossary](../docs/concepts/glossary.md), and
then followed one batch from the client to its published proof, at `7ae9357`. Whatever stopped it was rewritten, with no change of
behaviour. The architecture's table was right: each step was in the file that it named. The trouble was in the words.

| What stopped the reading | For example | Now |
|---|---|---|
| A name that meant something else | `persist` retried a call. `Prover::expect` could not panic. `Workers::on_link` handled no event. `Statement` was a split batch. | `retry`, `set_expected_slices`, `id_of_link`, `SplitBatch` |
| One name for several things | `Link` was a connection, a cell and a pair of states. `Leader` was a term's state and a record in the ledger. `Seat` was two types. | `StateTransition`, `LeaderRecord` |
| A figure of speech where the field has a word | `race`, `Saboteur`, `Stocker`, `Mishap`, `patience`, `surprise`, `look` | `send_hedged`, `FaultInjector`, `Replicator`, `WitnessFailure`, `probe_timeout`, `time_ratio`, `poll` |
| A comment that gave the reason, and not what the thing is | "Only a plain yes wins." "A missing report is news too." | what it is or does first, and then why |
| A comment whose subject was a pronoun | "It may have." "They must also gain…" | a sentence with a subject |
| Words that the code used and the glossary lacked | offer, loaded, tick, note, fold, follower, restore | in the glossary, or explained where the code defines them |

The hardest places were those where the result of a write is unknown: `api/submit.rs` in the coordinator, and `advance` in the
ledger. Their comments now spell out the cases.

### What was left

- **`seat` and `beat`** are the names of keys on the ledger's disk, so the code keeps them. `campaign.rs` now opens by saying that they
  are the leader's record and its heartbeat.
- **Names in the API**, such as `stand_in` and `woke`, since clients read them.
- **The kernels, the ceremony, the guard and the circom front end** are not on this path, and were not read.

### Dead and repeated code

A search for public items with no user found four, and all four serve tests. A search for six or more lines that occur twice found
61 pairs. Four are the same to the letter: three signatures of functions, and three flags that both daemons declare. The rest only have the
same shape, as lists of fields do. None was merged.
Looking up each commit hash in the documents did find something: the markers of a merge conflict in CONTRIBUTING.md.

### Cycles of imports

A reader wants to start at the bottom of a crate and work up. Modules of the command line and of the coordinator imported each other,
so there was no bottom. `1480180` and `94398db` removed those cycles, and since `771df1f` `cargo xtask tidy` fails if one comes back in
`tutti`, `coordinator` or `net`. Most of the other crates still have a few modules whose types refer to each other, and are not checked.
