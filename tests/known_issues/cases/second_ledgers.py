"""Workers and archives that go over to the wrong ledger, or that do not go over to the right one."""

import copy
import os
import shutil
import signal

from bucket import Bucket
from rig import Cluster, attempt, case, fixed, free_port, wait_for

PATIENCE_FOR_AN_ID = 40  # The seconds for which a stray ledger must refuse a batch.


def spare_members(cluster, archive):
    """Starts three more members. Returns a view of the cluster whose coordinators use those, and this archive."""
    spare = copy.copy(cluster)
    spare.members, spare.archive = [f"127.0.0.1:{free_port()}/{free_port()}/{free_port()}" for _ in range(3)], archive
    members = f"--members {','.join(spare.members)}"
    spare.ledger = f"{members} --credentials credentials"
    for k in range(3):
        spare.start_node("ledger", f"spare{k}", f"--member {k} {members}")
    return spare


def init(cluster, flags=""):
    line = f"tutti ledger init {cluster.ledger} --archive {cluster.archive} {flags}"
    wait_for("a ledger", lambda: attempt(line).code == 0)


def back_up(cluster: Cluster) -> None:
    wait_for("a backup", lambda: attempt(f"tutti ledger backup {cluster.ledger} --out backup").code == 0)


def restore(cluster, flags):
    wait_for("a restore", lambda: attempt(f"tutti ledger restore {cluster.ledger} {flags}").code == 0)


def destroy(cluster, *names):
    for name in names:
        cluster.nodes.pop(name).kill()
    for name in names:
        shutil.rmtree(name)


def redeploy_the_third_coordinator(cluster, stray, seconds=PATIENCE_FOR_AN_ID):
    """The cluster proves batch 2. Then one coordinator of three starts afresh, with the stray ledger's settings."""
    while cluster.prove()["batch_id"] < 2:
        pass
    destroy(cluster, "c2")
    stray.start_coordinator(2, "--workers 1")
    answer = cluster.submit(k=2, seconds=seconds)
    return answer.code != 202, f"batch 2 is proven, and the stray answers a new batch with {answer}"


@fixed
def one_coordinator_on_a_trial_restore_takes_no_running_worker(control):
    """The trial has an archive of its own. In the control it is an empty ledger, and no restore."""
    cluster = Cluster(coordinators=3, members=3).start()
    cluster.prove()
    back_up(cluster)
    trial = spare_members(cluster, "trial-archive")
    if not control:
        restore(trial, "--from backup --last-id 1")
    init(trial, "--new-archive")
    return redeploy_the_third_coordinator(cluster, trial)


@fixed
def one_coordinator_on_a_trial_from_a_copy_of_the_archive_takes_no_running_worker(control):
    """The control's restore has --last-id."""
    cluster = Cluster(coordinators=3, members=3).start()
    cluster.prove()
    wait_for("a copy", lambda: attempt("rm -rf trial-archive && cp -a archive trial-archive").code == 0)
    trial = spare_members(cluster, "trial-archive")
    restore(trial, "--archive trial-archive" + " --last-id 1" * control)
    return redeploy_the_third_coordinator(cluster, trial)


@fixed
def a_paused_coordinator_holds_no_worker_from_a_restore_from_the_archive(control):
    """The members lose their disks while one coordinator of two is paused. In the control it runs."""
    cluster = Cluster(coordinators=2, members=3).start()
    cluster.prove()
    if not control:
        os.killpg(cluster.nodes["c1"].child.pid, signal.SIGSTOP)
    destroy(cluster, "m0", "m1", "m2")
    cluster.start_members()
    restore(cluster, "--archive archive")
    answer = cluster.submit()
    return answer.body.get("batch_id") == 2, f"the next batch gets {answer}"


@fixed
def an_older_stray_ledger_with_an_id_takes_no_running_worker(control):
    """A first ledger was tried with one batch, and left running. In the control it had no batch."""
    cluster = Cluster(coordinators=3, members=3)
    stray = spare_members(cluster, "first-archive")
    init(stray)
    stray.start_coordinator(2, "--workers 1 --workers-needed 0")
    wait_for("the first ledger", lambda: stray.call("GET", "/v1/status", k=2).body.get("admitting"))
    if not control:
        stray.save(k=2)
    destroy(cluster, "c2")
    return redeploy_the_third_coordinator(cluster.start(), stray)


@case
def a_coordinator_on_a_trial_restore_leaves_the_live_archive_alone(control):
    """The live coordinator is stopped for the length of the trial. In the control it runs on."""
    flags = "--workers-needed 0"
    cluster = Cluster(members=3).start(flags, workers=0)
    cluster.save()
    back_up(cluster)
    if not control:
        cluster.nodes["c0"].stop()
    trial = spare_members(cluster, cluster.archive)
    restore(trial, f"--from backup --last-id 1 --archive {trial.archive}")
    cluster.apis.append(free_port())
    cluster.links.append(free_port())
    trial.start_coordinator(1, f"--workers 1 {flags}")
    tried = trial.submit(k=1, seconds=40)
    cluster.nodes["c1"].stop()
    cluster.nodes["c0"].restart()
    answer = cluster.submit(seconds=20)
    return answer.body.get("batch_id") == 2, f"the trial's batch gets {tried}, and the live ledger's second {answer}"


@case
def two_ledgers_from_one_archive_give_no_id_out_twice_in_its_outage(control):
    """The outage reaches the old ledger before that has seen the new one write. In the control there is no outage."""
    flags, old_way, new_way = "--serve-without-archive --workers-needed 0", Bucket(), Bucket()
    new_way.objects, new_way.lock = old_way.objects, old_way.lock
    cluster = Cluster(members=3, bucket=old_way).start(flags, workers=0)
    cluster.save()
    wait_for("the archive to be level", lambda: not cluster.is_archive_behind())
    os.environ.update(new_way.env)
    moved = spare_members(cluster, cluster.archive)
    restore(moved, f"--archive {moved.archive}")
    cluster.apis.append(free_port())
    cluster.links.append(free_port())
    old_way.fault = lambda *_: not control
    moved.start_coordinator(1, f"--workers 1 {flags}")
    first = moved.save(k=1)
    new_way.fault = old_way.fault
    ids = [first, *(cluster.submit(k=k, seconds=60).body.get("batch_id") for k in (1, 0, 0))]
    given = list(filter(None, ids))
    return len(set(given)) == len(given), f"two batches get the ids {ids[:2]}, and two more {ids[2:]} on the old ledger"


@case
def a_dead_coordinator_holds_no_worker_from_a_ledger_that_began_again(control):
    """Every disk is lost, with no archive, and one coordinator of two comes back. In the control both do."""
    cluster = Cluster(coordinators=2, members=3)
    cluster.archive = None
    cluster.start().prove()
    # The worker proves under each coordinator, so it knows the ledgers of both.
    leader = cluster.nodes[cluster.status()["leader"]]
    standby = int(leader is cluster.nodes["c0"])
    leader.stop()
    cluster.save(k=standby)
    destroy(cluster, "c0", "c1", "m0", "m1", "m2")
    cluster.start_ledger()
    return save_beside_an_absent_coordinator(cluster, control)


@case
def a_new_cluster_of_two_coordinators_serves_with_one(control):
    """The second coordinator has never run. In the control it runs."""
    cluster = Cluster(coordinators=2, members=3)
    cluster.start_ledger()
    cluster.start_worker("w0")
    return save_beside_an_absent_coordinator(cluster, control)


def save_beside_an_absent_coordinator(cluster, control):
    for k in range(1 + control):
        cluster.start_coordinator(k, "--workers 1")
    wait_for("a leader", lambda: cluster.call("GET", "/v1/status").body.get("leader"))
    answer = cluster.submit(seconds=25)
    return answer.code == 202, f"a batch gets {answer}"


@fixed
def a_ledger_moves_to_three_members_and_back(control):
    """By the steps of docs/ledger.md, with a waiting batch each time. The control makes only the first move."""
    flags, cluster = "--workers 1 --workers-needed 0", Cluster()
    cluster.start("--workers-needed 0", workers=0).save()
    cluster.nodes["c0"].stop()
    moved = spare_members(cluster, cluster.archive)
    restore(moved, f"--archive {moved.archive}")
    moved.start_coordinator(0, flags)
    ids = [moved.save()]
    if not control:
        for node in cluster.nodes.values():
            node.stop()
        os.rename("c0/ledger.redb", "old.redb")
        restore(cluster, f"--archive {cluster.archive}")
        cluster.start_coordinator(0, flags)
    ids.append(moved.save())
    cluster.start_worker("w0")
    states = [cluster.outcome(batch_id).get("state") for batch_id in (1, *ids)]
    return ids == [2, 3] and states == ["published"] * 3, f"the later batches got {ids}, and the outcomes are {states}"
