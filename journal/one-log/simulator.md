# The simulator's worlds run the real log

## The problem

The worlds ran the old ledger over a modelled store. They could run the new `Ledger`, with its tasks and timers, or only `decide` and
`apply` behind a modelled log. The simulator's tests are among the longest in CI.

## The options

| Option | CPU for the small worlds of `chaos`, against the old ledger's | Verdict |
|---|---|---|
| The real `Ledger`, with one timer for each call | 16.9 s against 9.2 s, for 300 seeds | |
| The same, with no timer for a call that takes under 1 ms | 14.8 s against 7.2 s | No gain could be measured on a busy machine. Kept, since calls between mirrors then follow the scenario's network |
| The same, with heartbeats three times as slow in three seeds of four | 9.9 and 10.4 s against 6.2 and 6.2 s, for 200 seeds | **Chosen.** Scenarios that time a takeover keep the real periods |
| `decide` and `apply` behind a modelled log | Not built | It would be the cheapest, but would show nothing of takeovers, fresh reads or sweeps under the scheduler |

So a small world costs about 1.6 times as much as before, or 20 ms more. The worlds of `--rollups` cost 1.3 times as much, even before the last
two steps. The added time is spread thin, over tokio's timers, allocation and the heartbeats' encoding.

The referee no longer reads a store for the truth, since a copy may hold an entry that is never confirmed. Each coordinator streams its confirmed
outcomes to it. Every run ends with new coordinators that must lead, and answer for everything: first from the disks as they are, and then from the archive alone.

## What it found

Every seed has a new timing, so the port was like a run of new seeds.

- **Sound workers were suspended for agreeing with a wrong one** (`rollups` 8,310,461, with one of 200 timings). One worker of three was always wrong. A slice
  that failed counted against all its authors, even those whose only part was to confirm a sound reply. Their suspensions doubled to 64 s, and meanwhile
  nobody could confirm the wrong worker's replies. Now only the authors of unconfirmed replies spend a try, if there are any. The longest wait of a run had a median of 76 s
  before and after, so the change touches only the rare run. Dropping a suspended worker's replies to other batches also passed, with a median of 74 s, but raised the most replays
  from 6 to 7 of the 8 that are allowed. Sound workers that shared a slice with a wrong one before any cross-check are still suspended, from 2 s up.
- **One failed call of the archive failed a whole fresh check** (`rollups` 3,613). With a tenth of the calls failing, four repeats in a row got no answer.
- **A damaged pack whose reading failed once waited ten minutes for the next pass** (`disasters` 356 and 765).
- **So did one whose listing failed** (`disasters` 465). Now any failed call of a pass makes the next pass follow at once.
- **Two seeds were too few for `streaming`'s bound on CPU time.** With 448 slices on 16 workers, twelve pairs of seeds gave ratios from 0.995 to 1.065, and 0.978 to 1.040 at `7d0ced82`.
  The means, 1.026 and 1.015, differ by 1.4 standard errors, so a true rise of 1% is not ruled out. The bound stays at 1.05, over eight seeds.
