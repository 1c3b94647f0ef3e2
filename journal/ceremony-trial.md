# A ceremony for 2^27 rows, and its keys on 64 machines

## The problem
[The ceremony](ceremony.md) had only run on one machine, with at most 2^24 points, and every large cluster had run on test
keys, which workers derive and never fetch. So nothing had shown that a fleet can share the heavy steps, or start from a
key store.

We held a ceremony of three contributions on BLS12-381, for 512 slices of 2^18 rows, and proved 5,000 payments with its
keys. All three contributions were ours, so these keys are for nobody's funds.

The machines were Zen 5 guests with 4 GiB for each core. A contributor had 8 cores, and so had each server: nginx for
reading, and s3s-fs, with larger buffers, for S3. The 64 workers had one core each. Traffic went through tunnels, and one
server sent about 1.2 GB/s at best. The commit is aca5470, unless another is named.
[bench/hosts](../bench/hosts/README.md#with-a-ceremonys-keys) has the commands, and
[bench/results/ceremony](../bench/results/ceremony) the results, with enough of the keys to audit them again.

## Each step
The table has 134 million points, in 6.0 GiB. The keys, for the 455 slices in use, are 10.7 GiB.

| Step | On | Seconds | Core-hours | Bytes | Peak memory |
|---|---|---|---|---|---|
| Contribution 1, which has no table to read | 8 cores | 146 to multiply + 121 to check; 271 in all | 0.59 | writes 6 GiB | 890 MiB |
| Contribution 2 | 8 cores | 15 to download + 264 + 131; 415 | 0.87 | reads 6, writes 6 | 957 MiB |
| Contribution 3 | 8 cores | 16 + 252 + 123; 396 | 0.83 | the same | 985 MiB |
| Accepting each: the check | 32 machines | 37, **77**, 34 | 0.27 to 0.29 | reads 6 GiB | 82 MiB each |
| … and copying it in | 1 machine | 19, 19, 18 | | reads 6, writes 6 | 240 MiB |
| Keys: across strips | 64 machines | 90 | 3.7 for the three | reads 6 GiB, writes 10.7 | 241 MiB each |
| … along strips, and committing | | 162 | | reads 10.7, writes 10.7 | |
| … certifying | | 10 | | reads 10.7 | |
| … the last run, which writes the manifest | 1 machine | 2; **265 in all** | | | |
| Audit | 1 machine | 0.11 | | reads 45 KB | 44 MiB |

The 77 s were one machine that ran at under half speed for that minute. The other 31 took 30 to 37 s.

For each point that is 15 to 16 µs to contribute, 7.2 to 7.9 to check, and 78 along strips with the derivation, where
[the protocol](../docs/protocol/CEREMONY.md) estimates 24, 12 and 119. Across strips the cost grows with the count of slices, so we also ran a table of 4,096
narrow strips: 55 µs, against 67. All are under the estimates, which were for a slower processor.

The exported contract was deployed on anvil 1.7.1. It accepted five receipts for 509,864 to 510,260 gas each, and refused
one under another batch's id. `tutti audit --contract` passed against it, and the audit for another chain id failed.

## From empty disks to the first proof
All nodes, the ledger and the client start at the same moment. Each line is one run.

| The key store | Admitting | First proof | Every copy fetched |
|---|---|---|---|
| one server | 14 s | **38 s** | 40 s |
| three mirrors | 9 s | **30 s** | 28 s |
| four mirrors: one dead, one at 300 KB/s, one with wrong bytes in every key, and the good one last | 18 s | **39 s** | 38 s |

Workers fetched four copies of each key, 42.7 GiB. They now keep eight, which doubles the last column, but a cluster admits
batches as soon as each key has one. The bad mirrors cost 1.7 GB of wasted downloads, and within 10 s `status` named each
with its fault.

Then we stopped every mirror, killed every node, emptied two workers' disks, and started everything again. The other 62
gave a proof after 30 s, and `status` named the mirrors. Our first try at this emptied the coordinators' disks too, by
mistake, and no cluster came up: a coordinator with no copy of the manifest exits, saying that the store does not answer.

After the first batch, four calm ones took 15.8 to 16.5 s. Ten with a fault in each, [the same ten](fleets.md) as on other
fleets, took 16.3 to **18.1 s**. The frozen verifier accepted every receipt.

## What it comes to at 2^30 rows
This is arithmetic, for 4,096 slices of 2^18 rows and 40,000 payments. A table that serves slices of up to 2^21 rows as
well has 2.5 times the points, and its first two lines cost that much more.

| Step | Core-hours | Time | Bytes |
|---|---|---|---|
| A contribution, with its check | 7 | 55 minutes on 8 cores | 48 GiB down, 48 up |
| Accepting it | 2.3 | 35 s on 256 machines, and 2.5 minutes to copy | reads 96 GiB, writes 48 |
| The keys | 37 | 5 minutes on 512 machines, if the store keeps up | reads 219 GiB, writes 171; 85 stay |
| The audit | | under a second: [measured](ceremony.md#what-it-costs) | 0.3 MB |
| The first proof, on 512 machines | | 80 s from one such server, and then a batch's wait | 85 GiB before admitting |

The store is the limit at that size. It must send and take 1.3 GB/s for five minutes, and answer 8 million reads of 12 or
24 KiB, since each job reads a range of every file of the pass before. Here that was 250,000 reads.

## What the run showed to be wrong
**A dead machine's jobs were done 63 times over, one after another.** A machine that takes over started at the first missing
job after its own range. We had thought that this spread the machines out. But one dead machine leaves a single gap, so
all the others began at its first job, and went through it in step. Now each starts at its own share of the missing jobs
(c0d334c). With one of 64 machines killed after 3 s, and slices of 2^15 rows:

| Three runs each, in turns | Seconds | Core-seconds | Uploaded, GB |
|---|---|---|---|
| before | 106, 101, 105 | 3,504, 3,572, 3,622 | 6.5, 5.2, 5.7 |
| after | 85, 78, 83 | 2,177, 2,243, 2,223 | 4.0, 3.8, 4.0 |

The second pair's machines started up to 41 s apart. From the first one's start, those runs took 145 and 102 s.

At full size, with the fix, the kill made the keys take **467 s in place of 265**, and they were the same byte for byte. So a
dead machine is still costly. Both passes wait for the slowest live machine, and then for twice a job's time, before anyone
takes over: 63 and 76 s on the machine whose log we read. Starting the dead machine's part again elsewhere would save that.

**Setup picked shapes that the table did not serve.** With `--workers 2`, a circuit of 203,000 rows was refused by a table
for 4 million, since the best shape had 32 slices and the table 16. It now takes the nearest size of slice that the table
serves, and `--dry-run` works with `--ceremony`.

**A dead mirror filled the logs** with the S3 library's retries, ten lines at a time, none of which named the server. They
are now left out. Our own warning names it.
