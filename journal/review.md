# An independent reading

One reader, who had written none of the code, looked for a false statement that gets a proof, and for a way in. It is an
internal review of under an hour, **not an audit**. [docs/security.md](../docs/security.md) has the trust model.

**No false statement was found that gets a proof**, in the protocol, the three verifiers, the payment circuit or the
circom lowering. No way in was found either. What was found costs time or memory, or gives a client a wrong answer.

## What was read
| Part | How |
|---|---|
| SPEC.md, SOUNDNESS.md, `verify.py`, `verifier`, `contracts/` | By hand: the order of the transcript, each weight against (5) to (8), each range and subgroup check. No forgery was tried beyond the vectors. |
| `circuit`, and the gadgets and batches of `payments` | By hand against the statement, and by the two checks below, the first on both curves. |
| `circom` | Each pass against its invariant, the slot, the parser and the sandbox. |
| `coordinator` with its dashboard, `net`, `worker`, `keys`, `ledger`, `client`, most of `guard` and `scheduler` | By hand, and by the tests below. |

Not read: the kernels' arithmetic and their `unsafe`, the prover's rounds and blame, `model.py`, placement and the
choice of stand-ins, the packer, and any library. Poseidon's constants were not derived again.

## Checks that were added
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

## Found and fixed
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
the same seeds. Nobody else has checked that change.

## Left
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
