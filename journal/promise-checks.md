# Checks of the promises

**The latest check, of 53aa98bd, lost no batch and met no wrong answer.** A model made it, which had written none of Tutti's code. It is internal to the project, and is no audit.
*Held* means that nothing broke the promise in the cases named, and not that nothing can. [The earlier checks](#earlier-checks) follow it.

## The latest check

### Method

A recorder kept every request and answer while nodes failed under load, and a judge then held that record against [the promises](../docs/concepts/promises.md).
Both are outside this repository, and share no code with [the harness](../harness/README.md). Each node was a process, with four workers to a cluster.
Six clusters ran at once for seven minutes, on one host of 32 cores whose load was between 21 and 59. The bucket was a mock.

- **Queues.** There were 18. Two had `rollup`, for 4 and 12 operations on BLS12-381. Two had a circom circuit whose bodies of 2.5 MB can be resumed, and the rest had `random`.
  No two bodies were alike, so a proof's public inputs showed whose it was.
- **Writers** sent whole, open, broken and resumed uploads, by id, by idempotency key and with neither. They hung up at the seal, raced for an id, repeated old uploads, cancelled and rewound.
  Some batches were invalid, malformed or spliced from two bodies. Some went through `tutti submit -`.
- **Readers** asked every coordinator for batches, lists, streams and the status. At the end they read every outcome from each, and found out whose body each id had.
- **Faults** were of 43 kinds. Nodes were killed, paused and cut off, and links were lossy, narrow or one-way. Workers lied or hung, and keys left the store.
  Mirrors, members and the archive were old, empty or damaged, the mirrors were nearly full, and the bucket failed, stalled or wrote late.
  Both groups of copies were emptied, and restored from a backup that was fresh or some seconds old.
- **Aimed faults** came from reading the code. An upload was resumed under the next leader, and one group forgot just after its 202. The leader died with most workers while one lied, which left only
  forwarded replies. The archive, or both standbys, went back behind a paused leader. Only the last member to start remembered the latest writes.

The judge makes three allowances, all after a restore. An id may show as lost if it had no outcome when the backup began: 270 did. Such an id shows so at once, while earlier batches still wait, and
the judge takes that for no publication. For a minute, the backlog may pass its bound by three.

### Runs on 53aa98bd

| Seed | Coordinators | Archive | Requests | Batches | Proofs | Faults | Restores | Violations |
|---|---|---|---|---|---|---|---|---|
| 3101 | 1 | folder | 18,439 | 1,361 | 1,177 | 88 | 6 | none |
| 3102 | 1 | bucket | 16,443 | 1,234 | 1,077 | 82 | 5 | none |
| 3103 | 1 | members | 16,625 | 1,180 | 1,034 | 82 | 5 | none |
| 3104 | 3 | folder | 24,056 | 1,408 | 1,196 | 83 | 3 | none |
| 3105 | 3 | bucket | 22,264 | 1,316 | 1,157 | 77 | 3 | none |
| 3106 | 3 | members | 22,807 | 1,359 | 1,153 | 74 | 2 | none |

The frozen verifier accepted all 1,100 proofs of `rollup`, all 495 of the circom circuit, and a sample of 997 of the 5,199 of `random`. `tutti verify` accepted all 6,794.

That commit holds a coordinator's own pause against no archive. So three more runs, 3201 to 3203, paused a coordinator 41 times for 4.5 to 7 s, with requests waiting. They had 833 batches and no violation,
and the frozen verifier accepted a sample of 120 proofs. With the archive up, none of 66 waiting reads got 503. With it down, nothing was saved.
**With an archive that hung, 21 waiting reads got no answer in 10 s,** though new requests got 503 about 2 s after the pause. By the code, such a read waits for two checks of 5 s each.

### Shorter runs on fd0119f6

That program lacks only the change above. These runs had three coordinators, and keys and credentials from b62683e7. They were aimed mostly at what had changed since b62683e7.
The frozen verifier accepted a sample of 60 proofs from each.

| Seed | Archive | Aimed at | Batches | Faults | Violations |
|---|---|---|---|---|---|
| 2201 | members | two rotations of the authorities, the first from P-384 to P-256, with a joined worker | 519 | 29 | none |
| 2202 | folder | workers of three threads with four kinds of kernels, liars, and a cadence of 2 s | 604 | 34 | none |
| 2203 | members | 1,000 queues, up to 331 of them busy, and a restore | 869 | 5 | none |
| 2204 | folder | five restores, some cut short or with a mirror that kept its disk | 203 | 9 | none |
| 2205 | bucket | changes to and from b62683e7 with batches waiting, keys on loan, and a paused leader with full links | 316 | 15 | none |
| 2206 | members | six changes of a queue's keys, with the leader killed at some steps | 600 | 31 | none |

One more case packed 500 operations of `rollup` with and without the keys. Both proofs had the same public inputs, and the frozen verifier accepted both.

### Planted faults

The judge makes 38 kinds of check. The records of 3101 and 3106 were each spoilt in 49 ways, one at a time, and at least once for each kind. **The judge named the right kind all 98 times.**
The spoilt records had, among others: a lost batch, an id given out twice, a refused upload that was saved, a repeat that was saved again, a spliced upload, a changed outcome, a proof with a flipped bit,
a proof of another batch, a list out of order, a stale 404, a proof that left the chain, and a cancelled batch that was proven. The faults were planted in the record, and not in the program.

### The verdicts

The numbers are those of [the 25 main promises](../docs/concepts/promises.md#the-promises), and the counts are from the six long runs. This check did not try [the known issues](../docs/known-issues.md), and takes them at their word.

| | Promise | Result | Evidence, and what is missing |
|---|---|---|---|
| 1 | A batch with an id is never lost, and gets an outcome | held in the runs; **broken** by known limits | All 7,858 ids had an outcome on every coordinator. A batch that crashes its circuit can wait for an operator, with one worker left or with no example |
| 2 | Ids have no gaps, and none is given out twice | held | Each id was one upload's, or was skipped by a restore |
| 3 | A refusal saves nothing, and a repeat no second batch | held | Each saved batch had a sealed try that was not refused, and that began before its id first showed. 6,756 repeats |
| 4 | A resumed upload is exactly its client's body | held | 236 resumed uploads got 202, and none of 59 splices did |
| 5 | An outcome never changes, and a backup holds it | held | 24 restores kept every outcome that their backups should have had |
| 6 | Each proof verifies, and is for exactly its batch | held | The verifiers, as above. Each proof had its own body's inputs, and its size's key |
| 7 | Outcomes are published in order | held | Lists, streams and reads, through about 370 terms. No epoch fell or had two leaders |
| 8 | No answer is stale | held | No read showed less than an answer that had ended before it began, nor did any of 4,539 answers of 404 |
| 9 | Only a batch's own fault fails it | held | Each of 955 failures was an invalid batch, a cancel or a broken chain. No invalid batch was proven |
| 10 | Proofs chain | held | Every proof of `rollup`, with replays and both kinds of rewind |
| 11 | A cancelled batch gets no proof | held | 442 cancels got 200 |
| 12 | An old or empty disk catches up first | held | All of the above held through those faults, and `tutti ledger status` passed within 12 s of each, after `tutti ledger mend` for damage. No power was cut, no memory was put back, and no clock was set |
| 13 | The cluster works without a zone, and mends itself | held | A new batch was proven within 3 s during each of 95 faults that should not stop it, and within 9 s after each of the 486 faults |
| 14 | A leader is replaced within a second | held in the runs; **broken** by a known issue | The 9 dead leaders that were timed were replaced within 0.1 s, and the 11 paused or cut-off ones within 0.4 s. A full buffer of over 0.6 s takes longer |
| 15 | A stalled worker holds no round, and only its share is redone | held; the second part is not decided | Batches were proven while a worker stayed frozen. All 45 quarantines were of workers that had lied in the minute before. Repeated work was not counted |
| 16 | No batch crashes a node, or delays another queue | held; the delays are not decided | No node panicked or exited. Other queues went on while one's keys were missing. No batch was poisoned, no layout was endless, and no neighbour was timed |
| 17 | Nodes, keys, queues and credentials change with no stop | held | Rolling restarts, queues that came and went, the rotations of 2201 and the changes of keys of 2206 failed no batch. No token was replaced, and pauses were not timed |
| 18 | A proof and a worker's bytes are bounded | held when calm; **broken** by known issues | The kernel counted 1.0 to 1.6 kB for a slice, at 2^6 to 2^14 rows. Wrong replies, and fetching many keys, can take a worker past 4 KiB |
| 19 | Too few workers or a full backlog get a refusal with a hint | held | None of 116 new uploads was saved with too few workers, or with the archive down. All 6,213 answers of 429 and 503 had a hint, whose honesty was not judged |
| 20 | No verifier accepts a false proof | not decided | No forgery was tried |
| 21 | `payments` and circom admit only what is valid | not decided | `payments` did not run, and every circom batch was valid |
| 22 | `rollup` admits only signed, funded operations | not decided | Batches with a bad signature, nonce or balance failed, but only honest provers met them |
| 23 | A batch settles only with its data | not decided | No contract ran |
| 24 | A receipt hides the witness | not decided | A record cannot show that |
| 25 | What an earlier version stored opens whole | held for b62683e7; the rest is not decided | Its keys, credentials, ledger and waiting batches, in 2205. No older build ran, and no packer was killed |

Size and speed are not decided either, since the circuits were tiny. [The figures](../bench/results/figures.md) have those.

### Runs on the way

These are all the other runs. Only 1101 to 1106 and 2101 to 2106 had their proofs verified. No violation was the program's, but some changed the recorder or the judge.

| Seeds | Commit | Aimed at | Batches | Result |
|---|---|---|---|---|
| 1, four times | b62683e7 | trying the recorder out | 642 | **34 violations.** For 19, the recorder had left a field out of `tutti submit`'s uploads. The other 15 were lost ids that showed before their turn, which the judge now allows |
| 1101 to 1106 | b62683e7 | the six clusters, with fewer kinds of fault | 3,390 | none |
| 1201 to 1203, 1206, 1207, 1211 | b62683e7 | resumed uploads, forwarded replies, members, missing keys and full disks | 1,863 | none |
| 1204 | b62683e7 | 1,000 queues | | **Stopped.** The restore refused the recorder's `--last-id`, and named the least ids that it would take. The recorder now follows that advice |
| 1205 | b62683e7 | 1,000 queues, with three restores | 634 | none |
| 1208 to 1210 | b62683e7 | 27 restores, some with a mirror that came back later with its disk | 1,436 | **16 violations.** Those traced were lost proofs that the late mirror brought back, [as the manual says](../docs/operating/ledger.md#what-a-restore-loses). Once the judge allowed for that mirror, none was left |
| 1301 | 529721cb | 400 queues | | **The recorder crashed** |
| 1302 | 529721cb | keys on loan | 448 | **One queue stood still** until its folder came back. The only coordinator with its keys had been killed a second after the others started empty, which no promise covers. Later runs do not kill it |
| 1303, 1304 | 529721cb | changes of version, and 400 queues | 7,828 | none |
| 2101 to 2106 | fd0119f6 | the six clusters, with 392 faults, at a load of up to 243 | 5,940 | none |

### Tests that changed since b62683e7

The same model read each test that was changed or removed.

| Test | Is the new one as strict? |
|---|---|
| `sixteen_rollups_lose_the_leaders_zone_at_their_peak_and_only_the_largest_falls_behind` | **Slightly weaker.** On cores 1.2 times slower it allowed no refusal, and now lets one batch of the largest rollup be refused. That refusal follows [the rule of admission](../docs/internals/scheduling.md), so it is no bug, but the earlier scheduler refused none in that case. Three new cases at 1.12 allow none |
| `crowded_load`, `probe_overdue_factor` | Yes: they demand gains of 20% and 50%, in place of 5%. But their cases are made to suit, so neither shows a gain under an ordinary load any more |
| `a_layout_that_never_ends_hangs_no_worker` | Stricter: the worker's one thread must prove another queue's batch meanwhile |
| The two expected failures of a crashing batch that waits | The same behaviour is pinned, now as right and not as a bug. The program did not change, and promise 1 still has no such exception |
| `a_leader_whose_folder_stays_missing_gives_way_though_another_queue_is_busy` | Yes: its assertion stays in a test where the loan fails, and a new test covers the loan |
| `a_leader_that_fills_its_own_link_keeps_the_lead` | Stricter: its link also drops packets. The new expected failure for a buffer of 0.9 s replaces no test, but records a case that the earlier rule passed |
| Those of circom, the MSM and `rollup`'s packer | Yes: the same cases, on more threads or through another signature |

## Earlier checks

**Cases that were aimed at one weakness found more bugs than runs with random faults did.** These are eight checks of [the promises](../harness/promises.md),
oldest first. [Two more](../harness/records/promises.md), from just before the seventh, have a page of their own. All were internal to the project, and none is an audit.
*Held* means that nothing broke the promise in the cases named, and not that nothing can.

Every node was a process of its own, on one host of 32 cores that was crowded: its load was between 40 and 350 for the first commit, and
between 20 and 1,400 for the others. A check of 41bdf4c, with 13 runs, lost nothing and gave no wrong answer, but its record was not kept.

## On e5f946a

The evidence is of five kinds.

- **Runs.** Clients sent batches, cancels, resends and reads, with uploads of up to 65 s, while nodes were killed, paused, cut off, and given
  old, empty and full disks. A recorder from outside this repository kept all that they sent and got, and judged it, with 4 s of slack on times.
  Every distinct proof went through the frozen verifier. There was one queue, of payments on BN254, and four workers.
- **The harness,** as in [its README](../harness/README.md), with `--short --queues --streams`: four queues, both curves, blobs, and four workers.
- **Cases:** 81 scripts, each of which had shown a bug in 12fda12. Two still showed theirs (46 and 58), and a third a part of its own (24).
  Twelve had to be adapted to the code or to the load. Five of those were then seen to show their bug in 2e39fbd, four were seen not to, and three were not tried.
- **Experiments,** on three queues of both curves, with each kind of ledger. Their proofs were compared, but not verified again.
- **Tests** of the project's own, which are not independent. *Known issue* means that its expected failure is taken at its word.

| Seed | Coordinators | Aimed at | Requests | Batches | Proofs | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 8201 | 3 | | 12,669 | 342 | 254 | 93 | none |
| 8202 | 1 | | 4,277 | 201 | 147 | 102 | none |
| 8203 | 5 | | 17,400 | 335 | 233 | 85 | none |
| 8204 | 3 | the ledger | 9,113 | 270 | 187 | 109 | none |
| 8205 | 1 | its disk and its mark going back together | 3,358 | 5 | 3 | 1 | **it halted, and stayed down** |
| 8206 | 3 | backups and restores | 9,517 | 245 | 155 | 143 | none |
| 8207 | 3 | long faults, broken rejoins, and a ledger that goes back | 18,060 | 405 | 282 | 31 | none |
| 8208 | 3 | 4,126 random bits in coordinators' memory | 16,777 | 911 | 590 | 38 | none; 20 crashes were allowed |
| 8209 | 3 | restores, keys, tokens and a lost revocation | 7,635 | 139 | 88 | 25 | none |
| 8210 | 3 | the ledger | 7,235 | 146 | 101 | 45 | none |
| 8301, the harness | 3 | queues, neighbours, open uploads and the leader | 45,641 | 1,502 | 569 | 56 | none |
| 8302, the harness | 3 | the ledger, cuts, workers, keys, rotation and strangers | 97,042 | 1,764 | 1,261 | 126 | none |

## On 6a89fa8

Here etcd is behind a lobby, every split runs in an executor, and pruning packs idempotency keys. The recorder and the scripts were the same.

| Seed | Coordinators | Aimed at | Requests | Batches | Proofs | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 8401 | 3 | | 7,690 | 214 | 133 | 68 | none |
| 8402 | 1 | | 3,406 | 157 | 85 | 56 | none |
| 8403 | 5 | | 16,797 | 247 | 179 | 69 | none |
| 8404 | 3 | the ledger | 7,716 | 212 | 155 | 37 | none |
| 8411 | 3 | pruning: the next seed that keeps only 12 outcomes | 12,296 | 218 | 143 | 117 | none |
| 8501, the harness | 3 | queues and neighbours; it ended before its other faults | 24,132 | 525 | 287 | 7 | **29, all of lateness** |
| 8502, the harness | 3 | queues, an invalid neighbour, open uploads, poison and strangers | 28,319 | 931 | 288 | 50 | none |
| 8503, the harness | 3 | the ledger and its members' links, with one queue and no open uploads | 5,181 | 261 | 193 | 24 | none |

- **The stall.** In 8501, while one queue sent invalid batches, all four saved little for five minutes, and there were 28 epochs. No answer was wrong,
  and no batch was lost. The likely cause is the host: its load was over 500, its disk was saturated, and unrelated clusters stalled at the same time.
  Each read of a replicated ledger goes through its log, so a slow disk holds up reads too. 8502 passed the same fault at a load of 110, which does not rule a bug out.
  The first try of 8403 fell in those minutes, and its cluster did not start.
- **Cases:** 79 of the 81 held. Four of those could not be set up during the stall, and held when they were run again. The example sequencer's two were not run.
- **Experiments:** those on three queues, with a replicated ledger only; a lone disk; and three new ones, of packed keys, poisoned splits and a frozen worker.
- **Tests** were not run.

## Each promise, on those two commits

The result is the later one. If the last column is empty, nothing was repeated, and the result is only for e5f946a.
*Both* means the runs and the harness. *A lone disk* is the old or empty disk of a lone coordinator. *A snapshot* is a ledger member that is resumed with its memory.

| | Result | On e5f946a | On 6a89fa8 |
|---|---|---|---|
| 1 | **broken** | A lone disk loses its last batches (8205). After a snapshot they are left on only one disk. Otherwise held in both | Both known issues are open. The case of a snapshot ended as before. Held in both |
| 2 | **broken** | As 1 and 38. Held in both, and in the cases of a full ledger | As 1 and 38. Held in both, and in the cases of a full ledger |
| 3, 4, 7 | held | Both | Both |
| 5 | **broken** | A lone disk gave out id 2 again after 15 s, while its only worker was paused. With workers that answered it reused none (8205). Held in both | The same, after 15 s. Held in both |
| 6 | held | Both; the experiments' restores. A restore forgets the keys that came after its backup, as docs/operating/ledger.md admits | Both. 825 keys were packed while leaders, members, lobbies and executors were killed, and then restored: all 5,310 resends got their id or 422 |
| 8 | held | Both, with 12 and 40 outcomes kept | 8411 |
| 9 | held | Over 20 backups beside other faults, each restored; nine restores under live clients; the experiments; the cases of spoilt, replaced and wrong files | Eight backups in the runs, and two restores under live clients; the experiments; the cases |
| 10, 11, 12, 15 | held | Both | Both |
| 13 | held | Both. After a restore from an older backup, a later proof reads as failed, with `lost` | Both |
| 14 | **broken** | As 5: it answered 404 for a published id. Held in both | The same 404. Held in both |
| 16 | held | Both. The case of a leader that has proven nothing never failed its batch. It passed its limit of 40 s in two tries of six; in the one that was timed, a calm batch took 38 s | Both; that case, in one try of one |
| 17, 18, 19 | held | Both; the case of a lost cancel | Both; that case |
| 20, 71 | held | Batches that waited in a backup got the same bytes before and after its restore. Only one backend ran | The same experiment |
| 21 | held | Both | Both |
| 22 | held | Broken. Known issue: a frozen worker during a long upload. Held in the runs | A worker that froze 100 s into an upload was missed after 4 s, in one try. Held in the runs |
| 23 | held | Both, for kills, pauses and cuts | Both |
| 24 | **broken** | A snapshot votes, and the ledger goes back and is halted. A lone disk answers, as in 14. Held in both, and for disks of another history | A snapshot still votes, and a lone disk still answers. Held in both, and for disks of another history |
| 25 | **broken** | As 24; and known issue: a lost disk while a member is promoted. In the other runs, recovery took at most 12 s | Those known issues are open. Held in both, but for the stall |
| 26 | held | Both; the case of a paused old leader. Two members of five were not timed while down | Both; that case |
| 27 | held | Both. Repeated work was not counted | Both |
| 28, 82 | held | Both, with two disks put back; 8209 with only a revocation lost; the case of a lost cancel | 8401 and 8503; that case |
| 29, 96 | held | Flipped records in both; the cases of a bit in a record's name | Both; those cases |
| 30 | held | Kills and full disks in both; the cases of a full ledger of each kind. Power loss was not checked | Both; those cases |
| 31, 34, 35 | held | Both. The size of the cap was not measured | The runs; the harness, but without its timed cuts |
| 32 | held | Three rolling restarts in the runs; one, and a drain, in the harness | |
| 33, 100 | held | Broken. Known issue: a circuit's `split`. No node panicked in either, nor died of 30 poisoned batches, or in the cases of mirrors, tokens and certificates | 11 splits that aborted, panicked, looped, hung or ate memory ended no node and deposed no leader. Nor did the harness's poisoned batches end one |
| 36 | held | The harness's two metered kills | Three metered kills |
| 37 | held | The harness caught 27 liars of 27, and quarantined no honest worker. The case of two slices with one tag no longer makes a collision, so it shows nothing | Only the runs' seven liars; the harness had none |
| 38, 73 | **broken** | Known issue: a batch that crashes on every slice. Held for the harness's poisoned batches, and in the cases of invalid ones | Known issues: a circuit with no example, and only one worker left. Held for the harness's poisoned batches, and in those cases |
| 39 | held | The cases of a corrupt, a hostile and a hung mirror, and of a store that is down | Those cases |
| 40 | held | The cases of a lost 202, and of a gateway's page. Neither the runs nor the harness uses this client | Those cases |
| 41 | **broken** | Known issue: replays. With every worker wrong, one sent 43 KB for four slices in 30 s, over several connections. At most 1,417 bytes for a slice in the harness | The known issue is open. In that case one sent 33 KB. At most 1,449 bytes for a slice in the harness |
| 42, 43, 45 | held | Both. Only the harness checks that the hint is honest | Both |
| 44 | held | The backlog in both; the harness's open uploads. The 2 GiB was not reached | Both |
| 46 | **broken** | Known issue: a ledger grows with age. The work of checking one still grew with the square of its age, which has since been fixed. Held in the harness, and in the cases of a backup's memory and of early workers' keys | Known issue: a ledger that is not pruned. Checking 700,000 keys took 105 s. Held in the harness, and in those cases |
| 47 | not checked | It needs a fleet | |
| 48, 49 | held | Both | The runs |
| 50, 52 | not checked | They need a second release, or the deployment tools | |
| 51 | held | The harness: tokens replaced, and authorities rotated with every node killed | |
| 53 | held | Only that `tutti verify` and the frozen verifier agree on odd receipts. No forgery was tried | The same |
| 54 | held | Invalid payments in both; the cases of a private `step_in`, and of a circuit that is compiled again | Both; those cases |
| 55, 92 | not checked | No contract ran. Both are exported for keys with blobs, and a test key only if forced | |
| 56, 103 | not checked | No run or case met them | |
| 57 | held | The cases of overlapping accepts, and of a check's old notes. The audit was not run | Those cases |
| 58 | held | Broken. A stranger's silent connections to etcd shut a restarted coordinator out. Held in the harness's floods | A batch was proven while a stranger held 3,072 silent connections to the members' client ports; the floods of 8502 |
| 59, 61 | held | Both; the cases of a removed token | The harness's wrong tokens; those cases. No name was revoked in the harness |
| 60 | held | The cases of a `read` token, a worker's certificate and a coordinator's. No worker posed as another | Those cases |
| 62 | held | The cases of a forged manifest, and of `up` beside a real key | Those cases |
| 63 | not checked | No run or case met it | |
| 64 | held | The cases of `pack`, `rewind` and `prune` | Those cases |
| 65 | not checked | Only that it keeps its receipts, and stops when ids fall | |
| 66, 75 | held | The harness; the experiments | The harness; the experiments |
| 67, 78 | **in doubt** | The harness's neighbours: a flood, invalid, aborting and looping batches, open uploads and lost keys. A damaged record was not tried | Broken in the stall of 8501. Held in 8502, for invalid batches. The neighbours that abort, loop, hoard or lose keys were not timed |
| 68, 83, 84 | held | Uploads that were slow, cut off, left open or sent again, in both. The limit on time was not reached | Both |
| 69, 89 | held | Only that a batch which was sent again with a rewind shared no word with its first proof. The masks' algebra was not checked | The same |
| 70, 95 | held | The harness, which rebuilt the roots from the blobs. No batch had several blobs | The harness |
| 72 | held | 8208; flipped records and batches in both; the tests in `bad_memory.rs`. A random bit seldom hits what matters | Flipped records in both; flipped batches in the runs |
| 74 | held | One slow batch with a cadence of 3 s, in 8203 | Slow batches in 8402, 8403 and 8404 |
| 76 | held | The experiments: a dry run, a 409, and a repeated `add` | The experiments |
| 77 | held | The harness; 801 requests for others' routes, by each role, through each coordinator | The harness; the experiments |
| 79, 80, 85, 86 | not checked | No run or experiment met them | |
| 81 | held | The experiments, with a queue that was added after the backup | The experiments |
| 87, 88 | held | The experiments: a packer that was killed, one that met an invalid payment, and one padded batch | The experiments |
| 90 | held | Only by the test in `hiding.rs` | |
| 91 | held | The experiments: both ledgers' files, the marks, a backup and a receipt. A circom batch was not looked at | The experiments, with a replicated ledger |
| 93, 94 | not checked | Only sound blobs were written and read | |
| 97 | held | The harness's bits in the leader; the tests in `bad_memory.rs` | One bad point in the leader, in 8502 |
| 98, 99 | not checked | Only by the guard's tests of a fourth guard, and of a ledger from before queues | |
| 101 | not checked | No run or experiment met it | |
| 102 | held | The experiments: a list that was missing, empty or garbage; 8209 for a start without one | The experiments |

## On 48d1174

Every promise was checked, with a second checker beside each recorder's. Separate searches for bugs went through the core, the clients and
connectors, and the operator's tools. The runs had no violation.

| Seed | Coordinators | Aimed at | Requests | Batches | Proofs | Faults |
|---|---|---|---|---|---|---|
| 9001 | 3 | four queues, and live backups | 21,290 | 535 | 375 | 96 |
| 9002 | 5 | the ledger, with one queue | 19,244 | 322 | 216 | 126 |
| 9003, the harness | 3 | four queues, the ledger, open uploads, liars, keys and tokens | 53,739 | 1,977 | 873 | 104 |
| 9004 | 1 | four queues, and a restore | 8,332 | 505 | 359 | 69 |
| 9005 | 5 | four queues, and the ledger | 21,591 | 581 | 387 | 116 |
| 9006 | 3 | four queues, the ledger, backups and two restores | 18,651 | 369 | 260 | 61 |
| 9007, the harness | 3, and five members | neighbours, restarts, a rotation, two lost disks and strangers | 61,743 | 986 | 537 | 22 |

The queues spanned both curves, and one had blobs. Thirteen uploads of over 60 s were saved. The frozen verifier took every proof of the five runs and
every tenth of the harness's, and `tutti verify` took the rest.

**Cases:** 77 of the 81 held. Three could not be set up in time. The check of a ledger of 700,000 keys passed its 120 s twice, at a load of 150 to 590.

| Result | Promises | |
|---|---|---|
| **broken,** by a known issue | 1, 5, 14, 24, 25 | A lone disk, and a snapshot, were both shown again |
| | 2, 38, 73 | A crashing batch waited, with no example, and with one worker left |
| | 41 | After wrong replies a worker sent 46 KB for four slices |
| | 46 | The ledger that is not pruned was not reproduced, but was open |
| **broken,** by a new bug | 2, 4, 5, 6, 8, 9, 13, 14, 23, 25 to 28, 32, 34, 40, 41, 48, 51, 57, 60, 64, 65, 75 to 77, 85, 87, 88, 93, 102 | The searches found 26 cases. Each has [a page](README.md#bugs-by-their-cause) |
| | 96 | [A trial with a flipped bit](etcd-ledger/damaged-copies.md#the-trials) |
| held in part | 30 | No power was lost |
| | 50 | A later format is refused. Two releases were not run side by side |
| | 53, 54 | Changed receipts and invalid payments were refused. No real forgery was tried |
| | 55, 92 | The contract with blobs, on anvil. Not the governor, nor the contract without blobs |
| | 67, 78 | No record was damaged |
| | 69, 89 | No two proofs shared a word. The masks' algebra was not checked |
| | 70, 95 | No batch had several blobs |
| | 90 | Logs, but not metrics, were searched |
| | 98, 99 | Not two replicated ledgers in one list, nor an old embedded ledger |
| not checked | 47, 52, 74 | They need a fleet, the deployment tools, and a fault that no run drew |
| held | all the others | In the runs and the cases. 20, 49, 56, 63, 71, 79, 80, 84, 86, 94, 101 and 103 had experiments of their own |

## On c532b83

The promises were checked with a second checker beside each recorder's. Separate searches for bugs went through the core, the clients and
the operator's tools. Every node was a process of its own, on one host of 32 cores whose load was between 40 and 1,400.

| Seed | Coordinators | Aimed at | Requests | Batches | Proofs | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 9101 | 3 | four queues, and live backups | 20,714 | 573 | 399 | 83 | none |
| 9102 | 1 | four queues, with trace logs | 7,027 | 441 | 279 | 77 | none |
| 9103 | 5 | four queues, and the ledger | 23,348 | 453 | 301 | 73 | none |
| 9104 | 3 | the ledger and a restore, with one queue | 7,753 | 176 | 119 | 44 | none |
| 9105 | 3 | four queues, the ledger's disks, and backups | 13,783 | 351 | 224 | 61 | none |
| 9106 | 3 | four queues, with each node starting as either of two releases | 16,071 | 556 | 367 | 20 | none |
| 9107, the harness | 3 | four queues, poison, the leader, the ledger, open uploads, keys and tokens | 102,292 | 2,635 | 1,210 | 106 | **309, all of one kind: see 22 and 42** |
| 9108 | 3 | four queues, and five restores under live clients | 12,131 | 167 | 108 | 5 | none |

The queues spanned both curves, and one had blobs. Sixteen uploads of over 60 s were saved. The second checker judged every record. The recorders'
own judged 9107, and the queue `default` of 9101 to 9104. The frozen verifier took that queue's proofs in those four, and every tenth id of all the runs.
`tutti verify` took the rest.

**Cases:** scripts of earlier bugs. Of 36 that ran, 32 passed, though one of those shows 41's issue. The other 4 show known issues. There was no time for the other scripts.

| Result | Promises | |
|---|---|---|
| **broken,** by a known issue that was shown again | 1, 5, 14, 24 | A lone coordinator with an old disk gave 404 for id 2, and gave it out again after 15 s |
| | 2, 38, 73 | A crashing batch still waited after 75 s with one worker left. So did one whose circuit fails to make its example |
| | 41 | After wrong replies a worker sent 31 KB for four slices. At most 1,445 bytes for a slice in the harness |
| | 25, 32 | The drain of a silent worker was forgotten, and `up` started a revoked worker |
| | 65, 88 | The sequencer stopped at a pruned id. Two packers at once kept 11 steps of 15 |
| **broken,** by a known issue that was not tried | 4, 13, 19, 23, 28, 40, 57, 72, 82 | An upload at a paused coordinator, a cancel after a restore, a ledger that goes back with its coordinators, a very slow link, a repeated accept, and a bit in a key on its way. None of these promises was broken in the runs |
| **broken,** by a new bug | 22, 42 | While workers tried an endless witness, the status said `admitting` with fewer alive than needed: four spells of up to 11 s in 9107. In a script of its own, an upload then got 202 with one of three alive |
| | 52 | `restart.yml` restarted a member and a coordinator while a worker was down, and with `--limit` a worker while a member was down, twice each. Otherwise the project's tests of the playbooks and of the chart passed, the second on an image that was put together by hand, and with no Kubernetes |
| | 5, 8, 9, 14, 16, 18, 19, 22, 25, 26, 30, 39, 45, 48, 57, 65, 66, 75, 76, 78, 88 | The searches' 18 cases, which were not run again here. The runs met none |
| held | 3, 6, 7, 10, 11, 12, 15, 17, 21, 27, 29, 31, 33, 34, 43, 44, 49, 59, 61, 68, 81, 96 | The runs and the harness. Repeated work was not counted for 27, nor the 2 GiB reached for 44. For 81, no queue was added after a backup |
| | 35, 36, 37, 67, 77, 83, 84, 97, 100 | The harness: 11 liars of 11 were caught, and 35 poisoned batches killed no worker. The neighbours that were timed aborted or looped. An upload past its time got 408 |
| | 20, 71 | One saved batch gave the same bytes on four backends |
| | 50 | In 9106, 24 starts of a made-up next release and 26 of this one, with three rolling restarts. `upgrade.yml` went up and back under 276 batches. A later manifest was refused. No real second release exists |
| | 51 | The harness replaced tokens, and the playbooks rotated the authorities under 341 batches. Nothing was killed in the middle |
| | 56, 103 | No secret was in a file, a log, or memory at exit, on either curve. Five folders that were not private were refused, and valgrind found no branch on a secret |
| | 74 | Four times, two slow batches got uploads refused, and one was admitted within 2.0 s, at a cadence of 4 s: also beside an open upload, and with an invalid or cancelled trial |
| | 63, 64, 93, 94 | Experiments and cases: hostile wasm, the packer's files, and 16 bad blobs |
| | 80, 101 | An experiment with shared keys, and a worker that lacked one set. No worker abandoned its tasks |
| held in part | 46 | In the harness a worker took at most 91 MiB, and a member 75 MiB and 202 MiB of disk. No aged ledger was tried |
| | 47 | 256 workers proved five batches of 256 tiny slices in under 5 s each, also with 13 killed, 20 paused and the leader killed. 1,000 workers that shared four crowded cores with their coordinators proved nothing in eight minutes, and the leader changed over ten times: that shows nothing either way. The full size needs a fleet |
| | 53, 54 | Both verifiers that ran refused 20 changed receipts, and no invalid payment was proven. No real forgery was tried |
| | 58, 60, 62, 102 | Only wrong and lesser tokens, a list that was cut short, a revoked worker's connections, and a key store that changed. No flood of strangers |
| | 69, 89 | No two proofs shared a word. The masks' algebra was not checked |
| | 70, 95 | The harness, and one root that was rebuilt. No batch had several blobs |
| | 90 | The trace logs of 9102 held none of 65 reasons, and no word of a proof. Metrics were not searched |
| | 98, 99 | Two embedded ledgers, a fourth guard, etcd's data in formats 1 and 2, and one old backup. Not two replicated ledgers, nor an old embedded one |
| not checked | 55, 92 | No contract ran |
| | 79, 85, 86, 87, 91 | There was no time for their experiments |

## On a3831346

Beside this check, separate searches for bugs went through the core, the clients and the operator's tools. Every node was a process of its own,
on one host of 32 cores whose load was between 20 and 650.

| Seed | Coordinators | Aimed at | Requests | Batches | Proofs | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 9401 | 1 | three queues | 10,528 | 569 | 401 | 111 | none |
| 9402, the harness | 3 | four queues, neighbours, open uploads, poison, liars, the leader and the ledger | 65,519 | 2,397 | 1,079 | 74 | none |
| 9403 | 3 | three queues, and a restore | 21,017 | 92 | 60 | 5 | **of 1, 9 and 25: a restore was refused** |
| 9404 | 3 | three queues, live backups and two restores | 13,326 | 390 | 263 | 71 | none |
| 9405 | 5 | three queues, and a restore | 31,482 | 575 | 399 | 50 | none |
| 9406 | 3 | the ledger, live backups and a restore, with one queue | 10,107 | 178 | 137 | 75 | **one, of 33: a worker exited** |
| 9407 | 3 | three queues, live backups and two restores | 22,501 | 507 | 352 | 84 | none |
| 9408, the harness | 3, and five members | restarts, keys, tokens, a rotation and strangers, with one queue | 8,753 | 361 | 254 | 31 | **one, of 32: a 429** |
| 9409, the harness | 3 | four queues, open uploads, poison, liars, the leader and the ledger | 19,330 | 558 | 284 | 42 | none |
| 9410 | 1 | three queues, kills and workers' empty disks | 6,608 | 56 | 44 | 25 | none |
| 9411 | 1 | its disk and its mark going back together | 3,425 | 3 | 2 | 1 | **of 25 and 33: it halted, and stayed down** |

The queues spanned both curves, and one had blobs. Eight uploads of over 60 s were saved. The frozen verifier took every proof. The recorder from outside this
repository was extended to queues, backups and restores, and then caught 26 of 26 spoilt records. No seed was run twice.

- **9403 was the recorder's mistake.** It restored with the last id that a client had seen, 33, and the backup went up to 34. The restore refused, and said why.
  The recorder did not try again, so the emptied ledger stayed halted. That backup was then restored elsewhere, and held all that clients had been told. Later runs gave the higher id.
- **9406 was too.** It started a liar with the name of a task that no longer exists, and the worker refused that flag.
- **In 9408 the backlog was full.** Three uploads were sealed within 0.3 s, beside a worker's restart, and a fourth got 429. Each of the three was proven within 0.6 s.
  The harness excuses such a burst, but dated one slow upload from its start, and not from its seal.
- **9411 is the known issue of a lone disk.** Its workers answered, so no id was given out again.

**Cases:** 79 scripts of earlier bugs. Of those 69 passed, nine could not be set up, and one was stopped after 200 s with no verdict. Of the 69, that of a snapshot
shows its known issue, and that of wrong replies shows nothing: it counts only the connections that are still open.

| Result | Promises | |
|---|---|---|
| **broken,** by a known issue that was shown again | 1, 24, 25 | A lone coordinator's old disk lacked its last changes, and it halted. A member that was resumed from a snapshot voted, and the ledger went back. In the other runs but 9403, the recorder saw recovery take at most 12 s |
| **broken,** by a known issue that was not tried | 5, 13, 14, 23, 28, 82 | A ledger that goes back while all who remember are away. These held in the runs, also with two old disks |
| | 4 | An upload at a paused coordinator. Held in the runs |
| | 2, 38, 73 | A crashing batch with one worker left, or with no example. The harness's poisoned batches all failed |
| | 41 | Replays after wrong replies. At most 1,538 bytes for a slice in the harness |
| | 46 | A member's second copy, and a very small worker. In the harness a worker took at most 96 MiB. On a ledger of 200,000 ids, which a restore had skipped, a member took 518 MiB, and joined again within 32 s. Checking 700,000 keys took 48 s |
| | 30, 66, 67, 78 | A ledger that one queue fills, or that is over its quota, and a missing folder of keys. These held in the runs, for full disks and for all six bad neighbours. No power was lost |
| **broken,** by a new bug | 17, 18, 22, 26, 39, 51, 52, 60, 65, 72, 88, 91 | The searches' cases, which were not run again here. Some also break 25, 66 and 78, and 52 and 72 have known issues too. The runs met none |
| held | 3, 6, 7, 8, 10, 11, 12, 15, 16, 19, 21, 27, 29, 31, 33, 34, 42, 43, 44, 45, 48, 49, 59, 61, 68, 96 | The runs and the harness. Repeated work was not counted for 27, nor the 2 GiB reached for 44 |
| | 9, 81 | Six restores under live clients, two of them after a first try was killed. Sixteen backups were restored elsewhere, and compared with what clients had been told. An older backup, with a queue that was added after it |
| | 32 | Rolling restarts in 9401 and 9408, and the members of the ledger of 200,000 ids. The only refusal that a checker named is the one above |
| | 35, 36, 37, 75, 77, 83, 84, 97, 100 | The harness: 10 liars of 10 were caught, and 32 poisoned batches killed no worker. No upload reached its limit on time |
| | 20, 71 | One saved batch gave the same bytes after a restore, and on four backends |
| | 40, 86 | The case of a lost 202. `tutti submit -` saved an open batch once, while the leader or a standby was killed or paused. No pipe was full enough to hold a packer up |
| | 58 | The harness's flood, and the case of silent connections |
| | 64, 93, 102 | The cases of `pack`, `rewind` and `prune`; openings that were made again; a list of tokens that was empty, garbage or missing |
| | 79 | A late batch was proven and counted. Beside a full backlog, a background batch with a cadence of 5 s took 5.9 s |
| | 85 | For four slices, a worker sent at most 2,126 bytes if the batch was open for 1 s, and 2,720 if for 45 s |
| held in part | 53, 54 | Two verifiers agreed on odd receipts, the contract refused changed ones, and no invalid payment was proven. No real forgery was tried |
| | 55, 92 | On anvil, the contract with blobs settled three batches. It refused a stranger, a repeat, a skip, another id or count, and wrong or missing blobs. Not the governor, nor the contract without blobs |
| | 57, 62 | The cases of late and overlapping uploads, of a check's old notes, and of a key store that changed. The audit was not run |
| | 69, 89 | Two proofs of one statement shared no word. The masks' algebra was not checked |
| | 70, 95 | The harness, and a root that was rebuilt from the chain's blobs. No batch had several blobs |
| | 74 | One slow batch in each of 9401 and 9406, but no refusal was timed |
| | 76 | A dry run, and repeated changes, also as leaders died. Every queue fitted, so none got 409 |
| | 87 | A packer that was killed, and one that met an invalid payment. None died just after the seal |
| | 90 | Metrics, and logs at the default level, held neither a failure's reason nor a word of a proof |
| | 94 | Four files that were not the encoding. No payment lacked funds |
| not checked | 47, 50 | They need a fleet, and a second release |
| | 56, 63, 80, 98, 99, 101, 103 | No run, case or experiment was aimed at them |

## On d8f8e9c5

Every node was a process of its own, on one busy host of 32 cores. The evidence is of three kinds:

| Evidence | What it is | To repeat it |
|---|---|---|
| The harness | [The fault harness](../harness/README.md) of this repository | `cargo xtask faults --seed N`, with the run's queues and faults |
| The runs | A second recorder kept all that clients sent and got, while nodes were killed, paused, cut off, and given old, empty and full disks | Not possible: that recorder is not in this repository |
| The cases | Scripts, each of which had shown a bug | The scripts are not in this repository. Each bug's page in the journal names a test that is |

### The runs

| Seed | Coordinators | Aimed at | Requests | Batches | Proofs | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 9501 | 1 | three queues, and a restore | 7,660 | 517 | 381 | 92 | none |
| 9502 | 3 | three queues, and live backups | 21,170 | 625 | 435 | 61 | none |
| 9503 | 5 | three queues, live backups and a restore | 33,762 | 555 | 401 | 46 | none |
| 9504 | 3 | the ledger and live backups, with one queue | 7,962 | 130 | 91 | 94 | none |
| 9505, the harness | 3 | four queues, open uploads, poison, liars, the leader and the ledger | 16,912 | 539 | 263 | 42 | none |
| 9506, the harness | 3, and five members | a rolling restart, keys, tokens, a rotation and strangers, with one queue | 8,341 | 349 | 254 | 31 | none |
| 9507 | 3 | three queues and restores, but it drew only kills | 12,812 | 362 | 253 | 73 | none |
| 9508 | 3 | three queues, eight restores, and few or slow workers | 12,501 | 179 | 107 | 14 | none |

The queues spanned both curves, and one had blobs. The frozen verifier took every proof. No seed was run twice, and no run is left out.

Two checkers judged the second recorder's six runs, and neither found a violation. The checker that knows of queues and restores caught 25 of 26 records
that were spoilt on purpose. It lets a batch show as lost more freely than docs/operating/ledger.md does, but no batch showed as lost. Both checkers miss a refused upload that was saved,
if an upload that got no answer can account for its id. In these six runs every id had its 202.

71 cases ran and passed, and 14 were not run. Of the 71, the case of a snapshot shows its known issue, and the case of wrong replies shows nothing, since it counts only
the connections that are still open. Four more cases showed known issues again.

### Each promise

| Result | Promises | |
|---|---|---|
| **broken,** by a known issue that was shown again | 1, 5, 14, 24, 28, 82 | A lone coordinator with an old disk gave 404 for a published id, and gave it out again. So did a replicated ledger that went back with all its coordinators. The only worker that remembered was paused. A new worker made up the count of `--workers`, so that took 1 s and 4 s, and not 15. These held in the runs, also with two old disks |
| | 25 | A member that was resumed from a snapshot voted, and the ledger went back and was halted. Its other known issues are taken at their expected failures' word: a lost disk during a promotion, a read error, and a member that joins late. In the runs the recorder saw recovery take at most 12 s |
| | 4, 23 | An upload that ended at a paused coordinator got id 3, and a later one id 2. Held in the runs |
| | 2, 38, 73 | A crashing batch still waited after 45 s with one worker of three, and failed once a second came. The circuit with no example is taken at its expected failure's word. The harness's poisoned batches all failed |
| **broken,** by a known issue that is taken at its expected failure's word | 13 | It follows from an id that is given out again, but the second outcome was not read. Held in the runs |
| | 17 | Two slices that crash. With one, the reason named the earlier invalid payment in 16 tries of 16. Held in the runs |
| | 37 | An honest worker whose link keeps breaking. The harness caught 4 liars of 4, and quarantined no honest worker |
| | 41, 85 | Replays after wrong replies. At most 1,461 bytes for a slice in the harness. For four slices, a worker sent at most 1,691 bytes if the batch was open for 1 s, and 2,766 if for 45 s |
| | 46 | A member's second copy, and a very small worker. In the harness a worker took at most 92 MiB, and a member 120 MiB and 186 MiB of disk. No aged ledger was tried |
| | 30 | A ledger that is over its quota, and a lone disk that pruning does not free. Held for kills and full disks in the runs, and in the cases of a full ledger. No power was lost |
| | 39, 66, 67, 78 | A missing folder of keys, and a ledger that one queue fills. Held in the runs, and in the cases of hung and damaged mirrors. Only the neighbour with invalid batches was timed |
| | 72 | A bit in a bid's length or tag. Held for flipped records and memory in the runs, and for a bit in a revoked name |
| **broken,** by a known issue that has no test | 52 | `helm rollback`, at the known issues' word. Neither the playbooks nor the chart ran in this check |
| held | 3, 6, 7, 8, 10, 11, 12, 15, 16, 18, 19, 21, 22, 26, 27, 29, 31, 33, 34, 42, 43, 44, 45, 59, 61, 68, 96 | The runs and the harness. Repeated work was not counted for 27, nor the 2 GiB reached for 44. They were not judged while a known issue above was shown |
| | 9, 81 | Ten restores under live clients. Fifteen backups were restored elsewhere, and compared with what clients had been told. An older backup, with a queue that was added after it |
| | 32, 48, 49, 51 | Rolling restarts in 9501, 9503 and 9506. In 9506 keys were changed, also as the leader died, tokens were replaced, and the authorities were rotated with every node killed |
| | 35, 36, 75, 77, 83, 84, 97, 100 | The harness: 20 poisoned batches killed no worker. For 97, only flipped bits in a coordinator's memory, in 9501 and 9502, and the case of false refusals. No upload reached its limit on time |
| | 20, 71 | One saved batch gave the same bytes after a restore, and on four backends |
| | 40, 86 | The cases of a lost 202 and of a slow link. `tutti submit -` saved an open batch once, while the leader or a standby was killed or paused. No pipe was full enough to hold a packer up |
| | 58 | The harness's flood, and the case of silent connections |
| | 64, 88, 91, 93, 102 | The cases of `pack`, `rewind` and `prune`; a padded batch, and left-over steps behind a link; the modes of both ledgers' files, a backup and a circom batch; openings that were made again; a list of tokens that was empty, garbage or missing |
| | 79 | A late batch was proven and counted. Beside a full backlog, a background batch with a cadence of 5 s took 5.8 s |
| held in part | 53, 54 | Two verifiers agreed on odd receipts, the contract refused changed ones, and no invalid payment was proven. No real forgery was tried |
| | 55, 92 | On anvil, the contract with blobs settled three batches. It refused a stranger, a repeat, a skip, another id or count, and wrong or missing blobs. Not the governor, nor the contract without blobs |
| | 57, 62 | The cases of late and overlapping uploads, of a check's old notes, and of a key store that changed. The audit was not run |
| | 60 | The cases of a `read` token and of a worker's certificate. No worker posed as another |
| | 65 | The sequencer kept its receipts, and left another queue's chain alone. No crash or reorg was tried |
| | 69, 89 | Two proofs of one statement shared no word. The masks' algebra was not checked |
| | 70, 95 | The harness, and a root that was rebuilt from the chain's blobs. No batch had several blobs |
| | 76 | A dry run, and repeated changes, also as leaders died. Every queue fitted, so none got 409 |
| | 87 | A packer that was killed, and one that met an invalid payment. None died just after the seal |
| | 90 | Metrics, and logs at the default level, held neither a failure's reason nor a word of a proof |
| | 94 | Four files that were not the encoding. No payment lacked funds |
| not checked on this commit | 47, 50 | They need a fleet, and a second release |
| | 74 | The two slow batches came at a cadence of 90 s, so no refusal was timed. An earlier check found that it held |
| | 56, 63, 80, 98, 99, 101, 103 | No run, case or experiment was aimed at them. An earlier check found that they held, 98 and 99 in part |

## On 200c47dc

**Nothing was lost, and no answer about a batch was wrong. The alarm for a failed archive outlasted the fault.** The recorder, queues and faults are those of
[a fleet that changes](../harness/records/promises.md#a-fleet-that-changes). This program had no cross-checking of replies yet. The host's load was about 20 for 9701, and up to 410 for 9703.

| Seed | Seconds of faults | Coordinators | Requests | Batches | Proofs | Violations |
|---|---|---|---|---|---|---|
| 9701 | 130 | 1 | 4,287 | 273 | 206 | none |
| | | 3 | 3,131 | 310 | 241 | none |
| | | 5 | 3,181 | 319 | 256 | none |
| 9703 | 130, then trials | 1 | 4,125 | 235 | 176 | **107** |
| | | 3 | 3,072 | 268 | 224 | **107** |
| | | 5 | 2,614 | 256 | 204 | **107** |
| 9704 | 10, then trials | 1 | 408 | 47 | 40 | **107** |
| | | 3 | 432 | 50 | 43 | none |
| | | 5 | 376 | 49 | 44 | none |

`tutti verify` took all 1,434 proofs, and the frozen verifier one for each key in each run. Seed 9702 ended at a mistake in the recorder.
A *trial* has one fault, on a cluster that is otherwise calm.

| Result | Promises | |
|---|---|---|
| **broken** | 22, 107 | The archive's folder was moved away and put back. `tutti_archive_behind` then stayed 1 for 120 s, with no batches. A lone coordinator kept the fault, in its status too, until the next batch. A replicated ledger caught up, but a read of a pruned outcome had called the archive damaged, which is the likely cause. In 9704 no such read failed, and its gauges fell within 1.2 s |
| undecided | 41, under random faults | The outcomes' `bytes_per_slice_max` reached 8,957. That count may include other queues' replies and new connections. `bytes_per_worker_max` reached 63,781 |
| held | 1–8, 10–19, 21, 23–25, 33, 34, 37, 43, 66, 113–115, 119, 134 | The runs. An id that was ahead got 409 after 5.0 s |
| | 104–106, 108, 112 | In 9704 every node was killed just after a 202. Members got old disks, and all others empty ones. Everything was back within 5 s, and the archive kept no body. With no archive, a pruned outcome got 503 |
| | 41, in trials | By the kernel's count in 9703, the busiest worker sent 20 to 26 KB for 36 to 45 slices, and at most 28.4 KB beside a straggler |
| held on a small scale | 35, 151, 152 | In 9703, calm waits were 0.2 to 0.6 s. They stayed under 0.6 s with a frozen or crawling worker, and over four slots in which two workers left. Nothing was refused |
| | 26, 139 | With the leader's zone dead, the batch in hand took at most 2.0 s, with no refusal |
| | 157, 161 | The first status showed a dead member. Six batches that overlapped were charged 89 to 97% of the workers' CPU time |
| not checked | 144, 150, 153–156, 158–160, and the rest | Only tests cover the new ones |

Seed 9711 repeated the whole check on `64489687`, with 1, 3 and 5 coordinators: 741 batches and 600 proofs. Only 107 was broken, in the same way, and that is now [a known issue](../docs/known-issues.md).

The suite then met an older race. A coordinator that no worker serves must give no id, but counted a worker that had linked and not yet spoken as serving. For those milliseconds the coordinator accepted a batch.
A link now counts as serving only once its worker has named a leader, which a worker does after telling of any conflict.

## On 55409c0c

An independent test recorded clients on tiny circuits. Its checker caught 24 of 24 planted faults. No batch was lost, no id was given twice, and all 4,091 proofs verified.

| Ledger | Faults | Requests | Batches | Violations |
|---|---|---|---|---|
| three members, no archive | 33: power cuts; full, frozen and dead disks; clocks | 19,284 | 815 | [a stale list of queues](bugs/queues-older-than-a-receipt.md); a panic of etcd's |
| embedded, no archive | 19 of the same | 10,267 | 1,016 | none |
| three members, S3 | 17 ordinary ones | 8,621 | 708 | none |
| embedded, a folder | 31 ordinary ones | 11,984 | 832 | none |
| embedded, no archive | 31: slow or failing syncs and writes; power cuts | 7,294 | 586 | four repeats got 503 while the disk said that it was full |
| three members, a folder | 43 of those, and full and frozen disks | 10,323 | 650 | the stale list |
| five members, no archive | 16 power cuts and faults of disks | 14,891 | 306 | a panic of etcd's |

Cases that were aimed at one weakness found 28 more bugs in that commit. Tests of the fixes that followed found 31, nearly half of which the fixes had brought in.

## On b2e580e2

An independent test made 13 recorded runs on tiny circuits: 172,141 requests, 5,520 batches and 391 faults. They had one, three and five coordinators, with a folder, a bucket and no archive, and with and without `--serve-without-archive`.
The checker caught 24 of 24 planted faults. In the records no batch was lost and no id was given twice, and all 4,590 proofs verified.

| Result | Promises |
|---|---|
| **broken** in the records | 75 and 113, by [a repeat in a removed queue](bugs/repeat-got-404-in-a-removed-queue.md); 26, on [an aged ledger](bugs/aged-ledger-stalled-after-its-leaders-death.md); 15, between two lone coordinators on one archive |
| **broken** only by cases that were aimed at one weakness | 1, 5–8, 13, 14, 16, 19, 22, 25, 45, 72, 98, 104, 105, 108, 152, 171, 177, 210 |
| held | 2–4, 10–12, 21, 23, 33, 43, 66, 112, 114, 162, 202 |
| held in the part that was checked | 17, 18, 24, 27–29, 31, 34, 37, 40, 42, 44, 49, 59, 61, 68, 73, 76, 77, 82, 83, 86, 90, 91, 106, 107, 115, 127, 129, 156, 188, 199, 204–206, 219, 229, 268 |
| not decided | the rest |

Aimed cases found 32 bugs in that commit. Tests of the fixes that followed found more than that, and the fixes had brought most of those in. Several fixes were undone.

### Leads about recovery that are settled

| Lead | Result |
|---|---|
| A value that is damaged before a checkpoint stays in the archive | [True](bugs/damaged-value-stayed-in-a-checkpoint.md) |
| A key that the store has lost gets a second id | [True](bugs/lost-key-got-a-second-id.md) |
| The loss of `pruned/QUEUE` spreads | False. Reads and prunings fail until the audit mends it: `a_lost_record_of_a_pruning_gives_no_wrong_answer_and_does_not_spread`, `a_catch_up_keeps_the_archives_record_of_a_pruning` |
| A folder's entry is read before it is synced | [True](bugs/entry-was-shown-before-its-folder-was-synced.md) |
| Backups are refused after restores that lost nothing | [True](bugs/recovery-left-three-dead-ends.md) of a backup that cannot read the archive. An independent test saw no other refusal in 96 rounds |
| A late backup does not bring a queue's settings back | True, and [meant](etcd-ledger/limits-of-recovery.md#a-queues-settings-in-a-late-backup). The nine lost proofs did not show again, in four runs |
| Two histories have different keys under one index | [True](bugs/tip-trailed-a-late-standbys-copies.md) |

## On e218c0a0

An independent test made five recorded runs on tiny circuits: 83,615 requests, 2,525 batches and 147 faults. They had an embedded ledger with a folder, and three members with SeaweedFS or no archive.
The faults included power cuts on ext4, full disks, slow and failing syncs, and clocks that jumped by up to 35 days. All 2,176 proofs verified.
The checker caught 23 of 24 planted faults in one record, and the last in another. In the record with no archive it missed a removed outcome, so that run is weak evidence for promise 2.

| Result | Promises |
|---|---|
| **broken** in the records | 25 and 30, by a power cut just after the members' folders had been copied. etcd also panicked on a full disk, and its guard restarted it |
| **broken** only by cases that were aimed at one weakness | 1, 5, 104, 105 and 171, by an entry of the archive that showed before it was synced; 73 and 173, by [a large state](bugs/large-state-deposed-each-leader.md) |
| held in the other four records | 2–4, 6–8, 10–16, 19, 21, 23, 43, 66, 108, 112–114, 162, 202 |
| held in the part that was checked | 17, 18, 22, 24, 26–29, 31, 34, 37, 40, 42, 44, 45, 49, 59, 61, 68, 75–77, 82, 83, 86, 90, 91, 106, 107, 115, 127, 129, 156, 188, 199, 204–206, 219, 229, 268, B8, B16, B17 |
| not decided | the rest. No run had five members, `--serve-without-archive`, bad bits or lying workers |

Tests of the clients and of the operator's tools found six more bugs in that commit.

## On 56ca3a91

An independent test made eight recorded runs on tiny circuits: 86,031 requests, 3,377 batches and 216 faults. They had one, three and five members, a folder, a bucket or no archive, `--serve-without-archive` in four, bad bits and lying workers.
All 2,830 proofs verified. The checker caught 25 of 25 planted faults in two records, and missed one in each of two others. After the runs, one rule was loosened to allow the documented notice of a replaced copy.

| Result | Promises |
|---|---|
| **broken** in the records | none |
| **broken** only by cases that were aimed at one weakness | 15 and 24, by the epochs of an outage; 25, 72, 73 and 174, by a bad bit in an entry's name |
| held | 1–8, 10–14, 16, 19, 21, 23, 33, 43, 66, 108, 112–114, 162, 202, B1–B5, B18 |
| held in the part that was checked, or on few cases | 17, 18, 22, 26–30, 34, 37, 40, 42, 44, 45, 49, 59, 61, 68, 75–77, 82, 83, 86, 90, 91, 96, 97, 104–107, 115, 127, 129, 145, 156, 177, 182, 188, 199, 204–206, 215, 219, 229, 268, B8, B16, B17 |
| not decided | the rest |

Aimed cases found 18 bugs in that commit: three in the core, eight in the clients and connectors, and seven in the operator's tools.

## On 5808047e

An independent test made 15 recorded runs on tiny circuits: 151,513 requests, 7,521 batches, 374 faults and 120 backups. No acknowledged batch or proof was lost, and no id was given twice. All 6,203 proofs that it tied to a body verified.
The runs had an embedded ledger, and three or five members, with a folder, a bucket or no archive, and with restores. Three had `--serve-without-archive`, which an embedded ledger refuses.

Of 32 kinds of planted fault, the checker caught 28, 27 and 26 in three records, and three plantings were not possible. It always misses a needless refusal, a reason that names the wrong slice, an absurd `Retry-After`, and a read that hangs.
After the runs it was loosened, to allow three documented things after a restore with `--last-id`: 410 for a waiting batch's cancel, `lost` on such a batch, and a removed queue that needs `--new`.
One complaint of an unjust quarantine was put down to the test's own jump of a clock.

| Result | Count | Promises |
|---|---|---|
| **broken** in the records | 2 | 22, 33 |
| **broken** by a known issue whose expected failure was run | 37 | 1–2, 5, 9, 13–15, 17, 23, 25–26, 41, 46, 49–50, 69, 71–72, 77, 79, 89, 98, 109, 113, 128, 147, 163, 165, 176, 180, 195, 197, 263, B1, B5, B6, B18 |
| **broken** by a known issue or a limit, by reading | 35 | 3, 6, 8, 11, 16, 19, 21, 24, 28–29, 38, 61, 67, 73, 78, 82, 96, 105, 107, 132, 136, 138–141, 148, 152, 155, 158, 171, 177, 182, 210, 259, B2 |
| held | 10 | 4, 7, 10, 12, 112, 114, 162, 202, B3, B4 |
| held in the part that was checked | 45 | 18, 20, 27, 30–31, 34, 37, 40, 42–45, 59, 66, 68, 75–76, 81, 83, 86, 90–91, 104, 106, 108, 115, 127, 129, 145, 156, 175, 184, 188, 194, 199, 204–206, 215, 219, 229, 268, B8, B16, B17 |
| not decided | 159 | 32, 35–36, 39, 47–48, 51–58, 60, 62–65, 70, 74, 80, 84–85, 87–88, 92–95, 97, 99–103, 110–111, 116–126, 130–131, 133–135, 137, 142–144, 146, 149–151, 153–154, 157, 159–161, 164, 166–170, 172–174, 178–179, 181, 183, 185–187, 189–193, 196, 198, 200–201, 203, 207–209, 211–214, 216–218, 220–228, 230–258, 260–262, 264–267, B7, B9, B10, B11, B12, B13, B14, B15, B19, B20 |

Promise 22 broke by [a backlog that was too low](bugs/restored-ledgers-backlog-was-too-low.md), and 33 by [two exits](bugs/two-exits-that-nobody-asked-for.md). Where the checker has a rule for a promise that a known issue breaks, the records kept it.
The runs had no settler, payments, upgrade, joined worker or zone, and bear on no speed.

## Later leads that are settled

| Lead | Result |
|---|---|
| A restored ledger whose archive is lost refuses an older replica at another path | True, as a stall. The status says "this is an old copy". `restore --last-id` onto the same disks cures it, and nothing was lost |
| The example sequencer's empty batch is cancelled, and the next block is settled with no receipt kept | True, and harmless: the contract and the receipts ended in one state. Meanwhile the settler wrongly advised a rewind |
| A list of API tokens that is cut at a line's end passes for whole | True by the code, and not run. It can only shut tokens out |
| `restore` takes an archive inside the `--data-dir` | True, and harmless. It writes nothing there, and the coordinator refuses to start until the archive is moved |
| After a change to keys of another chain, `tutti submit` takes a killed run's batch for void | True: it saved the file again, which with `--rewind` could abandon later proofs. Fixed: proofs under other keys show no rewind, so it saves nothing and says why. `a_submit_that_is_run_again_takes_another_chains_proof_for_no_rewind` |
| After a `rewind` that could not cancel, the example sequencer's `run` against another cluster cancels that cluster's batches | True. Fixed: `sealed.json` names each batch's ledger. An entry from before that still goes by its queue alone. `a_run_against_another_cluster_cancels_none_of_its_batches` |
| `tutti payments rebuild` replaces undo records with no `.cut` note | True: `prune` then deleted a record that `--keep` covered. Fixed. `a_rebuild_with_another_cut_lets_no_prune_delete_what_is_to_be_kept` |
| The manual's Python client dies on a 503 whose `Retry-After` is a date | True. Fixed, and `the_python_client_outlasts_a_503_in_html` now sends such a date |
| The manual's clients stop at a gateway's 404 | By reading, only if the gateway sends it as `application/problem+json`. They then stop with that error, and claim nothing about the batch |
| A gateway that replaces the body of a coordinator's 404 stops the settler | By reading, the client takes no such answer as final, and asks again. That is meant: the alternative is to deny a batch on a gateway's word |
| A lost body's note of absence outlasts the body's return | Not so, by reading: the note goes when the body is read, and a body that is sent again has a new name |
| Each doubt of an upload gets a new deadline | By reading, only the first does, until a later term shows that the upload was not saved. So each further 15 s takes a new term, and no answer is wrong |
| A 429 counts unsaved uploads as waiting for their proofs | True by reading, for the moment of their save. They do hold places in the backlog, so the refusal is right |

Thirteen more leads were about the ledger on etcd, its guard and its restores. That code is gone, and they were not tried on the one log.

The last three leads were all true:

| Lead | Result |
|---|---|
| Once a queue's last proof is another circuit's, the settler settles none of the earlier payments, even with `--hold-after` | Fixed for `--hold-after`: `held_back_before_another_circuit`. Without that flag the settler still stops, since it may have been given the wrong queue |
| A liar whose two errors cancel in the proof gets a sound worker quarantined, since `convict_author_of_wrong_sum` judges a sum by the replies in the proof | [Fixed](bugs/errors-that-cancelled-convicted-a-sound-worker.md) |
| `tutti payments rewind`, given a queue with no proof, goes to the genesis if the queue that proved its batches was removed | A known issue. The command looks for a proof of the state in each other queue, and no route lists the removed queues. The cure is such a route |

## Tests that changed with the fixes of losses and wrong answers

This is a model's review of the tests and checkers that changed between f2d7d8c3 and aa717a79. It is no audit. That model had written none of those changes, and judged most by reading. It wrote the changes that are marked *tightened*, which have had no second reader.

### The fault harness

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| A sender whose `POST` is refused for the chain sends it under the next id | It was outdated: no such `POST` is saved now | **Weaker.** Batches still fail off the chain. But the sender leaves at the first 429, so it seldom meets the final 409 |
| Those refusals are exempt in restarts and beside a bad neighbour | Outdated | It was weaker, since the new check believes the refusal's words. *Tightened:* `may_be_a_misfit` ends the exemption where the record shows that the batch fitted. During other faults, only the words are checked |
| They are exempt from "only a full backlog gets 429", and may get 409 | Outdated | As strict for every other refusal |
| A `PUT` that may repeat a lost `POST` was exempt from all checks of ids | Yes: the same bytes under the same id are a repeat | It was weaker. *Tightened:* the id must be no other batch's, and newer than all that had shown before that `POST` |
| The outage's batches rewind | Outdated | Yes. Otherwise a refusal for the chain would pass for one for the shortage |

### The ledger, the members and the model

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| A takeover may make 16 calls to the archive, and not 12 | No | **The product is dearer,** by [the second look](one-log/pauses.md). An aged ledger is held to a new one as before |
| The expected failure with a very deep buffer tries 20 Mbit/s too | No, but one speed shows little | Yes. **The fault has moved, and spread a little.** Of 18 links, with 20 to 100 Mbit/s and buffers of 0.5 to 1 s, a sound leader is accused on 10, and was on 8. It no longer is at 100 Mbit/s. It newly is at 50 from 0.7 s, and at 20 with 0.5 s |
| `a_repair_keeps_what_a_silent_mirror…` demands a refusal | Yes: that repair guessed | Yes, and the referee still judges the end. The cost is a wait for that mirror |
| `mirrors_refuse_an_entry_of_a_closed_era` has one more fault, and `new_mirrors_count_only…` cuts by the disk | The second look would have hidden their rules | Yes, by reading |
| `a_hole_beneath_unconfirmed_terms…` loses the mirrors too | Outdated: a bidder finishes the earlier `Term` | Its assertions are the same |
| `an_abandoned_proof_is_not_found…` and `both_groups_go_back…` expect a refusal first | Yes: they let an id pass that was too low | Stricter. The old cases follow |
| `a_hole_in_every_copy…` leaves the evidence out of its comparison | Outdated | Yes. Every earlier object is still compared |
| `a_stored_ledger_opens_whole` leaves out `backup-end` | In part: it served a backup as the archive | **Weaker, and the product was worse when this was read.** An archive that began as a copied backup keeps that object, and no longer opened |
| The simulation's operator answers a restore's questions with the lower `--at`, and with `--lost` when no fault is under way | Outdated | Yes for losses: it takes the riskier answer, and the referee has no new excuse for it. Nothing checks that a question was needed |
| `forget_ids_after` forgets cancels too | Yes: it forgot those ids' batches and outcomes already | Yes |
| `a_waiting_batch_may_rewind…` expects batch 5 to rewind | Yes: it abandons a proof | Yes |
| The members' oracle writes a label if none was ever written | It demanded that an unreadable journal count as empty | Yes once a ledger exists. Before that, such a member now waits |
| The model excludes mirrors that go back to a loser in a paused write's slot | Yes: it ended all writes at a refill | The old model had no such write, so no old fault is gone. **The excluded fault loses a confirmed entry,** and is [a limit](limits.md#a-write-that-stays-paused-while-copies-go-back-again-and-again) |
| The model lets both groups' faults take a body that has not been listed | Yes: its refill copied open uploads, as the code's does not | **Weaker.** It assumes that no client has the id by then, but a repeat or a read can get it |
| The model's searches | No | **Weaker.** Six that were complete now run out of time, with no violation. A restore that keeps the archive's last entry is not modelled |
| The mutants' rows follow moved code | Outdated | No mutant is gone, and two rows are new. This review ran none |

### The API and its clients

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Batches that fit nowhere name the next id or rewind, in `Cluster::hold` and six files | Outdated | Yes: the assertions are the same |
| `uploads_that_overlap…` demands the chain's order | It accepted that a valid batch failed | Stricter on order. **Weaker on refusals:** it repeats a `POST` after a final 409. Valid batches [did get one](bugs/post-guard-refused-too-much.md), and `order.rs` now has those cases |
| In `order.rs`, a skip and a failed batch's child are refused, and 429 replaces 503 | Outdated | Yes. The child must get a final answer beside a silent coordinator and an open upload |
| An upload that broke off gets 408, and a passed limit gets `over_limit` | Yes | Yes |
| `--check-memory` is 512, and not 100 | The program refuses less | Yes: the same poison must meet the limit |
| `a_stranger_s_answer_is_an_error` became `no_answer_of_a_gateways_ends_any_call` | Yes | Stricter |
| Mocks send `source` and `Tutti-Ledger` | Outdated | **Weaker across versions:** those tests no longer show the client an earlier coordinator's errors |
| `a_date_in_retry_after…` counts attempts, and not refusals | A gateway's answer is no refusal now | Yes |
| A crowd's threads get time to set their priority | Yes: it raced | Yes, and a proving thread must now exist |
| The README's known issues count in no budget of words | It could keep a bug off that list | Looser, and meant |

### The settler, the sequencer and the wallet

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `Rollup::check` and other cases expect a withdrawal at a fork | Yes: a peer could still settle the abandoned batch | Yes. Counts that were exact still are, but `two_at_once` allows one or two. **The product is dearer** by 0.004 ether and a block for each start at a fork |
| `killed_at_every_step` stopped killing at the fork | No | It was weaker. *Tightened:* the withdrawal is killed at every request, and so are a change of verifier and the batch after it, on a chain with no fork. **The product is worse:** a settler that dies in every block never passes a fork, and pays in each life |
| A broken node or a missing contract makes the settler and the sequencer wait | In part: a node may only lag | The words and the secrets are still checked. **A mistyped address no longer ends the program** |
| The frozen contract has a stage of its own, and the figures for gas follow the new formula | Outdated | Yes. The contract's limits for Osaka are the same |
| The sequencer's stand-in derives its blocks' hashes, and the real chain's test mines past the old finality | Yes: no chain keeps a hash for other contents | Yes |
| The wallet must succeed on a pruned node, and not fail | Yes | Stricter |
| The wallet's odd signer draws random nonces | Yes: two forms of one signature are no difference | Yes |
| The wallet's result precedes its warning, a hash shows twice, and the dead node's case has moved | Outdated | Yes |
| Two scripts of an independent test, about a fast clock, add `--lost` to a restore | Outdated: a restore needs every mirror | Yes: nothing else in them differs |

### Tests that could fail by chance

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `wide_slices_per_core` takes the median of 24 seeds, and not the mean of 8 | Yes, by [its margins](simulator.md): the slow seeds decided it | The case, the bound and the first eight seeds stay. It no longer sees harm to a minority of seeds |
| `a_standby_gives_the_status_though…` bears one round with a problem in a served status | Yes: a stalled standby rightly says so | Yes for refusals. A false problem must now show in two rounds |
| A worker's priorities are compared with its launcher's, a full disk must be named in full, and a returning mirror has an outcome only in a pack | Each could pass with no cause | Stricter |
| The simulator's referee knows `over_limit` | Outdated | Yes |

## What clients saw at `f2d7d8c3`

An independent test, which a model wrote and ran, recorded every request and answer of 23 runs, and judged the record afterwards. Its checkers caught all 45 faults that were planted in records.
The circuits were tiny, the bucket was a mock, and the machine was crowded. The runs had one, three or five coordinators, with each kind of archive.

| Requests | Batches | Proofs | Faults | Restores |
|---|---|---|---|---|
| 217,267 | 21,571 | 16,785 | 304 | 62 |

| Promise | Verdict |
|---|---|
| A saved batch gets an outcome, in order, and no id is given twice | Held |
| Each proof fits its batch, and no answer is stale | Held |
| Refusals, cancels, resumed uploads, and changes of queues and keys | Held |
| A repeat gets its first id | **Broken** once in 7,370 beside restores, and never in 60,946 otherwise |
| The chain | Held in the cluster. **Broken** by `submit`, which dropped `--rewind-from` beside a key |
| A following backup is current, whole and bounded | Held in the runs. **Broken** by three aimed tests |
| The cluster works again after a fault | Held, 245 times. The slowest took 47 s |
| The status | Held, but for a false "make room" after an outage, and 5 s of 503 on a slow disk |
| A takeover's time | Held in the only four lone cases |
| Speed, scale, workers' bytes and hiding | Not decided |

Each broken promise has been fixed since, and has a page in [bugs](bugs/). The runs have not been repeated on the fixed code.

## An hour behind a failing provider

The wallet's wide test ran for an hour with seed 7, and its referee found nothing wrong. It made 3,301 steps, killed wallets 1,799 times and the other programs 567 times, and gave 78,756 calls to the node a fault.
It ran before the later fixes of stopped deposits, of the search for an account, and of the sequencer's start. Only short runs have met those.
