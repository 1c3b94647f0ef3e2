"""Machines whose clocks disagree."""

from pathlib import Path

from rig import Cluster, fixed, need, needs_root, run, until, wait_for


def restart_with_clock(node, clock, control):
    """The control loads libfaketime too, with a right clock."""
    libraries = need(sorted(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), "libfaketime is missing")
    node.env = {
        "LD_PRELOAD": str(libraries[0]),
        "FAKETIME": "+0" if control else clock,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    node.kill()
    node.start()


@fixed
def the_status_lists_a_standby_whose_clock_is_a_day_behind(control):
    cluster = Cluster(coordinators=3).start()
    k = (cluster.leader() + 1) % 3

    def lacks_one():
        return len(cluster.status()["coordinators"]) < 3

    wait_for("all to be listed", lambda: not lacks_one())
    restart_with_clock(cluster.nodes[f"c{k}"], "-25h", control)
    cluster.save(k=k)
    is_hidden = until(lacks_one, 60)
    return not is_hidden, f"all coordinators serve, and the status leaves one out: {is_hidden}"


@fixed
def a_new_leaders_clock_makes_no_batch_miss_its_deadline(control):
    """The deadline is 20 minutes, and the second leader's clock is an hour ahead of the first's."""
    cluster = Cluster().start("--deadline 1200 --workers-needed 0", workers=0)
    batch_id = cluster.save()
    restart_with_clock(cluster.nodes["c0"], "+1h", control)
    cluster.start_worker("w0")
    took = need(cluster.outcome(batch_id), "the batch has no outcome")["stats"]["from_seal_ms"] // 1000
    missed = cluster.status()["deadlines_missed"]
    return took < 1200 and not missed, f"the outcome says {took} s, and the status {missed} missed deadlines"


@fixed
@needs_root
def the_clock_of_a_leader_on_another_boot_makes_no_batch_miss_its_deadline(control):
    """As above, but the second leader sees another boot's id, in this case's own namespace of mounts."""
    cluster = Cluster().start("--deadline 1200 --workers-needed 0", workers=0)
    batch_id = cluster.save()
    cluster.nodes["c0"].kill()
    run("echo another > boot_id && mount --bind boot_id /proc/sys/kernel/random/boot_id")
    restart_with_clock(cluster.nodes["c0"], "+1h", control)
    cluster.start_worker("w0")
    stats = need(cluster.outcome(batch_id), "the batch has no outcome")["stats"]
    is_honest, missed = stats["from_seal_ms"] < 1200_000 or stats.get("estimated"), cluster.status()["deadlines_missed"]
    return is_honest and not missed, f"the outcome says {stats}, and the status {missed} missed deadlines"


@fixed
def a_worker_whose_clock_is_unset_joins(control):
    cluster = Cluster().start()
    worker = cluster.nodes["w0"]
    worker.stop()
    wait_for("the worker to be missed", lambda: not cluster.status()["workers"]["alive"])
    restart_with_clock(worker, "@1970-01-02 00:00:00", control)
    wait_for("its try to join", lambda: "not valid yet" in worker.said() or cluster.status()["workers"]["alive"])
    return cluster.status()["workers"]["alive"], f"the worker says: {worker.said().splitlines()[-1]}"
