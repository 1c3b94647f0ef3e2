# Tests failed on a busy machine, with nothing wrong

**How it showed.** Two whole runs of `.ci/run` failed on code that had passed before, and the message was lost among thousands of lines.

**Cause, and fix.** Each of these tests raced a timer, or judged one look at a cluster. Three more causes were the system's:
[the ports](up-loses-its-ports.md), [a refusal](refused-as-the-last-worker-joined.md), and [a missing note](silent-workers-death-not-noted.md).

| Test | Cause | Now |
|---|---|---|
| `payments_follow_on_and_satisfy_the_frozen_verifier` | It allowed a worker six threads. Tokio's blocking pool starts extra ones by a race, and keeps each for 10 s. | It waits until exactly the lasting threads are left, by name. |
| Each that ran `tutti status` or `tutti ledger status` once | Those give a node 5 s or 3 s, and truly say so when it is starved. | They judge the first answer. A node that gave none fails the test too, unless [the machine was seen to stall](restart-test-excused-a-slow-handover.md) the cluster for a fifth of that command's time. Only then is the command run again. `tutti ledger init` no longer fails on a second look. |
| `a_flood_of_idle_connections_does_not_shut_out_a_slow_caller` | The same. | Each try has a flood of its own, and counts only if that outlasts it. A status that fails in the flood is judged as in the row above. |
| `every_node_restarts_in_turn_with_no_batch_failed_or_refused` | It counted the 503 that follows a stall of the whole machine. | A 503 is excused only if [the machine was seen to stall](restart-test-excused-a-slow-handover.md), and that restart is then made again: each node, and the leader, must restart with none. Every proof is verified, where only the last was. |
| `a_leader_with_a_bad_bit_in_its_key_hands_over_once` | A standby deposed the starved leader before it had met its bit. | The standbys sleep until it has. |
| `a_worker_with_other_keys_is_told_so_and_kept_out` | A starved worker is down for a moment. | It waits for three, and fails at any look that shows four. |
| `with_too_few_workers_a_change_of_keys_admits_no_batch` | A killed worker was taken to have ended with its first thread, while a starved one kept its link open. | Every test waits for a process's last thread, and this one also until the leader has missed the worker. |
| `a_published_circuit_is_split_over_workers_that_fail` | It read the greeting of `tutti up` as soon as the cluster was ready, a moment before that is printed. | It and two others wait for the greeting's last line. |

Nine of the guard's fault tests later failed in one run, at a load of over 400 on 32 cores. One cause was the system's:
[`recover` gave up on a slow guard](recover-gave-up-on-a-slow-guard.md).

| Test | Cause | Now |
|---|---|---|
| Each that read a saved batch back once | "No answer in 5s" says nothing of a loss. | They ask until the answer is any other, and judge that one as before. |
| `empty_disks_make_no_ledger_until_one_is_ordered_and_restored` | The same, in its restore. | The fault was the system's: a restore gave up after 5 s of silence, from members that had only just started. It now waits 30 s, and the test restores once. |
| `a_recovery_starts_its_two_empty_members_in_turn` | The guards waited for an order. `recover` had most likely given up, and the test hid its error while it waited for a member. | It, and one other, fail at once with that error. |
| `a_restarted_member_does_not_copy_from_a_damaged_leader` | The member joined without waiting, so the sound one must have taken the lead during the 6,000 writes. | The damaged one is made leader just before. The sound one has an election timeout of 20 s, so it does not take the lead. No join is excused. |
| `the_no_space_alarm_lifts_itself` | It took any error for a full store, even a timeout, and ended the term that sweeps up. The logs do not show which of the two it met. | It uploads until the store has been full, and keeps its term. |
| `a_recovery_of_five_works_when_three_replacements_have_new_addresses` | Five starved guards took 95 s to agree, and the 120 s of `init` ran out as the members came up. | Unchanged, since a second `init` would only lengthen its limit. At a load of 85, five members are made in 4 to 6 s. |

`.ci/run` ends with the names and messages of what failed. That summary once left out a failed disk trial, so each step's error now repeats its failed tests, trials and cases, its violations and its exceptions, or else its last lines.

**Test.** Those above, repeated on a crowded machine.

**Cost.** None.

**Found by** CI, among other runs.

## A flipped first key, and six saves in five seconds

`a_coordinator_with_a_bad_bit_in_its_first_key_knows_its_ledger_after_an_outage` flipped the key in `coordinator-1`. Once that one led, found the bit in its copy of the queue, and rightly restarted in the middle of the test's read. The test now picks a standby.

`uploads_that_wait_for_an_id_leave_room_for_it` demanded six saves within the five seconds for which an upload waits for the ids before it. On a busy machine each took up to 2 s.
It was first loosened, to demand only that the two uploads which need room are saved before any other gives up. That left the five seconds unchecked, and slower saves or an election still failed it.
It now demands all six again, unless [the machine was seen to stall](restart-test-excused-a-slow-handover.md). Even then a 409 must come after five seconds, and the test goes on with the next ids until those two are saved in time.

## A database from before the log's snapshot

**How it showed.** In `a_log_that_has_lost_only_its_last_writes_does_not_vouch_for_a_member_that_lags`, a member with its whole log said that "the index of the last applied entry does not fit the log". CI found it.

**Cause.** The test puts an earlier database beside a later log. The guards' probes alone fill etcd's 500 entries in about half a minute, so on a slow machine etcd took a snapshot between the two.
No crash leaves such a disk, since etcd commits its database before each snapshot. So the guard was right. With a wait for 600 entries before its save, the test failed in just that way.

**Fix.** That test's etcd takes no snapshots, and it then passes with the same wait. So does that of `an_applied_index_that_skips_a_write_in_the_log_is_found_before_etcd_starts`, which used to try up to 19 times for a gap between two.

**Other races of the kind,** found by reading:

- Five set-ups copied a member's files just after sending it `SIGSTOP`, when its threads may still run. Four of them left its guard running, which writes in the same folder, and may wake its etcd. They now wait until every thread of both has stopped, with `tutti_testing::pause`. So do the tests that flip a bit in a coordinator's memory.
- The end-to-end tests emptied a member's disk once its guard had ended, while its etcd could still write there. They now wait for that etcd too.
- "Gave up waiting until the cluster is up" did not say why. A failed test now prints the log of `tutti up` too, which showed [a cause in `up`](up-never-found-a-slow-cluster-ready.md).

## Two cases of the archive, not explained

At a load of about 360 on 32 cores, `a_folder_that_hung_for_long_catches_up_once_it_is_mounted_afresh` had not caught up within its 20 s, and a batch of
`an_archive_that_stalls_while_it_catches_up_is_served_without` got no answer within its 15 s. Each failed once, and kept no logs. Both held in one run at a load of about 100, and are unchanged.

## A read that was held by the real clock

`a_backup_writes_as_it_reads_and_pruning_may_overtake_it` holds one read of a backup while it prunes 2,000 outcomes. At a load of over 500 that took more than the 5 s that a read gets, and the backup rightly failed.
The three tests that hold such a read now run on a paused clock, with the same assertions. With a stall of 6 s put in, two of them failed before, and all pass now.

## A cancelled batch in a backup

The disk trial `both-empty` once found a "second outcome" for two ids, which differed from the first only in `stats`.

**Cause.** Both batches were cancelled and still waited when the backup was made. After a restore such a batch waits once more, and fails as cancelled with new times. The manual promises that a backup's cancel holds,
and three tests pin that. The trial's checker knew only of lost ids, and the trial met the case only when a slow machine had a backlog.

**Fix.** Both trials with a restore now force the case, and then failed every time. Forcing it showed a second gap in the checker: until that batch has failed again, `last_published` is back before it.
The checker now allows those two things, once, and for cancelled ids after the snapshot only. The check of who led had the same gap, which a second reader's run found.
The checker's own tests plant twelve near misses.

**Rejected:** showing a cancelled batch as lost. The checker would need no case, but a client is told to send a lost batch again.

## A standby that was not ready, and took uploads

The harness cut a leader off from the members. That coordinator then said 503 on `/readyz`, and as a standby passed every upload on to the new leader, so the two disagreed for 40 s.
The fault came with the one log, since a standby now learns of its leader without the archive. The check had passed by chance, whenever three uploads in a row met a full backlog.

**Fix.** A standby with any trouble makes a fresh check before it takes an upload. Without the archive it could not tell what became of an upload whose leader is lost.
That alone failed the check in six runs of six, since the status that such a standby passed on still said `admitting`. The leader now knows the asker's trouble from its heartbeats, and says false.
That status must not say `ready` either: `tutti status --wait-ready` stopped waiting at such a standby, and then exited with 1, which failed `a_coordinator_that_starts_without_its_ledger_says_why` in one run of two.

## A repeat that was told of too few workers

A leader that was cut off got the repeat of a batch which its successor had saved. It had no workers, could not make a fresh check, and answered "batch not saved: 0 workers are alive". One fault run in three showed that.
A shortage is now given as the reason only after a fresh check. No test forces that race.

## A damaged archive that was empty

`archive-damaged` spared one member's snapshot, so that the label would survive. A member's first 1,000 entries are only in its journal, so one seed still left an empty archive, which needs an operator. The trial now spares that journal up to the label.

## A log line that came before the write

A test killed a lone coordinator once its log said "recorded the load", and the next start lacked that hint. The ledger writes hints a moment later, and may lose any. The test now waits for the file.

## A tracer that never let go

The harness slows a disk with strace. On SIGTERM, strace detaches from one thread after another, and waits for each to stop. One thread was starting an executor, and waited in `vfork` for a child that strace held stopped.
So one run in eight of that step hung. The harness now kills strace.

## A worker's priorities

`a_crowd_shares_its_keys_files_and_proves_at_a_lower_priority_than_it_answers` looked once at a worker's threads. A pool's thread lowers its priority only once it runs, and a thread of the blocking pool has the priority of the thread that started it.
The test now waits until they have settled. A blocking thread ends after 10 idle seconds, and a worker that dials addresses has no standing work for one.

A second reader found that the test, before and after, compared the other threads with the worker's first one. So it would have passed had the whole worker taken the lowest priority. It now compares them with the launcher.

## A gain that eight seeds could not show

`wide_slices_per_core` gives the same figures in every run, but one change of timing in six would have failed it. [It now takes a median](../simulator.md#the-numbers-that-earn-least).

## Two tests on the default port

A test of `--mark-file` let its coordinator listen on the default address, while the test of failing file calls used the same port on a loopback address of its own. The first failed when CI ran both at once.
It now takes any free port, and the second uses ports that are no program's defaults.

## Two races that were found by reading

Neither had failed yet.

- **Two tests of a batch that eats all memory gave its check one second of processor time.** Their limit on memory had gone up from 100 MiB to 512.
  Filling that takes 0.25 s here, and a slow machine has taken over a second for less. The batch would then fail for its time, and not for its memory.
  They now have time to spare, as the same test of a split has, and still demand the failure for memory.
- **`Cluster::hold`, and the test of a drain that meets its leader's death, sent `SIGSTOP` and went on.** A worker's other threads run until one of them has taken that signal, so the worker could still answer.
  Both now wait with `tutti_testing::pause`.
