# Little is left for the seal, and small groups share their formulas

*2027-01-08.* After [the packer went into lanes](packer.md), the aims were still 6 CPU-seconds for 49,152 payments, and a seal within 100 ms of the last.
**The first is missed: a pack takes 6.8 to 10.6, as the machine's other work varies. The seal came within 100 ms in five of ten runs, and has not been timed on a quiet machine.**

The machine and the commands are those of that page. Each core was shared, and scalar arithmetic ran at 0.6 of its best speed. The keys have slices of 2^19 rows,
67 payments in each, six blobs, and a cut at height 8. There are a million accounts. The batch, the state, the blobs, the openings, the undo record, the kept payments
and every slice's input have the same digests before and after.

## How we knew

We had profiled only payments that come all at once. Spread over 12 s they cost 4 s more, and the extra was in `malloc`, the formula compiler and waking threads.
**A Poseidon formula takes about 0.4 ms to compile, as long as 250 hashes take to run, and it is compiled for each level of each group of payments.**
The leader paid that for each section with no notes, and a batch that is generated over time paid it for each slice.

## Results

Three runs of each, old and new in turns, at a load of 140 to 260.

| CPU time | Before | After |
|---|---|---|
| A pack, with all payments at once | 10.0, 8.9, 9.1 s | 8.4, 8.3, 8.4 s |
| A pack over 12 s | 12.8, 10.7, 10.3 s | 9.4, 9.6, 8.8 s |
| The leader, with no notes and sections of 15, as a packer with no keys makes them | 22.5, 21.6, 20.0 s | 3.5, 3.3, 3.4 s |
| The leader, with notes, as the batch fills | 178, 177, 193 ms | 223, 197, 211 ms |
| The leader, with notes, after the last byte | 78, 79, 88 ms | 20, 16, 19 ms |
| Generating a batch over time, on AVX2 | 21.2, 20.7, 19.1 s | 14.5, 13.3, 12.4 s |
| Generating a batch at once, on AVX2 | 16.8, 16.2, 13.5 s | 15.1, 13.7, 12.6 s |

At that load both packers fell behind, which made their groups larger, and both sealed after 0.3 to 0.8 s. At a load of 100 to 140 a pack over 12 s cost 14.3 s before,
once, and 9.9 to 10.6 s after. Its seal came after 168 ms before, and after 124, 58, 87 and 111 ms after. For 23,000 payments that was 82, 110 and 92 ms.

Three later runs of each over 12 s, in turns, had a load of 175 to 220, but quicker cores.

| | CPU-seconds | The seal, ms |
|---|---|---|
| Before | 10.3, 9.0, 9.6 | 200, 156, 165 |
| After, but with no solver | 8.3, 7.6, 6.9 | 125, 139, 125 |
| After | 7.6, 6.8, 6.9 | 70, 67, 60 |

On four AVX2 threads, generating a batch over time took 21.8 s by the clock at a load near 80, and now takes 7.1 s at a load of 150, or 10 to 16 s at 200 to 260.
Reading and encoding the state add 0.5 CPU-seconds.
`tutti generate` also makes the openings, for 1.8. So four such cores make a batch every 12 s, if they have no other work.

## Each change

These are the times of each change's own functions, in one profile before and one after, of a pack over 12 s.

| Change | Before, s | After |
|---|---|---|
| Groups of up to 1,024 payments, which shrink as the batch fills, and a solver for under 256 hashes: compiling and allocating | 2.4 | 0.85 |
| A single hash keeps each factor at four weights, so a sum needs two steps of reduction and not five; the solver took some such hashes too | 1.94 | 1.53 |
| The repeated words are in an `IndexMap`, and the tables have a cheap hash function | 0.47 | 0.29 |
| Siblings are merged by time, where each child was searched for | 0.14 | under 0.05 |
| The state's words are converted in lanes as it is read (timed alone) | 0.44 | 0.32 |

Three changes move work from the seal, and save next to no CPU. We did not time them apart.
- Each blob is committed to when it is full. The last is done beside the last section.
- A pipe's payments go to a draft on another thread, which syncs each half megabyte. The seal syncs the rest, and renames the draft.
- The undo record looks only at the accounts that the payments name, and not at all accounts.

The three syncs then take 6 to 25 ms of the seal. Most of the rest is the last groups of payments.

For the leader, writing the collectors' bytes as slots come, with the fingerprints in lanes, took the seal from 91 to 21 ms. Eight fingerprints on a row, and a flag for each touched branch, took it to 17.
**That is still not a few milliseconds.** The circuit draws the challenge from the last digest by a chain of 129 hashes, which takes 4 ms, and only then can 200,000 fingerprints be taken.

## What did not pay

- **Hashing above the cut once for each group,** and not for each section. We timed its hashing alone, with a packer whose batches are wrong: 8.5, 8.8 and 8.3 s, against 9.4, 9.6 and 8.8.
  A section would then lack its own root, so a batch would suit only one cut, and a worker could no longer name a false path. Doing it only at the seal would
  add up to 65,000 hashes there. We kept the format.
- **Encoding the state in lanes** took 0.20 to 0.23 s on AVX2, where the plain loop takes 0.15 to 0.19.
- **Product scanning** for a single hash's fifth power took 130 ns, against 74.

## What is left

| Of about 10 s | Seconds | |
|---|---|---|
| Vector arithmetic | 3.6 | by count, about one IFMA instruction a cycle |
| The two chains of single hashes | 1.5 | `mulx` and `adx` need a kernel |
| Blobs | 1.2 | all but 0.1 after the seal |
| Compiling formulas, and allocating | 0.85 | needs a formula that the kernels can run again on other columns |
| JSON in and out | 0.45 | |

The first three alone exceed the aim on this machine. With no notes, the leader's 3.4 s are 1.9 in lanes and 0.9 in the digest's chain. Its splitter is given one thread.

## On a quiet machine

`bench/packer.py FOLDER 12 TUTTI --blobs --payments-per-slice 60`, with four threads on an EPYC with only AVX2, three times in turns. That is without the cut's notes.

| | CPU-seconds | The seal after the last payment, ms |
|---|---|---|
| `ea3bf4f1` | 18.2, 21.4, 18.5 | 112, 126, 102 |
| Now | 15.8, 15.6, 19.5 | 49, 49, 84 |

In the last run the host withheld processor time.
