"""A standby that differs from its leader."""

import json
import shutil
from pathlib import Path

from rig import Cluster, case, fixed, need, run, unpack_earlier_keys, until, wait_for

SECONDS_MAX = 120  # Either case takes a few seconds.


@fixed
def a_leader_that_cannot_vet_its_keys_gives_way_to_a_standby_that_has(control):
    """The first leader's key store lacks a file that only the vetting reads, except in the control."""
    cluster = Cluster(coordinators=2, members=3)
    unpack_earlier_keys("lax")
    Path("steps.json").write_text('{"step_in": [1], "steps": [{"a": 8, "b": 2}]}')
    run("tutti circom pack steps.json --keys keys --out batch")
    shutil.copytree("keys", "mirror")
    if not control:
        Path("mirror/objects", json.loads(Path("keys/manifest.json").read_text())["assets"]["names-0"]).unlink()
    cluster.start_ledger()
    cluster.start_coordinator(0, "--workers 1", keys="mirror")
    need(cluster.status()["leader"] == "c0", "the first coordinator does not lead")
    cluster.start_coordinator(1, "--workers 1")
    cluster.start_worker("w0")
    answer = cluster.submit(Path("batch").read_bytes(), k=1, seconds=SECONDS_MAX)
    state = answer.code == 202 and cluster.outcome(1, seconds=SECONDS_MAX).get("state")
    return state == "published", f"a batch gets {answer}, and its outcome is {state}"


@fixed
def a_standby_that_has_lost_the_archive_closes_a_revoked_workers_link(control):
    """The standby reaches the archive through a link, which a file replaces, except in the control."""
    cluster = Cluster(coordinators=2, members=3)
    cluster.start_ledger()
    cluster.start_coordinator(0, "--workers 1")
    need(cluster.status()["leader"] == "c0", "the first coordinator does not lead")
    cluster.archive = "mount"
    Path("mount").symlink_to("archive")
    cluster.start_coordinator(1, "--workers 1")
    worker, standby = cluster.start_worker("w0"), f'coordinator="127.0.0.1:{cluster.links[1]}"'
    wait_for("the link to the standby", lambda: f" connected {standby}" in worker.said())
    cluster.prove()
    if not control:
        run("rm mount && touch mount")
    need(cluster.insist("POST", "/v1/workers/w0/revoke").code == 200, "the worker is not revoked")

    def is_refused():
        return any("is revoked" in line and standby in line for line in worker.said().splitlines())

    is_out = until(is_refused, SECONDS_MAX)
    return is_out, f"the standby has closed the link, and refused the next: {is_out}"


@case
def a_leader_that_alone_serves_without_the_archive_gives_way(control: bool) -> tuple[bool, str]:
    """A file replaces the leader's link to the archive. The control has no flag to serve without it.

    A leader may also change by chance, so three in a row must give way.
    """
    cluster = Cluster(coordinators=2, members=3)
    cluster.start_ledger()
    Path("archive").mkdir(exist_ok=True)
    for k in range(2):
        cluster.archive = f"mount-c{k}"
        Path(cluster.archive).symlink_to("archive")
        cluster.start_coordinator(k, "--workers 1" + " --serve-without-archive" * (not control))
    cluster.start_worker("w0")
    cluster.prove()

    def gives_way() -> bool:
        leader = cluster.status()["leader"]
        run(f"rm mount-{leader} && touch mount-{leader}")
        cluster.save(k=int(leader == "c0"))
        has_changed = until(lambda: cluster.status()["leader"] != leader, 20)
        run(f"rm mount-{leader} && ln -s archive mount-{leader}")
        return bool(has_changed)

    holds = all(gives_way() for _ in range(3))
    return holds, f"each leader has given way: {holds}"
