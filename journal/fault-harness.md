# The fault harness

The simulator runs the scheduler and the ledger's logic, but no sockets, etcd, disks or HTTP, and its authors wrote the
code that it tests. So someone who had not read the code listed the promises from the documents, and wrote
[harness/](../harness/README.md) to check them from outside. They first read the code afterwards, to write the mutants.

## Choices
- **Record, then judge.** The clients decide nothing, so they can run on a bare machine, and an old record can be judged
  by a new check. That is how the check for violation 2 was confirmed.
- **High-water marks, not a search for a linearization.** Ids, outcomes and epochs only rise. So an answer is stale
  exactly if it shows less than one that ended before it began, which takes one sort.
- **Refusals are checked by counting.** Each valid batch has public inputs of its own. An id that nobody was told of
  must match an upload of those bytes that got no answer.
- **Partitions on loopback.** `tutti up` puts all nodes on one address, and a port names only who was dialled. Each node
  is restarted in a Unix group of its own, and nftables marks a connection with its dialler's group. A cut that drops no
  packet fails the run.
- **A steady pace, not clients that wait for each other.** Those would put queueing into the calm median, and flatter
  every ratio to it.

## Runs
All on one 32-core host that others were also loading heavily (median load average in the table), so the waits are
noisy, and say nothing of the real size. 16 slices of 2^16 rows, 24 one-thread workers, three coordinators, seed 1.
Every proof went through the frozen verifier. Waits are median / p99 / worst, in seconds, with refusals and retries.

| | First run, `e851965` | After the fixes, `4b4bce1` |
|---|---|---|
| Valid and invalid batches sent | 453, 35 | 481, 41 |
| Malformed, foreign or oversized | 256 | 328 |
| Faults, kinds, epochs of leadership | 108, 58, 22 | 143, 64, 26 |
| Violations | numbers 2 and 3 below | none |
| Load average; seconds between batches | 107; 1.1 | 372; 1.3 |
| Calm (40 batches) | 0.70 / 1.22 / 1.22 | 0.79 / 1.34 / 1.34 |
| Rolling restart (32) | not yet written | 1.03 / 2.44 / 2.44 |
| Worker faults (113, 111) | 0.78 / 6.84 / 7.50 | 0.85 / 1.66 / 2.44 |
| All faults (265, 259) | 1.92 / 16.4 / 18.3 | 1.52 / 14.0 / 16.6 |
| Most bytes for a slice, at the socket | 1,814 | 1,786 |
| Peak MiB of memory: worker, coordinator, ledger | 141, 82, 69 | 140, 58, 62 |

The aim was a p99 under worker faults of twice the calm median. It is **2.1 times: a narrow miss**, on a host where the
calm p99 was already 1.7 times. Under all faults the tail is outages that the harness holds open: one stops the ledger
for 10 s.

Three smaller clusters (4 slices on 8 workers twice, and 8 on 4; seeds 11 to 13) took 1,016 ids through 299 faults
on `ba91026`, with no violation. They left out the fault of violation 1, which was then still open. The short run takes
2 min 14 s on two cores with IFMA.

## The last check
Someone who wrote neither the system nor the harness repeated the long run after the last fixes, once, with a new seed.
They also judged two records that `remote.py` made on separate machines. All three have 16 slices of 2^16 rows and three
coordinators. **None has a violation.** Waits are median / p99 / worst in seconds, then the number of batches; under
100 batches the p99 is just the worst.

| | One host | 36 machines | A machine destroyed |
|---|---|---|---|
| Commit | `7e902d3`, seed 108134 | `e8085f7` | `54551f6`; workers `e8085f7` |
| Machines | a shared 32-core Xeon with IFMA, median load 39; 24 workers | Zen 5 VMs; 32 one-core workers; real keys, TLS | the same, with 4 workers |
| Seconds between batches | 1.5 | 1.5 | 3 |
| Valid and invalid batches sent | 510, 34 | 735, 58 | 38, 5 |
| Malformed, foreign or oversized | 409 | 691 | 27 |
| Proofs verified | 529 | 747 | 39 |
| Faults; epochs of leadership | 149 of 65 kinds; 27 | 12; 6 | 1; 2 |
| Calm | 0.96 / 1.20 / 1.20 (40) | 0.46 / 0.79 / 0.79 (21) | 2.10 / 2.31 / 2.31 (7) |
| Rolling restart | 1.07 / 2.27 / 2.27 (31) | | |
| Worker faults | 1.01 / 2.08 / 2.09 (112) | 0.46 / 0.79 / 0.79 (33) | |
| All faults | 2.23 / **79.6** / 80.5 (288) | 0.52 / 6.82 / 7.75 (154) | 3.14 / 10.3 / 10.3 (30) |
| Calm again | | 0.46 / 0.78 / 0.86 (526) | |

Proofs outnumber valid batches because some clients lose an answer on purpose, and send again with no key.

- **The 80 s is a miss.** It is all one fault, in which every worker lies at once. A well-formed lie is convicted only
  by a proof that verifies, and the liars took 65 s to make one between them. Meanwhile the status showed 24 workers alive
  and none in quarantine. After they were restarted honest the next proof took 10 s more, and we did not find why. No bad
  proof came out. Without the 13 batches that met this fault, the row reads 2.05 / 14.5 / 16.4.
- The p99 under worker faults is 2.2 times the calm median on the one host, which misses the aim of 2 again, and 1.7
  times on separate machines, from only 33 batches.
- The 36 machines had power cut to one worker, all workers, the leader, and twice to all three coordinators, of which one
  came back with an empty ledger disk. They also had a pause, five partitions and a full disk.
- The destroyed machine held the leader and a ledger member, and was never replaced. A new leader answered 1.2 s after
  the old one's last answer. The harness's clients go on trying the dead address, and that costs them 5 s a time.

One more fix came after that, so the long run was repeated once on `097624d`, with seed 118693: **no violation**. It sent
611 valid and 38 invalid batches through 145 faults of 65 kinds and 26 epochs, and 636 proofs verified. The host was also
running the test suite (median load 21). Waits were 0.80 / 1.65 / 1.65 calm (40), 0.85 / 1.61 / 1.61 in the rolling
restart (32), 0.81 / 1.79 / 2.03 under worker faults (111), and 3.71 / 16.8 / 20.6 under all faults (389). The p99 under
worker faults is again 2.2 times the calm median, a miss. The 80 s did not recur, but this fix was not aimed at it.
Read against the promises, the fix breaks none: it changes only what is charged for duplicate work. It does also
excuse a batch that stepped aside and resumed under the same leader, though help for that batch is still paid in advance.

### Three tests that their authors had replaced
- **Noise as a batch** is as strict. By hand, every length up to the circuit's 3,814 bytes got 400, and each from there
  to 4,095 got 413.
- **The prover's mutated replies** is as strict. A mutation that changes nothing, 5 of 300, now flips a bit, and draws
  no more random numbers. The first version was never committed, so only this one could be read.
- **The simulator's full backlog was looser**: 12.1 calm waits for twelve batches, where it had been 12. The old bound
  still fails, by 4 ms in 7.6 s. Two changes to the scheduler (step aside only once the earlier batch is loaded; keep
  unsaved batches in memory) left the median of 200 seeds at 11.91 to 11.92, so neither was kept. The fault is in the
  yardstick: it is one calm wait, which here is the quickest of twelve, and the old bound fails 3 seeds in 200. A second
  test now holds the burst to the same twelve batches sent one by one, on 200 seeds. On the first seed alone that allows
  0.8% more than the old bound did. Over all of them it catches MSMs that are 0.4% slower, which the replacement lets pass.

### Promises outside the harness's table
The documents were read afresh for these. Other tests were matched to them by name, and not read.

| Checked by | Promises |
|---|---|
| other tests | circom, BLS12-381 and the contracts; backup, restore and `recover`; damaged or foreign keys; other versions; P4 across slice sizes; alerts |
| hand, once; all held | 408 for a stalled upload; limits on an idempotency key and a page of outcomes; 64 timelines; `Last-Event-ID`; which paths need no token; workers listen on nothing; a lone worker fails each kind of bad payment by name; a proof is the same bytes after a restore on empty workers; keys for idempotency survive a restore; a ledger refuses other keys; new credentials shut out the old; adding workers |
| only the simulator | P4 across a change of leader; stand-ins on other hosts |
| **nothing here** | the 60 s at 2^30 gates while machines fail, which [a benchmark](real-batch.md) measures; memory bounds under many 26 MB uploads; power loss with the embedded ledger; the units under a real systemd; the warning about swap; the cap of 600 s on `wait` |

## The check after the scheduler was rewritten: `8ffe238` and `1a0225d`
Someone who wrote neither the system nor the harness made the long run twice, each with a new seed, on one shared 32-core host.
They also read both records with a script of their own. In both, every acknowledged batch has one outcome, no outcome
changes, proofs chain, and the frozen verifier accepts every proof. **The second run failed one check**, and so ended early.

| | `8ffe238`, seed 740213 | `1a0225d`, seed 385907 |
|---|---|---|
| Workers needed, of 24; median load | 1; 25 | 18; 15 |
| Ids; proofs verified | 1,101; 800 | 730; 521 |
| Faults, kinds, epochs of leadership | 145, 75, 31 | 79, 44, 17 |
| Violations | none | **one, of [the promise "hangs"](../harness/README.md)** |
| Calm: median / p99 / worst wait in seconds (batches) | 0.57 / 1.10 / 1.10 (40) | 0.91 / 1.95 / 1.95 (40) |
| Rolling restart | 0.64 / 1.29 / 1.29 (36) | 2.29 / 4.72 / 4.72 (49) |
| Worker faults | 1.16 / 13.4 / 13.8 (154) | 1.11 / 15.8 / 18.5 (147) |
| All faults | 2.66 / 22.0 / 30.1 (475) | 3.85 / 58.4 / 58.7 (220) |
| Most bytes for a slice; a coordinator's peak MiB | 1,713; 346 | 1,739; 284 |

- **The violation, at `1a0225d`.** Six workers hung while repeating an old report. The status named them within 6 s. Then
  the leader changed, and neither of the next two named them in 110 s. **For the last 56 s of those no batch ended**: one was held
  until the harness killed the six, which breaks P7 too. By the code, a report
  for a batch that has ended restarts the hard limit's clock if it names the task that the leader guesses to be running, and
  it does so each time that it is repeated (`scheduler/reports.rs`). Since `d50aba7` a repeat is ignored. Somebody else then
  ran six such workers through the leader's death, once on each version. Before, at most one was named in 120 s, and a batch
  waited 78 s. After, all six were named after each of three deaths, and no batch waited more than 12 s. The short run passed
  too, on a new seed. The long run has not been repeated.
- **The p99 under worker faults is 24 and 17 times the calm median**, against an aim of 2. The longest waits are behind a batch
  that makes the circuit loop, a fault that earlier runs did not have.
- **A leader that was cut off from three workers of eight stayed the leader.** This was found by reading, and fixed in `4ba6897`.
- **The simulator passed 29,999 of 30,000 new seeds.** `replay 7409046 --mayhem` fails P4, by a mistake in the simulator's own check: orders for
  a cancelled batch come late, and the replies for its ten slices are charged to the next batch. That is not mended.
- Three tests had become looser, and were tightened again: the harness's floor on workers, the first wait of the simulator's
  burst, and the numbers of damaged circom batches and inputs. The simulator's `SEEDS_THAT_FAILED` were found with the old
  scheduler, and nothing shows that they still reach the same trouble.
- Not checked by these runs: refusals for the cadence's sake; more slices than workers, or workers of several cores; the
  embedded ledger, backups and power loss; circom and BLS12-381; 26 MB batches; and the 60 s at 2^30 gates.

## The check while keys and credentials became changeable
Someone who wrote neither the system nor the first harness made three more long runs, on a 32-core host that eight others
were building on. Before the third they added the rows from "keys" to "five" to the harness's promises, from the documents alone.

Waits are median / p99 / worst in seconds, then the number of batches. In all three runs every acknowledged batch has one
outcome, no outcome changes, proofs chain, and the frozen verifier accepts every proof.

| | `aca5470`, seed 385907 | `f34061e` with `fe0eee9`'s fix, seed 914273 | `81c1454` with `9d58c55`'s fix, seed 385907 |
|---|---|---|---|
| Median load | 49 | 112 | 119 |
| Ids; proofs verified | 991; 728 | 1,126; 796 | 1,050; 780 |
| Faults, kinds, epochs of leadership | 144, 75, 34 | 147, 75, 32 | 121, 63, 49 |
| Switches of keys; ids pruned | | | 5; 850 |
| Violations | **one, of "bounds"** | none | **six of "failures"**, and a wait that was the harness's mistake, which ended it early |
| Calm | 0.88 / 2.68 / 2.68 (40) | 0.91 / 1.95 / 1.95 (40) | 0.96 / 2.65 / 2.65 (40) |
| Rolling restart | 1.33 / 2.60 / 2.60 (36) | 1.23 / 2.52 / 2.52 (44) | 1.04 / 3.82 / 3.82 (47) |
| Changing keys, tokens and authorities | | | 0.94 / 1.70 / 1.70 (47), none refused |
| Worker faults, queued behind poison | 3.12 / 11.7 / 11.7 (27) | 4.13 / 14.9 / 14.9 (33) | 5.98 / 17.6 / 17.6 (45) |
| Worker faults, the others | 0.80 / 2.39 / 3.00 (106) | 0.97 / 3.13 / 3.13 (92) | 1.17 / 3.84 / 3.84 (97) |
| All faults | 2.34 / 45.8 / 50.3 (422) | 3.85 / 50.2 / 59.0 (497) | 2.23 / 43.8 / 47.4 (412) |

- **The one violation of the first run: a worker had 164 MiB, with `--memory 160`.** The allocator kept the witnesses of many
  slices after they had been proven, and the prover spent that memory on caches again. Eight workers, of which six were paused again and
  again, showed it within a minute: 161.7 and 161.0 MiB in two runs. With `aa25f2d`, which counts the most witnesses that
  were ever held, the peak was 158.7. Our first guess, keys that stay in memory beside as many slices as fit, was wrong: that worker had only
  seven keys. We could not make the prover's own test of memory show it.
- **The p99 under worker faults is the queue behind a poisoned batch, but the others miss the aim too.** A batch that makes
  the circuit loop holds the head of the queue for 12 s, and the harness then kills all workers. The queue takes 15 to 30 s more to
  drain. Without the batches that met it, the p99 is 2.7, 3.4 and 4.0 times the calm median, against an aim of 2. In
  the two earlier records above it is 4.6 and 3.9 times. Leaving out only the batches that were sent before the poisoned one failed
  gives 4.5 and 6.9 times for the first two runs here, and 18.5 and 11.8 for those, since other faults strike while the queue drains.
- **The p99 under all faults is again the fault in which every worker lies at once**, in the two runs that we looked into.
- **A failure named the wrong payment**, once keys with one payment to a slice were in use. A section of two payments then spans two
  slices. If the first was changed after packing, the second slice refused too, for the section's end, and its reason could
  come first. Now that slice leaves the refusal to the one that has the payment.
- **A leader took 546 MiB under the flood of idle connections**, and may take 512. The next section has the fix. That was in a shorter run, in which the
  flood lasted about 25 s. It still held 447 MiB afterwards. The long runs peaked at 310 and 353.
- **One wait in the harness was wrong.** After starting workers that hang, it waited for the status to say "ready". In the third run
  that held for 4 s, while the harness was asking a coordinator that was cut off, and then the workers were rightly named as hung. The wait now
  also ends if exactly those are named, all others are alive, and no key is missing.
- **Five members** went through 270 s of faults of the ledger, on the small cluster, with no violation.
- **Coordinators that were cut off from different workers took turns to lead**, 114 times in four minutes. That was found by
  reading `4ba6897`, and fixed in `fe0eee9`: see [links](links.md). The harness has no such partition.
- **A damaged batch got 413, not 400**, after a switch to keys with less room, though the previous keys had room for it. The first
  changes of keys under load found that, and it is fixed.
- **A coordinator that was slow to start answered 503 on routes that need no ledger**, such as `/metrics`. That was found by reading a
  change against the promises, and is fixed.
- Two more long runs ended when the host's disk filled up, and say nothing.

## The last check before 0.2: `b3eace9` and `873b79d`
Someone who wrote none of the system or the harness made two long runs, each with a new seed, on a shared 32-core host.
Neither lost a batch, or gave a wrong or stale answer. **The first failed two checks, and neither cause is fixed**, so
the second was only luckier. A run between them was stopped after nine minutes, when the fix below proved incomplete.

| | `b3eace9`, seed 15193 | `873b79d`, seed 878683 |
|---|---|---|
| Median load | 55 | 36 |
| Ids; proofs verified | 1,199; 838 | 1,194; 876 |
| Faults, kinds, epochs of leadership | 165, 84, 70 | 163, 84, 70 |
| Violations | **one of "poison", one of "bounds"** | none |
| Calm: median / p99 / worst wait in seconds (batches) | 1.00 / 2.18 / 2.18 (40) | 1.10 / 3.01 / 3.01 (40) |
| Worker faults | 0.80 / 9.49 / 10.5 (114) | 1.22 / 10.8 / 13.3 (119) |
| All faults | 4.65 / 23.4 / 28.1 (509) | 2.46 / 32.1 / 42.3 (500) |
| A coordinator's peak MiB | 344 | 181 |

- **A poisoned batch killed 8 workers, and may kill 4.** It was queued behind another batch, and all 8 died within
  80 ms, just after that one was published. A key has 8 holders. By the code, an untried input is kept from other workers only while
  its witness is being built (`scheduler/orders.rs`), so a slice that waits can be shared among all its holders. [poison.md](poison.md) has the rest, and the fix.
- **[Fixed since](slice-memory.md#slack): a worker had 167 MiB, with `--memory 162`**, just after `keys add`. It was making the next set's test keys, which
  its budget does not count. On an idle worker that took 6 MiB, and fetching stored keys took 1.
- **Fixed in `873b79d`: a coordinator's memory under the flood of idle connections.** Alone, with 30 s of it on each port, one
  reached 748 MiB. glibc kept an arena for each thread, and the loop that accepts connections moves between threads. With one arena
  it still reached 424, since each stranger also had a task on the links' thread. Without that task it stays under 180.
  One arena did not slow a leader of 1,024 tiny slices: 352 to 392 ms of CPU a proof, against 385 to 432. No fleet has run it.
- **Fixed since: a failure could still name a later payment.** If a payment's sender or the top of its amount is changed after
  packing, a later payment of that sender becomes invalid too, and the first slice to be refused gave the reason. Teaching the
  circuit to keep quiet about what an earlier slice spoiled (`73a947d`) could not cover two sections, nor circom circuits, and is
  gone. Having the leader check every earlier slice would take up to 440 × 0.5 s of its own CPU. Instead the batch now fails only
  once each earlier slice has had a reply, which the workers are computing anyway.

## The check in the shape that Tutti picks, and on 36 machines: `533a0ed`
Someone who wrote none of the system or the harness listed the promises again from the documents, and then made the long run
stricter (`071a1dc`).

- It had 16 slices on 24 workers, so a third of them were idle. Now Tutti picks the shape, and each worker has four slices.
- Poisoned batches are sent behind others, and batches must be refused for too few workers during a change of keys too.
- `/readyz` must say 503 after the 3 s that the documents promise, not 6. A 429 during a planned restart counts as a refusal,
  and any 429 needs a full backlog.
- Pruning had left every outcome judged once, but an outcome that changed later could have gone unseen. Now all that are kept are read
  every 10 s. In the run below, each was last read with at least 171 of the 200 after it.

Each of these three runs was made once, on `533a0ed`, with a new seed. **None has a violation**, and the frozen verifier
accepts every proof. [Their records](../harness/records) can be judged again.

| | One host | 36 machines | One coordinator, on the same machines |
|---|---|---|---|
| Seed | 124782 | 640127 | 640127 |
| Cluster | 16 workers and 3 coordinators on 32 cores, median load 19 | 32 one-core workers, 3 coordinators with a ledger member each, and the clients | the embedded ledger, and 2 workers beside the clients |
| A batch, in slices of 2^15 rows | 64 payments on BN254 | 160 on BN254 | 2 on BLS12-381 |
| Ids; proofs verified | 1,046; 754 | 769; 541 | 788; 602 |
| Failed: cancelled, invalid or poisoned, off the chain | 58, 81, 153 | 42, 48, 138 | 28, 52, 106 |
| Faults; epochs of leadership | 163 of 87 kinds; 77 | 53; 29 | those of its machine, with 10 power losses; 12 |
| Calm: median / p99 / worst wait in seconds (batches) | 1.46 / 3.13 / 3.13 (40) | 1.43 / 3.11 / 3.11 (9) | 0.53 / 1.11 / 1.11 (12) |
| Worker faults | 1.90 / 14.3 / 14.5 (111) | | |
| All faults | 4.96 / 41.5 / 61.6 (435) | | |
| Power loss, kills, pauses, hangs and lies | | 2.17 / 12.2 / 17.7 (248) | 0.54 / 7.28 / 11.9 (243) |
| Partitions, lost packets and slow disks | | 4.10 / 19.3 / 29.8 (258) | 0.59 / 12.0 / 21.0 (265) |

- **On one host** the faults were 34 bad disks, 30 kills and restarts, 29 pauses and slowdowns, 18 partitions, 17 lies, 12 hangs, 11 with
  poison, 5 changes of keys, 4 of credentials and 3 floods. None of the 20 poisoned batches killed more than 3 workers.
- **On 36 machines** there were 23 partitions, 17 power losses, 5 pauses, 3 liars, 2 kills, a hang of 8 workers, lost packets and slow disks.
  Seven partitions cut the leader from the rest of the ledger, five of them one way. Two power losses struck the leader alone, and
  eight all three coordinators, twice with every worker too. Five times a coordinator came back with an old or empty disk. After each
  fault was mended, a new batch was proven within 8.8 s. Only the three liars were seen in quarantine, and no node panicked or exited unasked.
- **With idle workers** (16 slices on 24), 48 more poisoned batches that waited behind others killed 2 workers each. Before
  [the fix](poison.md), one of 36 killed 5.

### What failed before those runs
- **Fixed in `43836b1`: the timeline hid some moves.** The short run failed P5 once, with 21 MSMs for two slices and no stand-in. One of two
  workers that shared a slice from the start had hedged the other, and only a newcomer to a slice was noted. That happened in 7 of 300
  batches before the fix, and in none of 300 after.
- **A long run on `a4c7fb7`, with seed 209915, failed two checks and ended early.** While all 16 workers lied, nothing was proven and
  nobody was quarantined for 120 s. No wrong proof came out. Only a proof that verifies convicts a worker, so the harness demanded what the
  design rules out. It had been met because such a liar's first reply is right, and no worker had needed to give two. Where workers have
  several slices, all now lie for 15 s and a quarter go on, and the same is demanded (`3d407e4`).
- **Not fixed: when nearly all workers are in doubt, the least doubted one gets every slice that it holds.** In that run one worker stood in
  for all 64, so an attempt took 25 s in place of 1.5, even after all were honest again. Doubts rank before load in `balancing/mod.rs`.
- **Not fixed: the leader checks many valid slices.** A slice that moves twice before anyone has begun it now starts a check. The run on one host had
  1,022 checks that passed, for 1,046 ids and under constant faults. They cost the coordinator's processor time.
- **One test had become looser.** In the simulator every lie restarted the deadline for a stuck batch, so a worker that lied for ever could
  have hidden one. It no longer can (`f69fc18`). The test of `probe_overdue_factor` now asks for a gain of 5%, where it was 50%, and was left so.

## Violations
None lost a batch, or gave a wrong or stale answer.

1. **A leader cut off from all workers, but not from the ledger, stayed the leader.** Nothing was proven in 120 s, though
   both standbys could reach every worker. Fixed in `5195485`: a standby takes the seat. Under that fault a batch now
   waits for the links to time out, about 11 s. The first long run missed this, because its cuts healed within 8 s. Cuts
   of one coordinator or member now last until a batch is proven through them.
2. **A liar that had been restarted honest was quarantined again**, for 60 s, for a reply that the old process had given
   to the next batch. Six more workers then died, which left one too few: that is the whole 7 s tail of the first run.
   Fixed in `8ca44ac`. No check saw this at first; a 60 s gap in the log did, and the check of blame was tightened.
3. **`Retry-After` said 7 s when a place was free in 0.5 s**, and the whole backlog gone in 4.2 s. The hint was the last
   proof's time, and that proof had been stalled. Fixed in `ceb5da2`: the quickest of the last four.

One test was wrong. Random noise of up to 4 KiB had to get 400, but the short run's circuit takes at most 3,814 bytes,
and rightly said 413. Noise is now shorter than a valid batch, and must still get 400.

## Can it fail?
`harness/mutants/run.py` removes one defence at a time. On `7b56aec`:

| Removed | Result |
|---|---|
| All fencing: the epoch, the next id, and the beat's news of a successor | Caught within 10 s: one id for two batches, and a proof of the wrong one (P1, P2) |
| Only the epoch check on writes | Caught in 3 runs of 4, since it is a race; in both since deposing waits for an idle cluster. A deposed leader saved a batch whose body its successor had swept away (P1) |
| Both verifications | Caught: the frozen verifier rejects published proofs (P2) |
| Only the combiner's | Caught: the coordinator withholds the proofs, but no liar is found, and nothing is proven |
| Only the coordinator's | **Survives**, as it must: the combiner lets no bad proof reach it. The two rows above show its worth |
| The guard | Caught within 10 s: an acknowledged batch vanishes, and its id is given out again (P1, P2, P3) |

The mutants found two weak faults, both of which had looked thorough:
- **Pausing or cutting off a leader at a random moment does not test fencing.** With none at all, only progress broke:
  an old leader has no workers, so it refuses batches. It must be frozen within the few milliseconds of a save.
- **One lying worker seldom tests verification.** A flipped point is off the curve, and is refused on arrival. A stale
  one needs the liar to serve two batches, and a restarted worker is usually a spare. With no verification at all, one
  run published two bad proofs and the next none. Now one fault makes every worker repeat an old commitment.

The second long run came before that fault was added, and before deposing waited for an idle cluster. Both then ran on
`efff081`: 26 times in one small run, and the former in the short run too, with no violation.

## Not shown
P5 rests on the cluster's own timeline and count of MSMs; the kernel's CPU time is only reported. P4 is read around
single batches, and not across a change of leader. With several slices on each worker, routine moves give P5's check a wide
allowance. Batches here are at most a few hundred KB, so the bounds on memory and disk say nothing
of 26 MB ones. Killed processes keep their unsynced writes: power loss was tried only in the two runs on 36 machines.
