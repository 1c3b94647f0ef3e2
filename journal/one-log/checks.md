# The one log, checked on real processes

A model that wrote none of the ledger read its code, aimed faults at what the docs promise, and checked a record of what clients sent and got.
**This is a model's check of under an hour, and no audit.**

The random faults found no wrong answer. The aimed ones found six ways to lose data or to give an id out twice, and all six are fixed. Three lay
where a command says that a copy is whole, and all of those needed either packs or a kill just after a write.

All ran on one overloaded machine, over loopback, with one worker and a circuit of 2 slices of 64 rows. A bucket was the mock in
`tests/known_issues`. The scripts were scratch, and are not kept.

## The record

Clients posted with idempotency keys, named ids, repeated old uploads, cancelled, read, listed and streamed, through every coordinator. One fault ran at
a time, and the next came only once every copy was whole again. The faults were:

- Kills and pauses of the leader, of any set of nodes, and of all. One pause lasted for up to 330 batches, so that the leader's slot was freed.
- Mirrors that were emptied or put back, both while stopped and under their processes.
- An archive or members that were put back, also under a paused leader, or that were lost and filled by `init --new-archive`.
- Two repairs at once, a killed repair, a killed `mirrors 1` and then `mirrors N`, and backups.

| Build | Coordinators | Archive | Calls | Ids | Faults | Result |
|---|---|---|---|---|---|---|
| Shortly before `ff079b0f` | 3 | Folder | 11,232 | 1,244 | 11 | Not whole in 120 s (finding 9), so the final lists were not read |
| The same | 3 | Members | 7,582 | 824 | 15 | No violation |
| The same | 1 | Folder | 7,262 | 1,217 | 23 | No violation |
| About `a3443c25` | 3 | Bucket | 18,550 | 2,911 | 30 | No violation |
| The same | 1 | Members | 12,397 | 2,486 | 37 | A part of a body stayed (finding 12) |
| The same | 5 | Folder | 14,155 | 1,545 | 24 | No violation |
| The same, with restores | 3 | Folder | 10,354 | 1,476 | 6 | Finding 13. Four alarms of staleness came from the judge, which took a lost id for published in its turn |
| `fd39b4b3`, with the first row's seed | 3 | Folder | 13,189 | 1,937 | 16 | No violation |
| `fd39b4b3`, with the second row's seed | 3 | Members | 11,800 | 1,994 | 15 | No violation |

The first two builds were working copies. Every run went past 512 entries. The judge was not itself tested with planted bugs.

## The findings

"Fixed" means that the script which showed the fault passed on the named commit.

| | Harm | What happened | Now |
|---|---|---|---|
| 1 | Loss, and an id twice | After a kill within 100 ms of a 202, `init --new-archive` left that batch out, and `ledger status` succeeded. The mirrors were then lost | Fixed, `fd39b4b3` |
| 2 | Loss | `ledger status` succeeded while an old archive still lacked three packs, since it read only the first and the last | Fixed, `ec49c8f7` |
| 3 | Loss | After one failed write while it caught up, `backup --follow` skipped a pack and reported success. No restore took that backup | Fixed, `ec49c8f7` |
| 4 | Loss, and stuck | A mirror that was short of room dropped a pack, and the archive was then lost. `init --new-archive` failed, and `restore` left the ledger halted | Fixed, `ec49c8f7`: both go on past a lost pack. Mirrors no longer drop any, which was read and not run |
| 5 | An id twice | At an upgrade, an `init` that was shown no old data made an empty ledger, and a coordinator gave id 1 beside its old mark | Fixed, `fd39b4b3`: it halts. That needs the old mark on a coordinator's disk |
| 6 | A key's second id | A client that retried through a restore got a new id just before its first proof came back | Fixed, `a378043b` |
| 7 | Stuck | Three `init`s at once left a halted ledger in 7 of 60 tries | Fixed, `ec49c8f7`: 0 of 60 |
| 8 | Bad advice | After an import beside a running old cluster, `ledger status` succeeded, and the halt advised a restore that loses batches | Fixed, `fd39b4b3` |
| 9 | Stuck | Mirrors that were emptied under their processes still lacked their old packs two minutes later | Not seen again on `fd39b4b3`. It is a race, so that shows little |
| 10 | Bad advice | After a mistaken `init`, the only advice was to empty the last copy, and `init --new-archive` exited with 0 | Fixed, `fd39b4b3` |
| 11 | Stuck | With one member of three dead, a stall of 2.5 s in a second stops the cluster until the first returns | **Open,** in the known issues |
| 12 | A secret stays | A killed write leaves a part of a body for five minutes | Such a part now goes after 10 s |
| 13 | Misleading | Beside busy clients, three restores of four were refused for all of 30 s | The docs now say to stop the clients |
| 14 | Misleading | `ledger status` succeeded while no copy had a waiting body | Fixed, `fd39b4b3` |
| 15 | Misleading | Of two backups to one place, the slower was told to restore, in 1 of 12 tries | Not seen in 13 tries on `fd39b4b3` |
| 16 | Misleading | A killed `fork` could not be run again. The largest `--last-id` printed a next id of 0 | The fork is fixed, `fd39b4b3`. The id is refused, which was read and not run |
| 17 | Docs | Nothing is published on a disk with no byte free. A data folder that is deleted whole must be made again | The docs were changed |

## What held under aimed faults

- A restore from an early backup, then a late backup across several packs, then mirrors from before the restore, then a second restore:
  1,045 outcomes and keys were right on `fd39b4b3`.
- A fork with packs that was then used, repaired, backed up and restored, also on `fd39b4b3`.
- `backup`, `restore` and `init --new-archive`, killed at ten points in all. The last two finished when run again, and each cut backup could be restored.
- Commands with a swapped or short list, a backup as the archive, or a mistyped folder; two restores at once; `restore --lost` beside live mirrors.
- One coordinator to three, and back to one with `--lost`; a member's new address.
- An older `cache.redb` copied over the open one. Six versions gave no key a second id.
- A body that no copy had: its batch failed after 601 s, across two kills of the leader.
- The upgrade of a running `7d0ced82` on etcd, with three coordinators, four waiting batches and a cancel. 26 calls to the API kept their statuses and
  fields, but for `keep_outcomes`, which is null, the status's `ledger`, which is empty, a timeline from before the stop, and two new probes. One metric is gone.

## The promises

| Verdict | [Promises](../../harness/promises.md) |
|---|---|
| Held in the record | 2, 3, 4, 12 to 14, 16, 19, 23, 24, 33, 113, and the epochs of 15. Of 11, that one body always has the same public inputs. Of 21, the set of statuses |
| Held in aimed runs | 30 for a full disk, 106, 128, 175, 184, 185, 264 |
| Broken, and held after the fix | 1, 5, 105, 178, 198 (findings 1, 2, 4, 5); 6, 176 (6); 8 (2, 4); 9 (3); 25, 28 (9); 110 (7); 126, 188 (1, 2, 14); 194 (15) |
| **Broken** | 26 (finding 11) and 112 (finding 12) |
| Not decided | All others. No proof was verified (10, 20). Nothing lost power (30), flipped a bit (29, 72) or cut a network. No time was judged (31, 177). No run had a second queue, a chain of states, a large body or `--mark-file` |

## The tables of old tests

A script compared the names of all tests with those of `7d0ced82`, and with the rows of `tests-*.md`. Every new test that a row names exists. Outside the
old `ledger` and `guard`, one test is gone with no row, and it was only renamed: `a_rejection_of_one_copy_is_not_final`. Sixteen tests kept their names
and have fewer assertions. Fifteen pairs were opened, nine of them from those sixteen. The 659 tests of `ledger` and `guard` have rows mostly by file, and
only the names in eleven of those files were compared. The guard's were read only in the second check.

These old faults had neither a test nor a mechanism that is gone:

| Old test | What is missing |
|---|---|
| `large_bodies_share_a_narrow_link_and_still_fail_soon_on_a_dead_one` | All |
| `a_body_that_is_too_large_for_the_archive_stops_only_its_queue` | All |
| `a_flood_of_chunks_or_of_batches_gets_only_its_turn` | The chunks (promise 78) |
| `a_batch_fails_once_its_body_has_been_absent_for_ten_minutes` | The cancel. A unit test counts the minutes |
| `two_backups_at_once_leave_a_whole_file` | All, when finding 15 was made |

Each of those has a test again, in the ledger's `uploads.rs` and `backups.rs`, and in the coordinator's `lost_bodies.rs`.

These got weaker, and their rows did not say how:

| Test | How |
|---|---|
| `a_returning_mirror_keeps_the_last_copy_of_old_outcomes` | It has three batches, and so makes no pack. Mended: the mirror now has the outcome only in a pack |
| `saved_batches_outlast_a_disk_that_another_program_fills_and_the_status_says_what_frees_them` | It looks for "full", and no longer for the advice. It now looks for "disk is full". The advice comes only until a write fails: the status is then a 503 without it |
| `with_the_ledgers_disk_full_the_status_does_not_say_that_batches_are_admitted` | It fills only into the reserve, and lets `admitting` be stale for a while |

## The second check

Another model that wrote none of the ledger did the same again, and mended what it found. The machine's load was between 30 and 150.

| Build | Coordinators | Archive | Faults drawn | Calls | Ids | Faults | Result |
|---|---|---|---|---|---|---|---|
| Before the fixes | 3 | 3 members | Power, cuts, bits | | 2,795 | 28 | Not whole in 90 s (finding 25), so the final lists were not read |
| The same | 3, large | Folder | Power, cuts, bits | 9,706 | 2,682 | 40 | No violation |
| With the first fixes | 3 | Folder | Ruin, cuts, bits | 11,370 | 4,505 | 61 | No violation |
| The same | 1, large | 3 members | Ruin, power, cuts | | 4,385 | 40 | Not whole in 90 s (finding 25) |
| With the fixes up to 29 | 3, large | 3 members | All four | 16,373 | 4,781 | 36 | No violation |
| The same | 5 | 5 members | All four | 12,420 | 4,599 | 48 | No violation |

Those took 63 minutes in all, mostly two at a time. A seventh ended after three minutes, by a bug of its script.

A *power cut* shuts down an ext4 image under each frozen node, so that all that was not synced is lost. After a cut of all, one group was mostly emptied too. *Bits* flips one bit in a third of every copy's objects at once, and twenty in each cache.
*Ruin* zeroes a page of a third of one group's files, or cuts them short. A *cut* drops or resets the links between two sides or some single links, or drops only 30% of their packets, or only the large ones.
Each run had three queues of small batches, and a *large* run had a fourth with bodies of 12 MB, and cancels in place of workers. The judge was the same kind as before, and verified no proof.

The random faults again found no wrong answer. Each of these was reproduced before its fix, and has a test:

| | Harm | What happened | Found by |
|---|---|---|---|
| 18 | Loss | An archive forgot a confirmed batch, and took two bidders' `Term`s in its place. A restore kept that longer chain, and the batch showed as lost though every mirror had it | Seed 410436 |
| 19 | Loss | `ledger status` said that a lone coordinator's disk could be spared while the archive had a damaged pack. It now reads every object, in 9 s for five million batches, and `ledger mend` cures what it finds | A lead |
| 20 | An id twice | After a mistaken `init`, a coordinator gave id 1 beside an earlier `ledger.redb` that had no mark | A lead |
| 21 | The archive is erased | All members started before their disks were mounted. The status advised to mount them, and each disk was erased as its member restarted | The guard's old tests |
| 22 | The archive is erased | A plain `init` deleted the packs of an archive that had lost its label and its loose entries | Reading |
| 23 | A copy less | A copy's index counted for its entries while that pack was not due, though the entries were damaged | A lead |
| 24 | Stuck | An archive whose label and entries were all damaged was told to run `init --new-archive`, which refused the damaged label | Reading |
| 25 | Stuck | An object that was damaged on every member kept the status failing: until the scrub came by, if it had one bad bit, and for ever if it had been set aside. `ledger mend` now writes both again | The runs. Which objects they met is not known |
| 26 | Bad advice | With mirrors that had only a label, `init --new-archive` advised itself | A lead |
| 27 | A secret stays | A plain `init` over a killed `fork` kept the bodies that the fork had copied. It did not take the live ledger's id, at any write of the fork | A lead |
| 28 | Two terms in one | Two bids of one process wrote the same `Term`, and both won. A coordinator makes only one at a time | A lead |
| 29 | Slow mending | While the packs could not be listed, the scrub read no body either. It had also lost its three tries of a pack | The review below |
| 30 | A stale answer | A write had landed on two mirrors and not returned, and the archive had forgotten it. A backup took that entry for confirmed, while a fresh view still missed it | Seed 507208 |
| 31 | No backup | A backup read every waiting body again each time that one was published under it, and so never caught up with a busy ledger | Seed 510601, which did not end |

What held:

- Every file of every mirror zeroed, and the newest four slots of either group cut to nothing.
- `tutti bench` on SeaweedFS 4.18, with one, three and five coordinators and killed workers. `tutti demo` takes no archive.
- An archive of `7d0ced82` on that server, with pruned outcomes, imported with and without its coordinator's disk.

A file in the place of a copy's folder stops the ledger with 503, and is not mended.

### The changes that had no second reader

| Change | As strict as before? |
|---|---|
| The scrub begins its next pass after a failure | No: finding 29 |
| Streaming's cost is judged over eight seeds, and not two | Yes. The bounds are the same, on a better estimate. The two seeds alone had failed, so a rise of 1% in CPU time is not ruled out |
| The repeat of a lost batch gets a new id | Yes. Exactly two stored exchanges are left out, and each has an assertion of its own |
| `archive-damaged` spares one member's snapshot and its journal's head | A little less: no trial now damages those on every member. That needs `init --new-archive`, as the docs say, and `archive-empty` has that cure |
| The liar in `bytes_sent` is `stuck`, and not `stale` | Yes for tracing a wrong sum. The stale liar's bug has since been [fixed](../bugs/errors-that-cancelled-convicted-a-sound-worker.md), so the harness and `hiding` may draw such liars. Neither counts a worker's bytes while one lies |
| A cancelled batch waits again after a restore, and its `stats` may differ | Yes, but for just that. The trial now forces the case, and the checker's own tests refuse each wider excuse. If no client had read the first failure, the check of fencing still raised a false alarm, in one trial of four |
