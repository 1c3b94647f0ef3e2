# Only the leader's own check fails a batch

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**No worker's word, crash or death fails a batch. The leader builds the witness itself, in a child process, and confirms a failure
from the ledger's copy of the batch.** Otherwise one stolen credential, one bug or one bad bit could fail a valid batch. The price
is a witness on the leader for each complaint, and that an invalid batch waits while the leader cannot run checks. Workers run a
circuit's code [in the same kind of child](#a-batch-that-crashes-or-hangs-the-circuits-code), so no input can kill them.

Below, a *term* is one coordinator's time as leader.

## The problem

A batch used to fail when two different workers refused a slice in the same words. Workers then shared one certificate and
chose their names, so one credential was enough for two workers. Under two invented names it failed 3 valid batches of 3.
`refusals_under_many_names_do_not_fail_a_valid_batch` showed the same with real workers, in 5 ms.

## Options

| | Trouble |
|---|---|
| A certificate for each worker, and still two refusals | two machines with the same bug, or two stolen keys, still fail a valid batch |
| The leader builds the witness in its own process | a circuit that aborts or loops on the input takes each coordinator down in turn |
| **The leader builds it in a child process** | chosen; the witness of 2^21 rows of payments takes 0.44 s, after the circuit is opened |

A worker *refuses* a slice when it finds its input invalid. One refusal now orders the check, and meanwhile another worker tries
the slice, so a false refusal delays nothing. The rule about two workers is gone, and with it the special case for a cluster of
one.

## Keeping the machine's faults out of the verdict

A crash in the child is evidence against the batch, so every other cause of one has to be ruled out.

| Cause | Ruled out by |
|---|---|
| the program's file was replaced | starting `/proc/self/exe` |
| the key store or the settings file is gone | sending the child the circuit's recipe; it reads only a circuit's own files, and a failed read is retried |
| no process, thread or memory to be had at the start | the child says when it is ready, and no death before that counts |
| killed from outside, or by the kernel for memory | only the signals that a process brings on itself count |
| the system refuses memory below the limit | reading the size from Rust's last message |
| a crowded host, or a paused machine | counting processor time |
| a limit that is set too low, or a machine that crashes everything | a control: the same check on the last proven batch |
| a spell of trouble that ends | two runs, with the control between them |

Processor time alone would let a deadlock run for ever, so time in which all of the circuit's threads are asleep counts too.
The parent measures both, and the child's memory, every 50 ms. The kernel's limits were the other option. `RLIMIT_AS`
does not suit wasmtime, which reserves gigabytes that it never touches. `RLIMIT_DATA` ends in the same failed allocation as
a machine that is short of memory. Neither sees a deadlock.

## A bad bit in the leader

*2027-01-05.* The check used the very inputs that workers had been sent. So one flipped bit in them made the workers refuse, made the check
agree, and failed a valid batch. A bit in the end of the chain did the same with no worker at all. And with a bit in its key, a
leader resigned and won again 1,017 times in 45 s beside two healthy standbys, or disputed sound replies for ever.

| Before a batch fails | Trouble |
|---|---|
| Keep a digest of the inputs in memory | misses the chain, and a split that was wrong from the start |
| Read the body from the ledger, and split it again in the leader | a bad bit in a circuit's tables gives the same wrong split twice |
| Run every check from the ledger's body | sends the whole batch for each slice that is checked, and puts the ledger in the way of valid batches |
| **Have a new process split the ledger's body, once, and compare** | chosen; a failure costs one read and one split, and a proof nothing |

The states in a batch's record came from the leader's memory too, so they are compared with the body's, or with the verified
public inputs, and corrected. A cancel reads no body, since it is the way out when no good copy is left.

The endless elections had two causes. The task that resigned ended with the term, before it had written the vacant *seat*, the
ledger's record of who leads, and a coordinator does not wait for a seat that has its own name. And nothing read the key again.
Opening only the keys anew would leave the first manifest, the options and the batches as they were. So the coordinator executes
its program again. A watch for standstill covers what nobody has foreseen. Its limits double with each restart that brings no
outcome, so that lying workers or a very slow batch cannot be kept from a proof by it.

## Limits

- A bit that flips in a batch's `rewind` or idempotency key, before it is parsed or while the ledger saves the body, is saved: there is no second copy.
- A witness that passes the check but crashes on every worker, say for want of memory there, counts as machine trouble. It waits.
- A crash in a check [needs a control](bugs/valid-batch-failed-on-a-fresh-leader.md), and [two workers to confirm it](bugs/two-faults-failed-a-valid-batch.md).
- While a coordinator cannot run checks at all, an invalid batch waits. The status says why.

## A batch that crashes or hangs the circuit's code

*2027-01-05.* Workers build witnesses in a child process, an executor, and report a crash. That costs 3 MiB for each proving
thread, and no CPU that we could measure.

Witnesses used to be built in the worker's own process. Two batches whose witness hung took 6 workers of 6 out for 596 s, since
a thread cannot be stopped, and under `tutti up` nothing started them again. With several rollups on one fleet, one's bug
would stop the others.

Earlier still, a circuit that aborted on one input killed 352 processes in 45 s, survived a restart and blocked every batch behind it.
Counting deaths and failing the batch at some number was the simple option, but a rack that restarts twice would then fail
a valid batch. So deaths only ordered the check.

`split` still runs inside the coordinator, since it is on every batch's critical path and its result is as large as the
batch. A panic in it is caught. An abort or a loop in it is not, but that happens before the batch is saved, so it lasts only
as long as the client keeps sending it. The trait asks `split` to check only a batch's form.

### The options

| | |
|---|---|
| In the worker; the leader predicts which task killed it | The first design. A crash comes microseconds after the report of the task before, which dies with the process. In the simulator 57 runs of 240 had over four deaths, and the worst eleven. |
| In the worker; the leader counts who was sent the input, and who died | The second. Up to four deaths for each slice and leader, and hangs as above. On an overloaded host it ordered 298 needless checks in 171 batches. |
| A process for each witness | Opening the payments circuit takes 40 ms, and a whole slice of 2^16 rows 450 ms. |
| The whole prover in a child, one for each set of keys | Not built. The memory budget and the keys could not be shared between circuits, and a crash would lose every run in the process. |
| **Only the circuit's code in a long-lived child** | Chosen. The witness is copied once. |

A worker has one executor for each witness that it builds at once, so a crash names exactly one run. The parent polls the
child's processor time and memory, so a pause counts for nothing. The child asks its parent for the circuit's files, so it needs
no key store. The witness is sent from its end and freed as it goes, so the two processes hold it once. The leader's checks use
the same kind of process.

### Measured

Payments, with one thread for each worker, the two programs in turn. The host had 32 cores and a load of 45 to 115, so the waits
say little. Each figure is the median of four batches, and memory is the PSS of a worker with its child.

| | In the worker | In an executor |
|---|---|---|
| 50 workers, 16 slices of 2^16 rows: CPU for a batch | 8.44, 8.16, 7.54 s | 8.14, 7.73, 7.05 s |
| the wait | 2.47, 2.04, 2.58 s | 1.82, 2.30, 2.41 s |
| memory for each worker | 55.6, 55.7, 56.1 MiB | 56.7, 56.1, 56.2 MiB |
| 2 workers, 2 slices of 2^18 rows: CPU for a batch | 2.74, 2.72, 2.63 s | 2.88, 2.73, 2.58 s |
| the wait | 1.59, 1.99, 2.65 s | 2.37, 4.41, 2.18 s |
| Starting an executor | | 32 to 44 ms of CPU; 2 ms for a tiny circuit |

**Our first version took 4 MiB more for each worker**, 60.0 against 55.9, where we had guessed one or two. A third of the child was
heap that building the circuit had left free, and the worker had such heap too. Giving both back left the 1% above.

Two looping batches on six workers now fail in under 8 s with `--check-time 3`. The next batch takes 0.14 s, as a calm one does.

### When to hold the batch back

Each try of a hanging input costs a worker the time limit, so the leader stops handing the batch out while it checks. Doing so at
the first report would let one faulty worker make every batch wait for a check, so it does at the second. For the same cost,
balancing gives an unbuilt slice to at most three workers.

A hold that only a passed check could end would stop a valid, slow batch whenever the leader cannot check. So the suspect slice is
tried alone every 30 s or more, for 16 times as long each time, and a worker that builds it ends the hold too.

### Limits

- The code grew by about 480 lines. The guessing from deaths was shorter than an executor that serves both daemons.
- A worker whose executor always crashes is not convicted, and is named in the status only while no other builds the slice. It costs each batch a check.
- A bit that flips in a body before it is first hashed is saved as the client's own, unless the client [sends a digest](bugs/bad-bit-before-the-hash-was-saved.md).
- What an executor keeps between witnesses is reserved in its worker's memory budget, as measured after each. At first the slack
  covered that, but each set of keys has executors of its own, so many queues would have outgrown it. What the circuit's code
  takes while it builds a witness is held only by its limit, and the peak that a worker reports leaves executors out.
- `Circuit::layout` still runs in the daemons. It sees no client's bytes. `Circuit::split`
  has [moved into executors](bugs/a-circuits-code-could-kill-every-node.md).

## A public input that the circuit leaves free

The fault harness flipped a bit of a blob's point in the leader's memory, and the leader published a proof for the wrong point. The last
check verified the receipt against public inputs from memory. That was enough only while the witness fixed every one of them.

Reading the body back and splitting it in a new process, as for a failure, would add that time to every wait. A checksum taken at the split
would miss a flip in a splitter that has been open for minutes. So the leader splits each body a second time while it is being proven, then
compares the body with its digest, and keeps only a hash of those public inputs. A receipt with others makes it step aside.
