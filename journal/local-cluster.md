# A thousand workers on one host

*2027-01-04.*

**`tutti up` runs a whole cluster as ordinary processes of the real program, up to 1,000 workers of 64 MiB, and any of them can be
killed and started again from its own command line.** So the demo, the benchmark and the fault tests all run what a fleet runs.
The price is a few measures that only a crowded host needs, such as a lower priority for proving threads and keys that are shared
by hard links.

Below, a *stand-in* is a worker that takes over some of a slice.

## Starting them

`tutti up` must start 1,000 workers, let an outside tool kill and rerun any of them, and leave nothing behind.

### Ports

Only coordinators and ledger members listen, but their ports must stay theirs while they are down: a node is restarted
from its old argv, and a member closes its ports at each rejoin.

| Option | Why not |
|---|---|
| Bind port 0, close it, pass the number on | It is in the ephemeral range, where 3,000 dialling sockets can take it first. |
| Pass the open socket to the child | Then the argv alone no longer brings a node back. |
| Fixed ports | Two clusters, or two tests, collide. |
| Ports below the ephemeral range, with lock files | Needs a folder that all users share. |
| **The same, each held by a UDP socket of that number** | |

The UDP socket is a lock that the kernel keeps: it works across users and ends with the launcher. Other programs ignore
it, which is the risk that remains.

### Children that end with it

The usual way is `prctl(PDEATHSIG)` between fork and exec, which in Rust is `unsafe`. Every child is our own program, so
it makes the call itself when an environment variable names its launcher. Being no flag, that does not follow the argv
into other hands. Nodes are stopped with SIGKILL: they must survive it anyway, and SIGTERM would make a thousand workers
try to drain to each other. Stopping 1,000 took 1.4 s.

### What failed

The first launch of 1,000 died at worker 880 with EAGAIN. We had guarded against the limit on open files; the limit that
we hit was `pid_max`, 32,768, which counts threads. A worker with `--threads 1` had 37. One constructor ran a parallel
loop outside the worker's own pool, which quietly started rayon's global pool, with a thread for each of 32 cores. A
worker now has about four threads, and a test counts them.

With that, 1,000 workers and 1,024 slices of 2^10 rows were ready in 3.3 s and 1.6 s (two runs, on a busy 32-core host).

`up` first called a cluster ready once the leader said so. On a loaded machine a test resumed three coordinators, killed
one ledger member, and the ledger stopped. After a full stop only the best two members start, and the third was still
joining: the test had killed one of two voters. We left the test alone. `up` now also waits until all three members work
and every coordinator answers, so `cluster.json` means that any one fault is survivable.

### Memory

A worker's own default budget suits a machine to itself. Under `up` each gets an even share of half of the machine, within
what the prover says that it needs and can use. The total is capped at 64,000 MiB, so that a thousand workers have a budget
of 64 MiB each on a large machine too.

### Faults in the benchmark

`tutti bench --fault` picks its victim by the kernel's word on which workers are computing, not by the scheduler's: the
thing under test should not choose where it is hit. Calm and faulty batches alternate, because the host's own noise moved
the calm wait between 0.75 and 1.30 s within one run, which is more than the effect being measured.

## Running them

*2027-01-04.* These runs were made with [the first scheduler](baseline.md#old-versions), which gave each worker one slice and rationed its help to slow ones.

The aim: 1,000 workers with 512 or 1,024 slices of 2^16 rows, in 64 MiB a worker, at no more than 1.5 times the CPU that
a slice takes with one worker to a core, with under 5% duplicate work and 100 ms a proof of the coordinator's own work.

Each figure is one run of `bench/crowd.sh`, or of the `tutti bench` that it wraps. The **Xeon** has 32 virtual cores with
IFMA, and other jobs kept its load at 100 to 600, so its waits mean little and are left out. The **Zen 3** has 32 virtual
cores, no IFMA, and ran nothing else. Memory is each worker's peak, with shared pages counted once.

### Figures

| Xeon, 1,000 workers | Coordinators | Batch | Ready, s | CPU a slice, ms | MiB, mean and most | Duplicate | Combining, ms |
|---|---|---|---|---|---|---|---|
| *16 workers, 16 slices, to compare* | 1 | later | | 527, 547 | 123, 135 | 3.5%, 3.2% | 15 |
| payments, 512 | 1 | second | 10.7 | 622 | 44.0, 60.5 | 0.4% | 41 |
| payments, 1,024, before the last memory fix | 3 | second | 38.8 | 634 | 54.2, **65.4** | 3.3% | 78 |
| payments, 1,024 | 1 | first | 12.2 | **876** | 54.7, **64.5** | **24.7%** | 89 |
| random, 1,024, `--worker-memory 64` | 1 | first | 18.0 | **918** | 49.9, 61.6 | **17.2%** | 62 |
| random, 512 | 3 | first | 9.1 | 798 | 36.6, 59.2 | **10.6%** | 42 |

On the Zen 3 the first batch of 512 slices took 6,469 ms a slice, 40.6 MiB a worker (59.9 at most), with 5.5% duplicate
work and 115 ms of combining. With 32 workers a slice took 6,143 ms, so the crowd costs 1.05 times. With 8 workers it took
3,531 ms: virtual cores share real ones, and against that the crowd costs 1.83 times. A run with 1,024 slices passed the
230 s that we gave it, so it has no figures. No run had a second leader or a refusal.

**Missed.** A new cluster's first batch duplicates 5 to 25% of its work, which on the Xeon takes its CPU past 1.5 times.
Later batches do not. We have not found why. A guess: the leader has learned no pace yet, and help for a worker that it
wrongly thinks silent is not rationed. One worker in the worst run also passed 64 MiB, by half a MiB.

### The leader flapped

The first full run with three coordinators went through six epochs in one batch, and saving the next took 9 s. Thirty
threads were waiting for each core, and etcd must answer within half a second.

| Option | |
|---|---|
| Longer timeouts | They would slow every real failover, for the sake of a test bench. |
| A higher priority for coordinators | It takes root. |
| **A lower one for the threads that prove** (`--nice`) | One epoch, and saving took 0.2 to 0.5 s. |

A worker's network thread keeps its priority, so it still answers probes. `up` asks for this from 64 workers on.

### Keys filled the disk

Four workers hold each key: 16 GiB for 1,024 slices, each copy derived again in 55 ms. Keeping test keys only in memory
would make a stand-in start late, and behave unlike a real one. One folder for all would make each worker claim every key.
So each keeps its own folder, and `--shared-dir` holds a hard link to every key on the host. A worker links a neighbour's
file if there is one. There are no locks, since a holder may be paused: two that race both derive the key. The cluster
takes 7.5 GiB and not the ideal 4, and we have not looked at how much of the rest is races.

Deriving a key also held all its points and digits, three columns that no budget counted. It now writes as it goes.

### Within 64 MiB

At `--memory 56` one slice fits, so standing in evicts the worker's own: 16 workers duplicated 16% of their work. At 64
two fit, so that is the default for a thousand. A worker with a single slice uses the second one's room to go faster.
We expected to need the fixed columns in a file that all workers map. At 1.2 times the CPU without it, we did not build it.

Measuring real processes showed three things that the prover's own test could not:

- A worker kept its own keys loaded while it loaded a stand-in's, one more than the budget counts. The simulator allowed
  twice as many keys as runs, and now allows no more.
- The allocator kept the 1.5 MiB table of key derivation for good. Buffers of a MiB or more are now mapped.
- The leader moved slices onto workers with no room for them, which then rebuilt two in each round. It now counts that
  cost. We cannot show a gain: 8 full workers on the loaded Xeon duplicated 11.5% and 1.9% before, 13.1% and 8.1% after.

At 2^21 rows, with payments. The first two ran seven batches, with two kills, two freezes and a pause:

| Budget | Slices a worker | Peak resident, MiB |
|---|---|---|
| `--memory 2048 --slices-in-memory 1` | one, and a stand-in's that does not fit | 2,035 |
| `--memory 3200` | one, and a stand-in's | 2,997 |
| `--memory 3200`, two calm batches | four | 3,068 |

### The coordinator

Its mathematics is 41 to 89 ms a proof with IFMA, and 101 to 115 ms without. Its whole CPU is ten times that, and about
half is the kernel's: it moves tens of small messages for each slice. With 1,024 slices of 2^10 rows, on the Xeon:

| Threads for sockets, for combining | CPU a proof, ms | Combining, ms |
|---|---|---|
| 32, 32 | 1,217, 1,553 | 75, 89 |
| 2, 2 | 693, 823 | 49, 55 |
| 1, 1 | 603 | 66 |
| 1, 4 | 480 | 48 |
| **One for the workers' links alone, 4** | 706 | 52 |

The threads were mostly waking each other, to queue for one lock. We did not take the cheapest row: with one thread for
everything, a thousand handshakes would stand in front of the leader's heartbeat. The whole CPU also grows with a proof's
length, through ticks and probes: 0.8 to 2.2 s at 2^16 rows, and 4.2 s for three coordinators over a 68 s proof.
With three, a quarter of it was TLS handshakes, so the watch on the ledger's members now keeps its connections.

### A backlog, and few workers

On the Zen 3, 24 workers proved 16 slices every 3.72 s one batch at a time, and every 3.56 s with six sent at once. A test
kills a whole cluster with a backlog, and checks that it comes out in order while new batches arrive.

Three workers of ten threads took 3.72 s for the same 16 slices, with default flags: as quick as 24 of one thread.

## The pages' commands are run as a test

*2027-01-05.* Pasted whole, the README's block gave three errors, because `generate` ran before `tutti up &` had made the keys.

| Option | |
|---|---|
| Every command waits for a cluster that is starting | It cannot tell a folder that `up` is about to make from a mistyped one, so it would wait on a typo, or still race. |
| A command that waits, after `up &` | The same race, in one place. And if `up` fails, it waits for nothing. |
| **`up --detach` returns once the cluster is ready** | Its exit code says whether it is. The price is one more command, `down`. |

A test now pastes each page's `sh` blocks into bash. To make them run we had to replace three more `up &`, give `queue remove` its
`--dir`, define the programs that stood for the reader's own, and shrink two benchmarks. Blocks that need root, a fleet or keys
of full size are marked, and are still unchecked. `tutti size` is given a speed there: timing a loaded machine took 136 s, and
a slow one could have been told that no fleet is enough. All the pages take 81 s on a host at a load of 80.

We thought of moving the local cluster and the benchmark to a crate of their own. They use a dozen of the command line's modules,
and three commands use them, so it would take three crates and make those modules public. We left them.
