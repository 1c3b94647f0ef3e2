# A thousand processes from one command

`tutti up` must start 1,000 workers, let an outside tool kill and rerun any of them, and leave nothing behind.

## Ports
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

## Children that end with it
The usual way is `prctl(PDEATHSIG)` between fork and exec, which in Rust is `unsafe`. Every child is our own program, so
it makes the call itself when an environment variable names its launcher. Being no flag, that does not follow the argv
into other hands. Nodes are stopped with SIGKILL: they must survive it anyway, and SIGTERM would make a thousand workers
try to drain to each other. Stopping 1,000 took 1.4 s.

## What failed
The first launch of 1,000 died at worker 880 with EAGAIN. We had guarded against the limit on open files; the limit that
we hit was `pid_max`, 32,768, which counts threads. A worker with `--threads 1` had 37. One constructor ran a parallel
loop outside the worker's own pool, which quietly started rayon's global pool, with a thread for each of 32 cores. A
worker now has about four threads, and a test counts them.

With that, 1,000 workers and 1,024 slices of 2^10 rows were ready in 3.3 s and 1.6 s (two runs, on a busy 32-core host).

`up` first called a cluster ready once the leader said so. On a loaded machine a test resumed three coordinators, killed
one ledger member, and the ledger stopped. After a full stop only the best two members start, and the third was still
joining: the test had killed one of two voters. We left the test alone. `up` now also waits until all three members work
and every coordinator answers, so `cluster.json` means that any one fault is survivable.

## Memory
A worker's own default budget suits a machine to itself. Under `up` each gets an even share of half of the machine, within
what the prover says that it needs and can use. The total is capped at 64,000 MiB, so that a thousand workers have a budget
of 64 MiB each on a large machine too.

## Faults in the benchmark
`tutti bench --fault` picks its victim by the kernel's word on which workers are computing, not by the scheduler's: the
thing under test should not choose where it is hit. Calm and faulty batches alternate, because the host's own noise moved
the calm wait between 0.75 and 1.30 s within one run, which is more than the effect being measured.
