"""Coordinators that know too little of each other, or of their past."""

import signal

from rig import Cluster, case, fixed, need, run, wait_for


def start_stray_ledger(control):
    """A second coordinator has an embedded ledger of its own. In the control it lacks --workers-needed 0."""
    cluster = Cluster(coordinators=2)
    cluster.start_ledger()
    cluster.start_coordinator(0, "--workers 1 --workers-needed 0")
    cluster.save()
    run("tutti ledger init --data-dir c1")
    cluster.archive = None
    cluster.start_coordinator(1, "--workers 1" + " --workers-needed 0" * (not control))
    wait_for("the stray to lead", lambda: "leading" in cluster.nodes["c1"].said())
    return cluster


@fixed
def a_stray_ledger_that_needs_no_workers_denies_no_batch(control):
    answer = start_stray_ledger(control).insist("GET", "/v1/batches/1", k=1, seconds=60)
    return answer.code != 404, f"the stray answers {answer}"


@case
def a_stray_ledger_that_needs_no_workers_gives_out_no_id(control):
    answer = start_stray_ledger(control).submit(k=1, seconds=30)
    return answer.code != 202, f"the stray answers {answer}"


@case
def a_post_overtakes_none_that_ended_before_it(control):
    """The first goes to a standby that is paused, except in the control, where it has had its answer."""
    cluster = Cluster(coordinators=2, members=3).start("--workers-needed 0", workers=0)
    leader = int(cluster.status()["leader"].removeprefix("c"))
    standby, first = cluster.nodes[f"c{1 - leader}"].child, cluster.generate()
    next_id = cluster.save(k=1 - leader) + 1
    if control:
        cluster.save(first, k=1 - leader)
    else:
        standby.send_signal(signal.SIGSTOP)
        need(not cluster.submit(first, k=1 - leader, seconds=0).code, "a paused coordinator has answered")
    second = cluster.save(k=leader)
    return second > next_id, f"the later POST has got id {second}, and the next id was {next_id}"


@fixed
def epochs_do_not_fall_with_an_old_disk_and_no_archive(control):
    """The control has an archive."""
    cluster = Cluster()
    cluster.archive = cluster.archive if control else None
    coordinator = cluster.start("--workers-needed 0", workers=0).nodes["c0"]
    cluster.save()
    coordinator.stop()
    run("cp -a c0 old")
    for _ in range(5):
        coordinator.start()
        before = cluster.status()["epoch"]
        coordinator.stop()
    run("rm -r c0 && mv old c0")
    coordinator.start()
    after = cluster.status()["epoch"]
    return after >= before, f"the epoch went from {before} to {after}"
