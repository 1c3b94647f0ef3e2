# Workers that answer but never deliver

> **History.** This page describes the first scheduler, whose tasks were called *pieces*, and which had a *ration*: a cap on the
> work that it would repeat for slow workers. The limit is now on one task, a hung worker no longer counts as alive, and there
> is no trial piece and no ration. [docs/scheduling.md](../docs/scheduling.md) has the present design, and [balancing.md](balancing.md) the reasons.

A probe is answered by the network's thread, so a worker whose compute thread hangs counted as merely slow. Help for slow
workers is rationed, and the ration ran out: with 6 of 20 hung, nothing was proven and the status named nobody. A worker
that kept reporting progress did the same. Both tests in `end_to_end/hangs.rs` waited in vain for their first proofs.

## Options
| | Trouble |
|---|---|
| Have the compute thread answer the probes | catches a hang, but not false progress |
| Lift the ration | on a crowded host everybody looks slow, and the help adds to the crowd ([stragglers](stragglers.md)) |
| A deadline for each piece, then quarantine | a false alarm takes a sound worker out and can stop admission; a true one costs a batch again at each release |
| **A limit on the time since a worker last delivered, and a trial piece to come back by** | chosen |

Only a delivered piece resets a worker's clock. The clock belongs to the worker and not to the piece, since a piece is
cancelled when a stand-in delivers it, and a hung worker would then start each round with a clean record.

The limit is four times what a typical worker needs for a witness and then for that piece from nothing, and at least 1 s.
While fewer than half of the slices are done it is four times longer. Past it, the worker's pieces and slices go to others
with no ration. In each batch it still races for one piece of round 1 that nobody waits for, and is trusted again once it
delivers. It still counts towards admitting batches: 6 of 20 would otherwise stop admission, and only a batch can clear it.

A thread cannot be stopped from outside, so a worker that has been on one piece for `--hang-limit` (600 s) exits, and its
supervisor starts it again.

## Measured
`tutti bench --circuit random --slices 16 --rows-log2 16 --workers 20 --threads 1 --batches 9 --fault calm,calm,calm,calm,hang,hang,hang,hang,hang`,
on 32 cores with a load of about 38 from other work. Six workers are hung. The targets were 6 and 2.5 calm waits.

| Calm median | First batch | Fifth batch |
|---|---|---|
| 1.02 s | 2.41 s, 2.4 times | 2.13 s, 2.1 times |
| 1.30 s | 2.72 s, 2.1 times | 1.98 s, 1.5 times |
| 1.50 s | 3.05 s, 2.0 times | 1.60 s, 1.1 times |

Fourteen workers are left for 16 slices, so two serve two slices each, and the wait does not return to the calm one.

## What went wrong
The trial piece was at first one that the leader already had. The simulator's check of P5 caught that (seeds 8 and 83).

## Limits
A spare that is hung is not known to be until it is asked for something.
