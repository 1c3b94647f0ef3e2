# What the fixes of recovery and of the archive cost in time

2027-01-09. **A replicated ledger's save takes about 6 ms longer.** The fixes add two probes of the archive to a `POST`, and a SHA-256 of the body
at each hop. They were timed together, so the share of each is not known. Each bug's page has its cost in disk and availability.

`55409c0c`, from before the fixes, and `ded78088` ran in turns, three times each, on a quiet virtual AMD EPYC of 32 cores:

    tutti bench --workers 8 --threads 3 --slices 32 --rows-log2 16 --batches 15 --coordinators 1

The same command then ran with `--coordinators 3`. The archive was a local folder. Every proof verified. Each figure is of one run's 15 batches.

| | Before | After |
|---|---|---|
| A lone coordinator: median save, ms | 28, 32, 27 | 30, 27, 27 |
| median wait, s | 3.47, 3.47, 3.49 | 3.50, 3.63, 3.63 |
| worst wait, s | 4.12, 3.71, 3.80 | 3.84, 4.11, 3.78 |
| Three coordinators: median save, ms | 77, 79, 77 | 79, 86, 83 |
| median wait, s | 3.42, 3.76, 3.62 | 3.71, 3.76, 3.50 |
| worst wait, s | 3.89, 4.22, 3.96 | 3.85, 4.15, 3.68 |
| Processor time of both, s | 3,012, 3,095, 3,017 | 3,051, 3,177, 3,007 |

The lone coordinator's median wait is 1 to 5% longer in all three turns. That is less than the spread between one program's runs with three coordinators, so three turns do not decide it.
With a remote archive, each probe costs a round trip more. Reads, restores and circom's solver were not timed.

## With the fixes of stalls and of security

`55409c0c` and `36c85e59` then ran in the same way, with `--batches 7`. **A lone coordinator's save takes about 10 ms longer,** in all three turns. The cause was not traced.
The machine grew quicker from each run to the next, by more than the programs differ, so the waits show nothing.

| | Before | After |
|---|---|---|
| A lone coordinator: median save, ms | 27, 27, 25 | 39, 37, 33 |
| median wait, s | 4.55, 4.12, 3.86 | 4.59, 3.99, 3.47 |
| worst wait, s | 4.73, 4.30, 4.14 | 4.87, 4.12, 3.79 |
| Three coordinators: median save, ms | 89, 85, 88 | 75, 91, 103 |
| median wait, s | 4.36, 4.22, 3.94 | 4.32, 3.83, 3.93 |
| worst wait, s | 4.61, 4.35, 4.07 | 4.60, 3.86, 4.20 |

## With the fixes of lost keys, of sums and of small buffers

`55409c0c` and `3c14ccdb` ran in the same way, with `--slices 16 --batches 7`. **With three coordinators the median wait is 2 to 9% longer in all three turns.** With one it is shorter in two turns and longer in one.
The processor time for a slice moved by up to 12% between runs, so three turns do not decide it. The saves' own times were not kept, and reads and restores were not timed.

| | Before | After |
|---|---|---|
| A lone coordinator: median wait, s | 2.24, 2.12, 2.02 | 2.08, 2.01, 2.25 |
| worst wait, s | 2.33, 2.29, 2.14 | 2.15, 2.09, 2.34 |
| Three coordinators: median wait, s | 2.22, 2.16, 2.20 | 2.27, 2.24, 2.39 |
| worst wait, s | 2.43, 2.34, 2.37 | 2.41, 2.35, 2.51 |
| Processor time of both, s | 1,006, 957, 935 | 956, 948, 1,029 |

## All the fixes together

`55409c0c` and `fb44937e` ran in turns, with `--slices 16 --batches 7`. **The waits show no clear cost:** the median is 5 to 6% longer in the first turn, and 2 to 3% shorter in the other two.
The processor time for a slice moved as much. A lone coordinator's save takes about 10 to 17 ms longer in two turns, and 8 ms less in the third. Reads and restores were not timed.
That commit also made two more reads of the store for a batch that waits, which [were undone](../bugs/published-proof-read-as-accepted.md).

| | Before | After |
|---|---|---|
| A lone coordinator: median save, ms | 22, 26, 38 | 32, 43, 30 |
| median wait, s | 2.41, 2.37, 2.36 | 2.53, 2.33, 2.32 |
| worst wait, s | 2.62, 2.48, 2.56 | 2.66, 2.70, 2.38 |
| Three coordinators: median save, ms | 88, 84, 93 | 84, 95, 86 |
| median wait, s | 2.44, 2.53, 2.39 | 2.58, 2.44, 2.35 |
| worst wait, s | 2.53, 2.71, 2.53 | 2.62, 2.56, 2.42 |
| Processor time of both, s | 1,092, 1,102, 1,061 | 1,125, 1,082, 1,042 |

Four of the twelve medians of saves include the warm-up batch's.

## With freed witnesses given back to the system

`55409c0c` and `592f793a` ran in the same way. That commit also reads one more record for each batch that the leader loads. **The waits show no cost:** four of the six medians are shorter by 3 to 9%, two are level, and the processor time for a slice moved as much.
A save is between 5 ms shorter and 9 ms longer. Reads and restores were not timed.

| | Before | After |
|---|---|---|
| A lone coordinator: median save, ms | 25, 27, 32 | 32, 36, 27 |
| median wait, s | 2.41, 2.28, 2.19 | 2.26, 2.29, 2.12 |
| worst wait, s | 2.45, 2.39, 2.43 | 2.44, 2.33, 2.22 |
| Three coordinators: median save, ms | 83, 89, 85 | 87, 91, 81 |
| median wait, s | 2.41, 2.36, 2.38 | 2.32, 2.36, 2.17 |
| worst wait, s | 2.54, 2.45, 2.53 | 2.41, 2.47, 2.26 |
| Processor time of both, s | 1,069, 1,024, 1,016 | 1,014, 1,034, 966 |
