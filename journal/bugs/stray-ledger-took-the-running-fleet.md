# A stray ledger took the running fleet, or denied a saved batch

## Who found it

Independent tests of the core and of earlier fixes.

## How it showed

One coordinator of three was given an older, empty ledger. The workers left the right one, and id 1 was given out again. A ledger that was made with a slow clock would do the same.
A newer one did so once the other two coordinators were down. And an embedded ledger that no worker reached said 404 for a saved batch, if it had ids of its own or `--workers-needed 0`.

## Cause

Workers ranked ledgers by the time of their making alone, and took any one coordinator's move for the replacement of its ledger. A coordinator took any embedded ledger that was ever used for the cluster's.

## Fix

A coordinator says if its ledger has given out no id, in `Down::UnusedLedger`, and such a ledger ranks last of its kind.
A ledger counts as replaced only by a later restore, or by the one that most name.

The first fix also put the ledger that most coordinators name first, and a used embedded ledger before an unused replicated one. An independent test got ids given out twice in three new ways.
Workers remember different things of dead coordinators, so they counted different majorities. That fix was undone, and a stray ledger with ids, or a trial restore, still took the workers.

The count is now only a veto. The ranking is unchanged, but a worker serves nobody while as many coordinators name another used replicated ledger as name the first.
So it serves a part of what it served before, and workers that count differently cannot split. Staying with the ledger that it had would keep the cluster up, but a worker that started meanwhile has none to stay with.
An independent test of the veto found that dead coordinators could use it against a second restore, since a worker remembered only each coordinator's last move. Against a later restore, a ledger now needs a coordinator that answers.

That test also found that a restore from the archive alone keeps the ledger's whole identity. So workers saw one ledger in the live one and in a trial on a copy of its archive, and followed the trial's higher epoch.
Each coordinator now names its *store* too, in `Down::Store`. That is etcd's cluster id, which is drawn when members are founded, and comes with every answer. While linked coordinators name two stores for one ledger,
a worker serves only the store that most of its list are linked to and name. Dead coordinators do not count, so a real restore needs no operator, and two workers cannot find different majorities. A paused coordinator is
[called anew](paused-coordinator-holds-the-workers.md), and then counts as dead.

A trial on copies of the members' disks would keep the cluster id. Beside running members, its guards refused to start, since another member still ran in their place. One that is made while the live members are out of reach was not tried.

| Not chosen | Why |
|---|---|
| The store as part of the identity | Coordinators of the release before would name another identity for the same store, and the veto would stop a rolling upgrade |
| The epoch of the store's last import | It changes when a store merely catches up, and is a new record. The cluster id needs no write |
| Naming the store only while the ledger works | A coordinator that cannot use its archive would go on naming the lost store |

A lone coordinator is not ready, and says 503 in place of 404 for a batch, until a worker has served it since it started. It still shows the batches that it has.
With `--workers-needed 0` it must be ready with no worker, so it only denies no id before its first batch or worker. Holding its 404 back after every start would stop the clients that follow an idle cluster.

In each case that is left, the stray ledger and its workers see just what a sound cluster sees:

| The stray | The sound cluster that looks the same |
|---|---|
| has `--workers-needed 0`, and gives out an id while no worker reaches it | one that has scaled to zero, and must save a batch to call its workers |
| has ids of its own, and lists only those while no worker reaches it | a lone coordinator whose workers are down, and whose proofs must stay readable |
| is kept by most of a new worker's list, or was restored, and the right ledger's coordinators are all down | one that has lost a coordinator, or most of them in a disaster |
| is a trial restore at a live coordinator's address, and the other coordinators are all down | one that was restored after a disaster |

The same holds the other way round for [a new cluster of two](restored-ledger-needed-two-coordinators.md). One unused ledger and one silent address are all that a worker sees of it, and of a stray beside a coordinator that is down.
There the worker waits, since an id cannot be taken back.

## Cost

One such coordinator stops the cluster until it is corrected. After a restore to new members, the workers wait until more coordinators have moved than not, or the rest are stopped.
After a restore from the archive alone, workers wait up to half a minute if half of the coordinators are paused. If half of them answer workers and cannot reach the new members, workers wait until that is mended.
A lone coordinator that restarts is not ready until a worker has redialled, which takes under a second. If its workers are down too, a settler waits for them. Workers of the release before still go by age, and its coordinators name no store, and their ledgers all count as used.

## Test

`an_older_ledger_that_was_never_used_takes_no_worker` and `a_stray_ledger_with_ids_of_its_own_denies_no_batch`, in `end_to_end/separate_ledgers.rs`, the unit tests of `worker/src/ledgers.rs`,
`one_coordinator_on_a_trial_restore_takes_no_running_worker`, `one_coordinator_on_a_trial_from_a_copy_of_the_archive_takes_no_running_worker`,
`a_paused_coordinator_holds_no_worker_from_a_restore_from_the_archive`, `an_older_stray_ledger_with_an_id_takes_no_running_worker`, and `a_stray_ledger_that_needs_no_workers_denies_no_batch`. `a_stray_ledger_that_needs_no_workers_gives_out_no_id` is expected to fail.
