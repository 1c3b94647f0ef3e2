"""A dead node, and disks that change or are lost, each handled by the steps in docs/operating/kubernetes.md."""

import time

import kubernetes
import lab
from lab import eventually, run, say


def dead_node(world):
    release = world.release("dead-node")
    release.install("workers.replicas=12", members=5)
    release.settle(workers=12)
    node = world.cluster.nodes[busiest_node(release)]

    def is_elsewhere(pod):
        return pod["spec"].get("nodeName") != node.name

    def ready_workers():
        return [pod for pod in release.pods("worker") if is_elsewhere(pod) and kubernetes.is_ready(pod)]

    stranded = [name_of(pod) for pod in release.pods("ledger") + release.pods("coordinator") if not is_elsewhere(pod)]
    with release.rollup.load(release.urls):
        say(f"{node.name} loses power, with {', '.join(stranded)}; {release.status()['leader']} leads")
        died_at = time.monotonic()
        node.lose_power()
        release.rollup.wait_for_proofs(2)

        # Once the second has stopped, the archive has a quorum only if the first has joined again.
        for member in [name_of(pod) for pod in release.pods("ledger") if is_elsewhere(pod)][:2]:
            release.kubectl("delete", "pod", member, timeout=lab.ROLLOUT_MAX_S)
            release.rollup.wait_for_proofs(2)
            release.kubectl("wait", "--for=condition=Ready", f"pod/{member}", "--timeout=100s")
            eventually(f"{member} has joined again", lambda: release.working_members() == 4)
            say(f"{member} has restarted and joined again, beside the dead member")
        others = filter(is_elsewhere, release.pods("ledger") + release.pods("coordinator"))
        assert all(map(kubernetes.is_ready, others)), "from Kubernetes 1.37, a rollout would delete a working pod now"

        eventually("the node's workers are replaced", lambda: len(ready_workers()) == 12, lab.ROLLOUT_MAX_S)
        say(f"the fleet is whole {time.monotonic() - died_at:.0f} s after the node died, with no operator")

        run("kubectl", "delete", "node", node.name)
        for pod in stranded:
            claim = f"member-{pod}" if "ledger" in pod else f"data-{pod}"
            release.kubectl("delete", "persistentvolumeclaim", claim, "--wait=false")
            release.kubectl("delete", "pod", pod, "--force", "--ignore-not-found")
        release.settle(workers=12)
        eventually("the ledger is whole", release.copies_work)
        assert all(map(is_elsewhere, release.pods("ledger") + release.pods("coordinator")))
        say("the node's member and coordinator run elsewhere")
    release.rollup.check_outcomes(release.urls)


def busiest_node(release):
    """A node with a member, a coordinator and a worker. The leader's, if that is one."""
    nodes = [{pod["spec"]["nodeName"] for pod in release.pods(it)} for it in ["ledger", "coordinator", "worker"]]
    leaders = release.get("pod", release.status()["leader"])["spec"]["nodeName"]
    return max(sorted(set.intersection(*nodes)), key=lambda node: node == leaders)


def name_of(pod):
    return pod["metadata"]["name"]


def disks(world):
    release = world.release("disks")
    release.install("coordinators.disk.size=10240Mi,workers.disk.storageClass=local")
    with release.rollup.load(release.urls):
        change_disks(release)
    lose_every_disk(release)


def change_disks(release):
    for change in ["coordinators.disk.size=40Gi", "coordinators.disk.storageClass=fast"]:
        release.refuses(change, "proofs-coordinator --cascade=orphan")
    release.upgrade("coordinators.disk.size=10Gi,workers.disk.size=20Gi")
    release.settle(workers=6)

    before = release.pod_ids("coordinator")
    release.kubectl("delete", "statefulset/proofs-coordinator", "--cascade=orphan")
    release.upgrade("coordinators.disk.size=40Gi")
    release.settle(workers=6)
    assert release.pod_ids("coordinator") == before
    say("the workers have new disks, and the coordinators' size is changed with no restart")


def uninstall_with_disks(release):
    release.helm("uninstall", "proofs", "--keep-history")
    claims = ["persistentvolumeclaims", "--selector=app.kubernetes.io/instance=proofs"]
    release.kubectl("delete", *claims, timeout=lab.ROLLOUT_MAX_S)


def lose_every_disk(release):
    """Helm applies the first revision again, and the mirrors fill themselves from the archive."""
    uninstall_with_disks(release)
    release.helm("rollback", "proofs", "1")
    release.settle(workers=6)
    release.rollup.prove(release.urls)
    release.rollup.check_outcomes(release.urls)
    say("with every disk lost, the ids and the proofs come back from the archive")


def backup(world):
    release = world.release("backup")
    release.install(release.make_claim("backup"), members=3)
    for change in ["ledger.disk.size=40Gi", "ledger.disk.storageClass=fast"]:
        release.refuses(change, "proofs-ledger --cascade=orphan")
    for _ in range(2):
        release.rollup.prove(release.urls)
    status = release.in_coordinator("tutti", "ledger", "status", "--json", "--from=/mnt/tutti-backup")
    eventually("the backup has both proofs", lambda: lab.backup_has_proofs(status, 2))

    uninstall_with_disks(release)
    release.helm("rollback", "proofs", "1")
    release.start_ledger("restore", "--from=/mnt/tutti-backup", "--last-id=2", "--yes")
    release.rollup.prove(release.urls)
    release.rollup.check_outcomes(release.urls)
    say("with every member and mirror lost, no ledger makes itself, and the backup gives the lost one back")
