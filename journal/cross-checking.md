# A batch that is set back twice has each reply confirmed

*2027-01-08.*

**Once wrong replies have set a batch back twice, a reply counts only when two workers have sent the same bytes.** A third wrong worker then spoils no challenge.
The price is twice the work for the rest of that batch. A calm batch pays nothing.

## The problem

Each wrong commitment makes every slice reply again, and a slice's 4 KiB have room for three tries. [Workers that went wrong in turn](bugs/replays-pass-the-byte-budget.md)
took sound ones past that. Cross-checking from the first setback would double the replay's work in the commonest case, one wrong worker, so we did not build that.

## What it gains

In the simulator, 32 workers have one slice each, and ten of them go wrong, 0.4 s apart. Bytes and replays are the most of 20 seeds, or of ten in the first row. Waits are means.

| | Bytes for a slice | Replays | Wait, s |
|---|---|---|---|
| No cross-checking | 7,157 | | |
| Ask a second holder, but take one worker's word at once if no undoubted holder is free | 4,440 | 10 | 4.3 |
| **Ask any other holder, have the key copied if there is none, and wait up to 30 s for that** | 2,226 | 4 | 3.5 |

Part of the fall in bytes for a slice comes of each worker serving more slices: the busiest worker still sends 6,219 in all.
In 200 timings of `8310461 --rollups`, with one copy of each key, the second design had a ninth replay in 40. The last has at most six replays.

## What went wrong

- Cross-checking could begin while the batch still took sums. Two workers' sums cover different slices, so sound workers were quarantined.
- With two workers that disagreed, each reply went to whoever had sent first. Both were then authors of every failed try, and were never told apart.
- The simulator had excused one replay in a batch with sums. Without that excuse, a batch with a broken copy was replayed though nobody had lied.
  The combiner now checks all slices together, which needs only sums, and so needs no replay to see that the batch is at fault.

## What is left

A reply still goes unconfirmed if no second worker can be had, and two workers can be wrong alike. Probes during a long upload or stall also use room that a replay needs.
