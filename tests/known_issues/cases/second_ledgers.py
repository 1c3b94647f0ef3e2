"""Workers and archives that go over to the wrong ledger, or that do not go over to the right one."""

import copy
import os
import signal

from bucket import Bucket
from rig import NO_WORKERS, Cluster, attempt, fixed, free_port, run, wait_for

PATIENCE_FOR_AN_ID = 20  # The seconds for which a stray ledger must refuse a batch.


def alone(cluster, k, archive):
    """A view of the cluster in which coordinator `k` has a ledger of its own. That place is added if it is new."""
    if k == len(cluster.apis):
        cluster.apis.append(free_port())
        cluster.links.append(free_port())
    stray = copy.copy(cluster)
    stray.archive, stray.members, stray.mirrors = archive, [], [f"127.0.0.1:{cluster.links[k]}"]
    return stray


def redeploy_the_third_coordinator(cluster, stray, make_its_ledger=lambda: None):
    """The cluster proves batch 2. Then one coordinator of three starts afresh, with the stray ledger's settings."""
    while cluster.prove()["batch_id"] < 2:
        pass
    cluster.destroy("c2")
    make_its_ledger()
    stray.start_coordinator(2)
    answer, live = cluster.submit(k=2, seconds=PATIENCE_FOR_AN_ID), cluster.prove()["batch_id"]
    return answer.body.get("batch_id", 3) == 3 and live == 3 + (answer.code == 202), f"the stray says {answer}; next: {live}"


@fixed
def one_coordinator_on_a_trial_takes_no_running_worker(control):
    """The trial is a fork of a backup. In the control it is an empty ledger."""
    cluster = Cluster(coordinators=3).start()
    cluster.prove()
    cluster.operate("backup --out backup")
    trial = alone(cluster, 2, "trial-archive")
    return redeploy_the_third_coordinator(cluster, trial, lambda: trial.operate("init" if control else "fork --from backup"))


@fixed
def one_coordinator_on_an_old_copy_of_the_archive_gives_no_id_out_twice(control):
    """It keeps its place among the mirrors. In the control it has the real archive."""
    cluster = Cluster(coordinators=3).start()
    cluster.prove()
    wait_for("a copy", lambda: attempt("rm -rf old && cp -a archive old").code == 0)
    stray = copy.copy(cluster)
    stray.archive = "archive" if control else "old"
    return redeploy_the_third_coordinator(cluster, stray)


@fixed
def a_paused_coordinator_holds_no_worker_from_a_new_archive(control):
    """The members lose their disks while one coordinator of three is paused. In the control it runs."""
    cluster = Cluster(coordinators=3, members=3).start()
    cluster.prove()
    if not control:
        cluster.nodes["c1"].signal(signal.SIGSTOP)
    cluster.destroy("m0", "m1", "m2")
    for k in range(3):
        cluster.nodes[f"m{k}"].start()
    cluster.operate("init --new-archive")
    answer = cluster.submit()
    return answer.body.get("batch_id") == 2, f"the next batch gets {answer}"


@fixed
def an_older_stray_ledger_with_an_id_takes_no_running_worker(control):
    """A first ledger was tried with one batch, and its archive was kept. In the control it had no batch."""
    cluster = Cluster(coordinators=3)
    stray = alone(cluster, 2, "first-archive")
    stray.start_ledger()
    stray.start_coordinator(2, f"--workers 1 {NO_WORKERS}")
    wait_for("the first ledger", lambda: stray.call("GET", "/v1/status", k=2).body.get("admitting"))
    if not control:
        stray.save(k=2)
    cluster.destroy("c2")
    return redeploy_the_third_coordinator(cluster.start(), stray)


@fixed
def a_coordinator_on_a_trial_leaves_the_live_archive_alone(control):
    """The trial's coordinator is given the live archive by mistake, while the live one is stopped, except in the control."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    cluster.save()
    cluster.operate("backup --out backup")
    if not control:
        cluster.nodes["c0"].stop()
    trial = alone(cluster, 1, "trial-archive")
    trial.operate("fork --from backup")
    trial.start_coordinator(1, f"--workers 1 {NO_WORKERS}")
    trial.save(k=1)
    cluster.nodes["c1"].stop()
    trial.archive = cluster.archive
    trial.start_coordinator(1, f"--workers 1 {NO_WORKERS}")
    tried = trial.submit(k=1, seconds=PATIENCE_FOR_AN_ID)
    cluster.nodes["c1"].stop()
    cluster.nodes["c0"].restart()
    answer = cluster.submit()
    return answer.body.get("batch_id") == 2, f"the trial's batch gets {tried}, and the live ledger's second {answer}"


@fixed
def two_lone_coordinators_on_one_archive_give_no_id_out_twice_in_its_outage(control):
    """The outage reaches the first before that has seen the second write. In the control there is no outage."""
    old_way = Bucket()
    new_way, cluster = Bucket(old_way), Cluster(bucket=old_way).start(NO_WORKERS, workers=0)
    cluster.save()
    os.environ.update(new_way.env)
    old_way.fault = lambda *_: not control
    alone(cluster, 1, cluster.archive).start_coordinator(1, f"--workers 1 {NO_WORKERS}")
    first = cluster.save(k=1)
    new_way.fault = old_way.fault
    ids = [first, *(cluster.submit(k=k, seconds=8).body.get("batch_id") for k in (1, 0, 0))]
    given = list(filter(None, ids))
    return len(set(given)) == len(given), f"two batches get the ids {ids[:2]}, and two more {ids[2:]} at the first"


@fixed
def a_dead_coordinator_holds_no_worker_from_a_ledger_that_began_again(control):
    """Every disk is lost, and two coordinators of three come back. In the control all do."""
    cluster = Cluster(coordinators=3).start()
    cluster.prove()
    cluster.destroy("c0", "c1", "c2")
    run("rm -r archive")
    cluster.start_ledger()
    return save_beside_an_absent_coordinator(cluster, control)


@fixed
def a_new_cluster_of_three_coordinators_serves_with_two(control):
    """The third has never run. In the control it runs."""
    cluster = Cluster(coordinators=3)
    cluster.start_ledger()
    cluster.start_worker("w0")
    return save_beside_an_absent_coordinator(cluster, control)


def save_beside_an_absent_coordinator(cluster, control):
    for k in range(2 + control):
        cluster.start_coordinator(k)
    wait_for("a leader", lambda: cluster.call("GET", "/v1/status").body.get("leader"))
    answer = cluster.submit(seconds=25)
    return answer.code == 202, f"a batch gets {answer}"


@fixed
def a_ledger_moves_to_three_members_and_back(control):
    """The mirror fills each new archive, with a waiting batch each time. The control makes only the first move."""
    cluster, ids = Cluster().start(NO_WORKERS, workers=0), []
    cluster.save()
    for members in [[f"127.0.0.1:{free_port()}" for _ in range(3)], []][: 2 - control]:
        for node in cluster.nodes.values():
            node.stop()
        cluster.members, cluster.archive = members, "second-archive"
        cluster.start_ledger("--new-archive")
        cluster.start_coordinator(0, f"--workers 1 {NO_WORKERS}")
        ids.append(cluster.save())
    cluster.start_worker("w0")
    states = {cluster.outcome(batch_id).get("state") for batch_id in (1, *ids)}
    return ids == [2, 3][: 2 - control] and states == {"published"}, f"the later batches got {ids}, and all are {states}"
