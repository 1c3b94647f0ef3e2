# Setup picks the size of a slice

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**`tutti setup` takes the size of slice with the shortest forecast wait for the operator's fleet, among those that keep a
machine's traffic within bounds.** The size is fixed for good by the keys, and nobody could guess it. The price is a model of the
prover, which has been from 6% short to 13% long, and [must be fitted again](#fitted-again) when the prover changes. The figures
and commands before that section are of the first model.

Below, *the real batch* is 40,000 payments in 2^30 rows, and the *balanced time* is the wait if no core were ever idle.

## The problem

With one slice of 2^21 rows for each of 512 machines, the real batch waited 1.85 times as long as perfect balance would.
With seven of 2^18 it waited 1.35 times, under the same code. So the size of a slice matters, it is fixed for good by the
keys, and the operator had to guess it. The default, 2^16, would have cut 40,000 payments into 20,000 slices.

Smaller slices balance better and need less memory. Three things push the other way:

- **Bytes.** A worker sends about 1,700 bytes for each slice on BN254, and 2,350 on BLS12-381. The busiest worker serves up to 1.5
  times an even share, counting the slices that it serves in part. So 32 KiB, the most that we want a machine to send for a proof,
  allow a share of about 12.5 slices, or 8.5.
- **Padding.** A payment must lie within one slice. Payments fill 70% of 2^15 or 2^16 rows, 88% of 2^17, and 96% of 2^18.
- **The leader** spends 43 µs combining each slice, while every worker waits.

## The options

Only the last was built. The figures are worked out.

| Rule | Where it goes wrong |
|---|---|
| Always 2^18 rows | 40,000 payments on 128 machines send 73 KB each, and the bytes grow with the circuit |
| Seven slices for each core | a machine with 8 cores sends 143 KB |
| The smallest slices within the byte budget | on 640 machines it takes 2^17, and pays 10% in padding to save 6% at the rounds' ends |
| **The shortest forecast wait within the byte budget** | |

The forecast is the balanced time, plus one slice's time on one machine, plus the combining. For one slice a machine that
gives twice the balanced time, where we measured 1.85. For seven it gives 1.15, which is an aim for a large fleet: twelve
workers on one host do better. The choice always assumes the same processor, so that machines which each make a part of
one set of keys agree on it.

| Job | Fleet | Slices | For each machine | Sent, at most |
|---|---|---|---|---|
| 40,000 payments | 512 | 3,637 of 2^18 | 7.1 | 18.3 KiB |
| 5,000 payments | 64 | 455 of 2^18 | 7.1 | 18.3 KiB |
| 40,000 payments | 144 | 1,819 of 2^19 | 12.6 | 31.5 KiB |
| 40,000 payments | 128 | 889 of 2^20 | 6.9 | 18.3 KiB |
| 40,000 payments | 64, of 8 cores | 440 of 2^21 | 6.9 | 18.3 KiB |

On 128 machines 2^19 would be the better shape but for its 36.5 KiB. In 3,200 MiB, seven slices of 2^20 leave less room for
caches than fourteen of 2^19 do. On real machines 2^19 took 57 s and 2^20 took 65 s, and the busiest machine sent up to 33 KiB
and 16 KiB: [fleet-runs.md](fleet-runs.md#with-work-stealing).

**Memory seldom decides the shape.** A machine's share has the same rows however it is cut. So a share that does not fit, with a
quarter more for the slices of lost machines, gets a warning and not another shape. Memory overrules the bytes only when
a worker could not hold even two slices.

**Keys serve other fleets.** Those for 512 machines fit in the memory of 128, and give each of 1,024 three slices or more.
That does not hold for keys picked for 128: a quarter of those machines has too little memory for the circuit in any shape.
And a fleet a quarter the size sends four times the bytes from each machine.

## Measured

**At the socket**, with four workers and `random-plain`, 2^15 and 2^23 rows both get 32 slices. The busiest worker sent 19,473
and 15,595 bytes, its handshake included. The forecast is 20,400.

**On a quiet Zen 3 guest** of 32 cores, with the `avx2` kernels and payments in slices of 2^16 rows, three runs. The scheduler then
moved tasks as soon as forecasts differed.

| | Forecast | Wait, s | Wait ÷ balanced |
|---|---|---|---|
| 12 workers, 96 slices, calm | 13.0 | 14.3 to 15.2 | 1.05 to 1.07 |
| the same, another four at half speed in each of 15 batches | | 17.3 to 19.2 | 1.02 to 1.05 |
| 8 workers of one thread, 64 slices | 13.0 | 12.8 to 14.9 | 1.02 to 1.07 |
| one worker of 8 threads, the same slices | 11.7 | 12.8 to 14.2 | 1.01 to 1.02 |

Run by run, the one large worker had 96%, 102% and 101% of the speed of the eight small ones. It sent 110 KB, since those 64
slices were not the shape picked for it. The balanced time counts duplicate work, which was under 2%.

**On a shared Emerald Rapids host** of 32 cores, with `ifma`, once workers stole work only when idle. Three runs of each.

| | Load | |
|---|---|---|
| 12 workers, another four at half speed in each of 12 batches | 11 to 17 | wait ÷ balanced 1.02 to 1.07, and once 1.13 |
| one worker of 8 threads beside eight of one, 64 slices | 25 | 103%, 117% and 103% of their speed |
| 6 of 20 hung, 16 slices of 2^16 rows | 10 to 11 | the first batch 1.5, 1.6 and 1.2 times calm; the fifth 1.5, 1.6 and 1.0 |
| 6 of 20 hung, 128 slices of 2^14 rows | 10 to 15 | the first batch 1.3, 5.6 and 4.9 times calm; the fifth 1.2, 1.4 and 1.2 |

The two slow first batches each lost about 4.5 s. We did not find out why. One guess is a slice whose key only hung workers held.

**The time of a row**, in µs, from three runs of `tutti bench --size --payments 40000 --threads 1 --worker-memory 3200`. The
Emerald Rapids host had a load of 26 to 35 on 32 cores.

| | BN254 | BLS12-381 |
|---|---|---|
| `ifma`, Emerald Rapids | 7.0, 7.4, 7.2 | 19.1, 11.2, 10.9 |
| `avx512`, Emerald Rapids | 20.4, 13.1, 12.4 | 33.6, 22.6, 21.0 |
| `avx2`, Emerald Rapids | 23.1, 22.3, 17.8 | 46.4, 38.1, 30.2 |
| `avx2`, Zen 3 | 23.0, 23.4, 23.8 | 40.9, 42.6, 43.1 |
| `portable`, Zen 3 | 55.0, 59.1, 63.2 | 94.9, 99.1, 100.9 |

## What we got wrong

- We set out to count slices for each core. But the byte budget is for a machine, so one with many cores gets few large
  slices, and must share its threads within them.
- The forecast takes a row to cost the same at every size and load. With twelve workers on the Zen 3 it was 10 to 17%
  short: a row took 26 to 27 µs there, and not the 22 that was assumed.
- A worker is slowed by stopping and continuing it, which leaves its CPU time as it was. With a third of the workers at
  half speed, no scheduler could then get below 1.2 times the balanced time. So `tutti bench` measures how long they stood
  still, and takes that off the cores.

## Fitted again

*2027-01-05.* For 64 machines setup picked slices of 2^20 rows, to stay under 32 KiB, and they were 18% slower than 2^19. It
forecast 112 s, and they took 165. The model gave a row the same time whatever the memory. Since then a slice's caches have
become optional, and payments have [plain slices](payment-circuit.md#laying-the-same-rows-out-better).

- **A machine may now send 64 KiB**, in a fleet of under 128. Setup goes over 32 KiB only for a gain of 4%.
- **The model has three new terms**: plain slices, the size of a slice, and which caches fit.
- **`tutti size` replaces three commands**: `bench --size`, `setup --dry-run` and the table of `circom info`. Only the first
  measured the machine, only the second took a fleet or a ceremony, and only the last two took a circom circuit.

We fitted it to the `share` example in 3,194 MiB, on BN254 with `ifma`. The host had a load of 100 to 230 on 32 cores, so
these are CPU seconds. The sample that `tutti size` proves took 4.57 µs a row at about that time.

| A share for | Payments | Slices | Each batch | Model |
|---|---|---|---|---|
| 64 machines | 630 | **28 of 2^19** | 67.3, 68.2 | 68.3 |
| | 660 | 15 of 2^20 | 80.7, 81.8 | 80.8 |
| 128 | 330 | **15 of 2^19** | 32.5, 34.0 | 35.5 |
| | 360 | 8 of 2^20 | 37.3, 40.0 | 40.1 |
| 512 | 90 | **8 of 2^18** | 8.4, 8.4, 8.6 | 9.0 |
| | 84 | 16 of 2^17 | 8.8, 8.8, 9.5 | 9.4 |

Setup picks the rows in bold. For a payment they are 1.15, 1.06 and 1.12 times as fast as the others, and smaller slices
would break the limit on bytes. We then checked the model against real workers, one for each share, in 3,200 MiB. The sample
ran beside them, and took 4.8 µs a row (4.2 to 5.3).

| A share for | Payments | CPU s in each batch, the warm-up first | Forecast | Most bytes |
|---|---|---|---|---|
| 64 machines | 627 | 70.2, 65.9, 65.0 | 72.2 | 40,930 |
| 128 | 313 | 33.2, 36.1, 34.0 | 37.4 | 21,889 |
| 512 | 78 | 9.7, 8.3, 8.7, 9.8, 10.0 | 9.4 | 11,910 |

So the forecast was from 6% short to 13% long. It leaves out the shifted keys, which gain about 6% where they fit.

We had guessed that a row gets 3% cheaper with each doubling of its slice. With ample memory it cost the same from 2^18 rows
to 2^20, within 2%.

Three things were not measured again. One is the tail of one slice at the ends of the rounds, which takes a fleet. Another is
the cost of slices that do not fit in memory at all, which is a guess. The last is the busiest worker's 1.5 shares. A slice
sent 1,460 bytes where the model has 1,400, so those shares have little slack, least of all on BLS12-381.

## Checked again

*2027-01-05.* After the witness went into lanes, and the MSM gained, we ran `tutti size` and then a real worker on the same Zen 5 core.
The model needed no change.

| A share for | Payments | Curve | µs a row | Forecast | CPU s in each batch after the first | The forecast is |
|---|---|---|---|---|---|---|
| 64 machines | 627 | BN254 | 4.3 | 64.7 | 63.2, 64.4, 63.2 | 2% long |
| | | BLS12-381 | 8.1 | 129 | 122.2, 115.8 | 8% long |
| 128 | 313 | BN254 | 4.2 | 33.1 | 30.5, 31.2 | 7% long |
| 512 | 90 | BN254 | 4.3 | 8.4 | 7.8, 8.5 | 3% long |
| | | BLS12-381 | 8.1 | 15.9 | 14.3, 17.2 | 1% long |

The rows for 64 machines were run half an hour before their samples, and before the MSM's last gain. Setup still picks 2^19, 2^19 and 2^18 rows
for the three fleets, on both curves. Only one rival was timed again: for 128 machines on BN254, 330 payments in slices of 2^19 rows took
30.4, 32.7 and 31.7 s, and 360 in slices of 2^20 took 39.1, 37.9 and 35.9. So the pick is 1.09 times as fast for a payment.

When it is told no speed, a forecast took 7.2 µs a row, from a crowded Emerald Rapids host. It now takes 5.5, and 10.3 on BLS12-381. That is
between this core and the slowest [rented machines](fleet-runs.md), whose batches work out at about 6.2.
