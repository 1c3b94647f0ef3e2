# Zones, and how many copies of a key

*2027-01-08.*

**A key's copies are divided among the zones by their cores, and every large zone holds every key. Six copies are enough where workers have many slices. A zone is left out while its
round trips cost more than its cores save.**

The figures are from `tutti-simulator fleet`: 128 workers of eight cores in three zones, and 1,364 slices that take about 6,900 s of one core. Each is the mean of the seeds, and after a slash the worst.
A *whole* batch is uploaded at once. A *filled* one is sent over 12 s, and its wait counts from the seal. No real fleet has run this.

## The problem

[On 64 machines](../bench/results/64-hosts/0ae5b47.txt), the loss of the leader's zone raised the wait from 10.7 s to 29.7. The placement knew hosts and no zones, so it was luck whether a key
survived in enough places. And the new leader had a third of all keys copied again.

## Where the copies go

| Option | |
|---|---|
| Treat a zone as a host | Only a key's first three copies would be spread, and two copies could share a real host. |
| Every key in every zone, whatever its size | One small machine in a zone of its own would fetch the whole store. |
| Strictly by cores | A zone of a tenth of the fleet would lack four keys in ten. |
| **By cores, and every key in each zone that needs at most twice the usual disk for that** | Chosen. Only this was built. |

## How many copies

Mean waits in seconds, of 4 seeds. *Stragglers* are one worker in sixteen at a fifth of its speed. The last column is the batch after a zone's loss. Differences under 2% are noise.

| Copies | Calm: whole, filled | Stragglers | Two zones of three |
|---|---|---|---|
| 2 | 9.32, 6.15 | 11.33, 10.32 | 12.59, 8.67 |
| 3 | 8.90, 5.89 | 9.97, 8.79 | 12.75, 8.44 |
| 4 | 8.65, 5.82 | 9.40, 7.03 | 12.27, 8.38 |
| 5 | 8.69, 5.61 | 9.22, 6.78 | 12.14, 7.86 |
| **6** | 8.45, 5.61 | 8.99, 6.53 | 11.85, 7.93 |
| 8 | 8.45, 5.59 | 8.95, 6.42 | 11.98, 7.88 |
| 12 | 8.44, 5.44 | 8.95, 6.19 | 11.88, 7.54 |

On 48 machines of one core, with seven slices each (`--workers 48 --slices 334 --size fine`, 6 seeds):

| Copies | Calm: whole, filled | Stragglers | Two zones of three |
|---|---|---|---|
| 4 | 10.17, 6.45 | 10.71, 6.89 | 15.07, 9.46 |
| 6 | 10.14, 6.36 | 10.70, 6.74 | 15.11, 9.16 |
| **8** | 10.02, 6.26 | 10.54, 6.69 | 14.57, 8.94 |
| 12 | 9.96, 6.14 | 10.50, 6.53 | 14.37, 8.80 |

We had hoped for three, one in each zone. But after a zone's loss that leaves a slice one other place to go. Six save a quarter of the disk at no cost that we could measure. With seven slices a
worker, eight were 1 to 4% better in every column, [as they were before](balancing.md#eight-copies-of-each-key). So the line is at eight slices a worker. Nothing between 7 and 10.7 was measured.

## The loss of a zone

The zone loses power at eight moments of a batch. *Excess* is the wait less what the remaining cores need: half as long again for the rest of a calm batch, with nothing allowed for building lost state again.
If the leader goes too, so do the replies that the zone had sent. The need then includes all the zone's work on the batch.

| | Wait before, s | Wait now | Excess now | Keys fetched before | now |
|---|---|---|---|---|---|
| whole | 11.4 / 12.5 | 11.1 / 12.9 | 0.6 / 1.7 | 2 | 0 |
| whole, with the leader | 13.4 / 15.5 | 12.8 / 13.8 | 0.3 / 1.3 | 3,564 | 24 |
| filled | 8.7 / 10.5 | 8.2 / 10.1 | 1.4 / 1.9 | 2 | 0 |
| filled, with the leader | 11.1 / 13.7 | 10.5 / 11.8 | 0.9 / 1.7 | 3,564 | 24 |

If the lost replies are not counted as needed, the excess with the leader was 3.4 / 5.5 s for filled batches, with eight copies. Sending each reply on to a standby would save most of that. It was not built.
The 24 keys only even out the disks of zones of 43 and 42.

### On real processes

`tutti bench --circuit random --slices 128 --rows-log2 13 --workers 24 --threads 1 --coordinators 3 --fault …`, on a quiet EPYC of 32 hardware threads. Each figure is a run's median wait in seconds, of about two batches.
Workers that share a host speed up when others stop, so this understates what lost workers cost.

| Calm | One leaves | One vanishes | Another zone is lost | The leader's is slow | The leader's is lost |
|---|---|---|---|---|---|
| 3.0, 2.6, 3.2 | 3.0, 3.0, 3.2 | 2.6, 2.6, 2.8 | 2.8, 3.0, 3.2 | 3.3, 3.4, 3.8 | 5.2, 4.7, 4.5 |

### Sixteen rollups

[The slowest batches of sixteen rollups](slowest-batches.md) has their waits when the leader's zone slows down and is lost.

### A new leader and an absent zone

| Option | |
|---|---|
| Copy nothing for two minutes while workers are missing | A new fleet, or one that is scaled down, would wait for copies that it needs. |
| Save the fleet in the ledger, or on the workers | A write for each worker that comes or goes. |
| **Presume that the missing workers are like those that have come** | Chosen. If those are transient, or have empty disks, nothing is presumed. |

The presumed copies are fixed when the leader first hands out keys, and then only fall. So they hide no later loss. A key with fewer than two live copies is copied whatever is presumed.

## A slow zone

Filled batches on 24 workers, as means of the second to fourth batch after the fault, of 4 seeds. A calm wait is 5.2 s, and with the zone dead 7.1 to 7.2.

| The path to the zone | Before, s | Left out by the shorter of the last two answers | By the second longest of eight |
|---|---|---|---|
| 50 ms each way | 5.4 | 5.5 | 5.5 |
| 250 ms | 7.0 | 7.0 | 7.0 |
| 600 ms | 9.1 | **7.4** | 7.5 |
| 2 s | 7.5 | 7.4 | 7.4 |
| 20% of packets lost | 7.7 | 7.6 | 7.7 |
| 0.75 Mbit/s | | | 7.5 |

We expected far worse before the change. But a very slow zone already times out, and counts as dead. The harm came from a zone that answers just within the probes' timeout, which grows to fit that zone.
Giving such a zone fewer slices would not help, since each of the five rounds still waits for a round trip. So the zone is used in full or not at all. The first batch still took 8.8 s.

That rule never saw a zone whose workers were always busy, since nothing probed them. [Samples](slowest-batches.md) now do.

### A lossy or narrow path

Such a path answers most probes at once, but a round has many messages and waits for the slowest. Neither rule above saw that: [the second one](attempts/eight-answers.patch) still asked for the median worker.
Now a worker counts with the longest of eight answers, if two were slow, and a zone with the worst third of its workers. Means of 4 seeds before, and of 8 now:

| Rule | Dead | 20% lost | 0.8 Mbit/s | 600 ms each way |
|---|---|---|---|---|
| The shorter of two, of the median worker | 6.55 | 7.57 | 8.11 | 6.72 |
| The longest of eight, of the median worker (4 seeds) | 6.55 | 7.17 | 7.00 | 6.72 |
| **The longest of eight, of the worst third** | 6.53 | **6.71** | **6.73** | 6.68 |
| The same, with one slow answer enough | 6.53 | 6.68 | 6.75 | 6.68 |
| The same as chosen, with round trips in the forecasts | 6.53 | 7.09 | 6.78 | 6.70 |

The price is that a zone which has recovered stays out for up to seven more probes. An answer that took over 10 s clears the worker's record, so a healed partition does not pay that price.

## What the random draw found

In `chaos --zones`, seed 259 passed a backlog's limit. The simulated daemon withdrew a batch that it was saving, because the client had hung up while the seal was held. The real daemon waits for the save, and now the model does too.
