"""A standby that differs from its leader."""

from pathlib import Path

from rig import Cluster, fixed, need, run, until, wait_for

SECONDS_MAX = 120  # Either case takes a few seconds.


def start_with_a_mount_each() -> Cluster:
    """Each of three coordinators reaches the archive through a link of its own."""
    cluster = Cluster(coordinators=3)
    cluster.start_ledger()
    for k in range(3):
        cluster.archive = f"mount-c{k}"
        Path(cluster.archive).symlink_to("archive")
        cluster.start_coordinator(k)
    return cluster


@fixed
def a_standby_that_has_lost_the_archive_closes_a_revoked_workers_link(control):
    """A file replaces the standby's link to the archive, except in the control."""
    cluster = start_with_a_mount_each()
    cluster.give_the_lead_to(0)
    worker, standby = cluster.start_worker("w0"), f'coordinator="127.0.0.1:{cluster.links[1]}"'
    wait_for("the link to the standby", lambda: f" connected {standby}" in worker.said())
    cluster.prove()
    if not control:
        run("rm mount-c1 && touch mount-c1")
    need(cluster.insist("POST", "/v1/workers/w0/revoke").code == 200, "the worker is not revoked")

    def is_refused():
        return any("is revoked" in line and standby in line for line in worker.said().splitlines())

    is_out = until(is_refused, SECONDS_MAX)
    return is_out, f"the standby has closed the link, and refused the next: {is_out}"


@fixed
def a_standby_that_has_lost_the_archive_takes_no_upload(control: bool) -> tuple[bool, str]:
    """A file replaces the standby's link to the archive, except in the control. Its `/readyz` must be true to the upload."""
    cluster = start_with_a_mount_each()
    cluster.give_the_lead_to(0)
    cluster.start_worker("w0")
    cluster.prove()
    if not control:
        run("rm mount-c1 && touch mount-c1")
    ready = 200 if control else 503
    wait_for(f"/readyz to say {ready}", lambda: cluster.call("GET", "/readyz", k=1).code == ready)
    ask = cluster.insist if control else cluster.call
    answer = ask("POST", "/v1/batches", cluster.generate(), k=1)
    return answer.code == (202 if control else 503), f"/readyz says {ready}, and the upload gets {answer}"


@fixed
def a_leader_that_alone_cannot_reach_the_archive_gives_way(control: bool) -> tuple[bool, str]:
    """A file replaces the leader's link to the archive. The control restarts that leader too.

    A leader may also change by chance, so three in a row must give way.
    """
    cluster = start_with_a_mount_each()
    cluster.start_worker("w0")
    cluster.prove()

    def gives_way() -> bool:
        leader = cluster.status()["leader"]
        other = (int(leader.removeprefix("c")) + 1) % 3
        run(f"rm mount-{leader} && touch mount-{leader}")
        if control:
            cluster.nodes[leader].restart()
        has_changed = until(lambda: cluster.call("GET", "/v1/status", k=other).body.get("leader", leader) != leader, 20)
        cluster.save(k=other)
        run(f"rm mount-{leader} && ln -s archive mount-{leader}")
        return bool(has_changed)

    holds = all(gives_way() for _ in range(3))
    return holds, f"each leader has given way: {holds}"
