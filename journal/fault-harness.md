# Real clusters are judged from outside

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**A harness breaks real processes, disks and networks under load, records all that clients send and get back, and then checks the
record against each promise. The harness was written without reading the code.** That covers what [the simulator](simulator.md) cannot. The price
is few faults an hour, none of which can be replayed exactly, and a harness that has itself been wrong five times.

Below, the *combiner* is the leader's part of the prover, which adds up the replies, and P1 to P8 are [the
promises](../ARCHITECTURE.md#the-promises).

## The problem

The simulator runs the scheduler and the ledger's logic, but no sockets, etcd, disks or HTTP, and its authors wrote the
code that it tests. So a separate effort, with no sight of the code, listed the promises from the documents, and wrote
[harness/](../harness/README.md) to check them from outside. The code was read only afterwards, to write the mutants.

## Choices

- **Record, then judge.** The clients decide nothing, so they can run on a bare machine, and an old record can be judged
  by a new check. That is how the tightened check of blame, [below](#what-earlier-runs-found), was confirmed.
- **High-water marks, not a search for a linearization.** Ids, outcomes and epochs only rise. So an answer is stale
  exactly if it shows less than one that ended before it began, which takes one sort.
- **Refusals are checked by counting.** Each valid batch has public inputs of its own. An id that nobody was told of
  must match an upload of those bytes that got no answer.
- **Partitions on loopback.** `tutti up` puts all nodes on one address, and a port names only who was dialled. Each node
  is restarted in a Unix group of its own, and nftables marks a connection with its dialler's group. A cut that drops no
  packet fails the run.
- **A steady pace, not clients that wait for each other.** Those would put queueing into the calm median, and flatter
  every ratio to it.
- **Each queue is judged as if it were the only one.** Its clients write to the same record under its name, and the checker makes
  every check on each queue's part. So no promise had to be restated for queues, and a leak between them shows as an id, an outcome
  or a key that nothing in that part explains. The queues use the same idempotency keys on purpose.
- **A body that is sent again differs in one bit of a payment.** Stale work would then publish an invalid batch or fail a valid one,
  and the checks that were there already see both.

## A full check, before there were queues

*2027-01-05, at `f09d652`.* Each of these runs was made once, apart from the work on the system and the harness. **Neither has a
violation**, and the frozen verifier accepts every proof. [Their records](../harness/records) can be judged again. Waits are
median / p99 / worst in seconds, with refusals and retries, and then the number of batches. Under 100 batches the p99 is just the
worst.

| | One host | 36 machines |
|---|---|---|
| Seed | 582899, which had failed (below) | 570080, new |
| Cluster | 16 workers and 3 coordinators on 32 cores, median load 15 | Zen 5 guests: 32 one-core workers, 3 coordinators with a ledger member each, and the clients |
| A batch, in slices of 2^15 rows, every 2 s | 64 payments | 160 payments |
| Ids; proofs verified | 1,084; 767 | 605; 430 |
| Failed: cancelled, invalid or poisoned, off the chain | 45, 96, 176 | 29, 39, 107 |
| Faults; epochs of leadership | 166 of 87 kinds; 81 | 49; 26 |
| Calm | 1.44 / 4.26 / 4.26 (40) | 1.47 / 3.09 / 3.09 (17) |
| Worker faults | 1.42 / 14.3 / 19.2 (110) | |
| All faults | 4.50 / 29.3 / 34.4 (429) | |
| Kills, pauses, hangs and lies | | 1.80 / 7.57 / 7.57 (72) |
| Drains | | 20.6 / **74.4** / 74.4 (89) |
| Power loss | | 9.76 / 31.2 / 31.2 (102) |
| Partitions, lost packets and slow disks | | 4.75 / 24.4 / 24.9 (138) |

- **On one host** the keys were switched 7 times, and liars were seen in quarantine 13 times of 13. None of the 24 poisoned
  batches killed more than the 4 workers that it then might. A worker wrote at most 1,401 bytes for a slice.
- **On 36 machines** there were 11 power losses, 9 partitions, 11 drains of 8 to 32 workers, 7 lies, 4 kills, 3 hangs, 2 pauses,
  lost packets and slow disks ([the list](../harness/records/36-machines-faults.tsv)). Five power losses struck all three coordinators,
  two of them every worker too. Three times a coordinator came back with an old or empty disk. After each fault was mended, a
  batch was proven within 8 s. Only liars were quarantined, and no node panicked or exited unasked.
- **Waits under drains are long.** A proof came at least every 10 s, but the backlog was often full, and clients were refused 439
  times. The same drains on `4bb31f8` gave 6.99 / 25.6 / 28.1. There a calm batch took 1.0 s of the 2 between batches, and here
  1.5, so half as much time was left to catch up in. That may be the whole difference, but the two commits were not run on the
  same machines. Of 257 workers told to drain, 70 were still at it after the 8 to 19 s that they were given, and were killed. All
  70 were among 31 or 32 that drained at once.

### What failed just before
Neither failure lost a batch, or gave a wrong answer.

1. **On `4bb31f8`, the run on one host had 27 violations of "nodes"**, all of one cause. It had 1,157 ids and 177 faults. A flipped bit
   turned the name in a worker's `keys-in-use` file from `first` to `firsp`. The worker was restarted while no coordinator led, and
   exited again and again until one did. Since `a7e519f` it waits for a leader. Both runs above met this case: the one host by
   chance, and the 36 machines on purpose, with eight such workers that came back 9 s before the coordinators. All waited, and then joined.
2. **On `a7e519f`, such a worker never joined if the key store answered 403 for a missing file**, as many buckets do. It took that for an
   outage. This was found by hand, since the harness's store is a folder. Since `f09d652` the worker asks the leader meanwhile. Tried again by
   hand, it joined within 3 s.

A run on 36 machines on `4bb31f8` (seed 304197, 848 ids, 45 faults) had no violation. One on one host on `a7e519f` was cut off
after 11 minutes, and was never judged.

The embedded ledger last met power loss on `533a0ed`, with two workers and BLS12-381: 788 ids, 10 power losses, and no violation.
That record is kept too.

## What earlier runs found

None lost a batch, or gave a wrong or stale answer. This file's history has their figures.

| Found | Fixed |
|---|---|
| A leader that was cut off from all workers, but not from the ledger, stayed the leader. The first run missed it, because its cuts healed within 8 s. Such cuts now last until a batch is proven through them. | `5195485`; for some of the workers, `4ba6897` and `fe0eee9` ([failover.md](etcd-ledger/failover.md#a-leader-that-has-lost-its-workers)) |
| A liar that had been restarted honest was quarantined for a reply of the old process. No check saw it, but a gap in the log did, and the check of blame was tightened. | `8ca44ac` |
| `Retry-After` said 7 s when a place was free in 0.5 s. It was the last proof's time, and that proof had stalled. | `ceb5da2` |
| Hung workers that repeated an old report were never named after a change of leader, and held a batch until they were killed. | `d50aba7` |
| A worker passed its `--memory`, twice: the allocator kept old witnesses, and making test keys was not counted. | `aa25f2d`, and [slack](slice-memory.md#slack) |
| A flood of idle connections took a coordinator to 748 MiB. glibc kept an arena for each thread, and each stranger had a task. | `873b79d` |
| A poisoned batch that waited behind another killed 8 workers, where 4 were allowed. | [checks.md](checks.md#a-batch-that-crashes-or-hangs-the-circuits-code) |
| A failure named a later payment than the one at fault, because the first slice to be refused gave the reason. | A batch now fails only once each earlier slice has had a reply. |
| The timeline hid some moves of work, so P5 seemed broken. | `43836b1` |

Five times the harness was wrong, and its check was replaced:
- Noise of up to 4 KiB had to get 400, but the small circuit takes at most 3,814 bytes, and rightly said 413. Noise is now shorter than a valid batch.
- It waited for "ready" after starting workers that hang, and could miss the 4 s for which that held. It now also accepts that
  exactly those are named.
- It demanded a proof while every worker lied, but only a proof that verifies convicts a worker. Now all lie for 15 s, and a
  quarter go on (`3d407e4`).
- Its clients repeated a key with another value of `rewind`, and demanded the first id. That now gets 422, and they check both cases.
- It allowed no 429 during planned operations, yet one of its clients sends four batches at once, against a backlog of three. A 429 is now
  allowed only if the whole backlog came within the time between two batches, so a stall still cannot excuse one.

## Aims that the full check missed

- **The p99 wait under worker faults should be twice the calm median.** In the run above it is 9.9 times. The longest waits are behind
  a poisoned batch. Without the 30 that met one it is 2.6 times, and the calm p99 is itself 3.0 times.
- **When nearly all workers are in doubt, the least doubted one gets every slice that it holds**, because doubts rank before load in
  `balancing/mod.rs`. On `a4c7fb7` an attempt then took 25 s in place of 1.5, even after all were honest again.
- **The leader checked many valid slices**, since a slice that moved twice before anyone had begun it started a check. On `533a0ed` that was
  1,022 checks for 1,046 ids, under constant faults. They cost the coordinator's processor time. That rule went when workers began to
  [survive and report a crash](checks.md#a-batch-that-crashes-or-hangs-the-circuits-code).

## Can it fail?

`cargo xtask mutants` removes one defence at a time. On `7b56aec`:

| Removed | Result |
|---|---|
| All fencing: the epoch, the next id, and the beat's news of a successor | Caught within 10 s: one id for two batches, and a proof of the wrong one (P1, P2) |
| Only the epoch check on writes | Caught in 3 runs of 4, since it is a race; in both since deposing waits for an idle cluster. A deposed leader saved a batch whose body its successor had swept away (P1) |
| Both verifications | Caught: the frozen verifier rejects published proofs (P2) |
| Only the combiner's | Caught: the coordinator withholds the proofs, but no liar is found, and nothing is proven |
| Only the coordinator's | **Survives**, as it must: the combiner lets no bad proof reach it. The two rows above show its worth |
| The guard | Caught within 10 s: an acknowledged batch vanishes, and its id is given out again (P1, P2, P3) |

The mutants found two weak faults, both of which had looked thorough:
- **Pausing or cutting off a leader at a random moment does not test fencing.** With none at all, only progress broke:
  an old leader has no workers, so it refuses batches. It must be frozen within the few milliseconds of a save.
- **One lying worker seldom tests verification.** A flipped point is off the curve, and is refused on arrival. A stale
  one needs the liar to serve two batches, and a restarted worker is usually a spare. With no verification at all, one
  run published two bad proofs and the next none. Now one fault makes every worker repeat an old commitment.

## The time that the tests take

*2027-01-05.* A full run took 26 minutes on 32 cores, and the aim is 20. Most cores were idle for most of it.

| Step | Took, s | Now |
|---|---|---|
| building the kernels again, with debug assertions | 234 | beside the main build, in a folder of its own |
| the tests of crates that only compute, one program at a time, and those kernels' | 480 | side by side, for as long as the slowest crate takes |
| building the made-up next release | 147 | beside those tests |
| the tests that start daemons, this harness and the upgrade | 450 | as before, with the machine to themselves |

Running everything at once would be quicker still. But daemons have real timeouts, and workers prove at the lowest priority, so a busy neighbour
is a fault that the test did not ask for. `cargo-nextest` would do the scheduling for us, but takes minutes to build on a fresh machine.

We ran the end-to-end tests on two cores, and held to AVX2 on six, all shared with compilers. They took 14 minutes on the two, and the short run of this harness four.
One test failed, and had been wrong everywhere. It restarted a worker with a flag that named a task which no longer exists, so that worker never came up. It had
passed because it asked whether the cluster was ready before the leader had noticed the old process's death. The tests' `ready` now waits for every restarted worker.

Two tests compared amounts of work that depend on the machine's speed, after a cancel and behind a spoilt batch. They moved to the simulator, which runs the same decisions.
The others of their kinds stay: they test the daemons around the scheduler, and take seconds.

## Not shown

[The harness's page](../harness/README.md) lists the promises that it does not check. Of those that it does, P5 rests on the cluster's own
timeline and count of MSMs; the kernel's CPU time is only reported. With several slices on each worker, routine moves give that check a wide
allowance. Batches here are at most a few hundred KB, so the bounds on memory and disk say nothing
of 26 MB ones. Killed processes keep their unsynced writes, so only the runs on separate machines test power loss.
