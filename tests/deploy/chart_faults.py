"""A dead node, and disks that change or are lost, each handled by the steps in docs/kubernetes.md."""

import subprocess
import time

import kubernetes
import lab
from lab import eventually, run, say


def dead_node(world):
    release = world.release("dead-node")
    release.install("workers.replicas=12")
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

        # Once the second has stopped, the ledger has a quorum only if the first has joined again.
        for member in [name_of(pod) for pod in release.pods("ledger") if is_elsewhere(pod)][:2]:
            release.kubectl("delete", "pod", member)
            release.rollup.wait_for_proofs(2)
            eventually(f"{member} has joined again", lambda it=member: release.working_members(it) == 4)
            say(f"{member} has restarted and joined again, beside the dead member")

        eventually("the node's workers are replaced", lambda: len(ready_workers()) == 12, lab.ROLLOUT_MAX_S)
        say(f"the fleet is whole {time.monotonic() - died_at:.0f} s after the node died, with no operator")

        run("kubectl", "delete", "node", node.name)
        for pod in stranded:
            release.kubectl("delete", "persistentvolumeclaim", f"data-{pod}", "--wait=false")
            release.kubectl("delete", "pod", pod, "--force", "--ignore-not-found")
        release.settle(workers=12)
        eventually("the ledger is whole", lambda: release.working_members("proofs-ledger-0") == 5)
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
    release.install("coordinators.disk.size=1024Mi,workers.disk.storageClass=local")
    with release.rollup.load(release.urls):
        change_disks(release)
    lose_every_disk(release)


def change_disks(release):
    for role, name in [("coordinators", "coordinator"), ("ledger", "ledger")]:
        for change in [f"{role}.disk.size=40Gi", f"{role}.disk.storageClass=fast"]:
            release.refuses(change, f"proofs-{name} --cascade=orphan")
    release.upgrade("coordinators.disk.size=1Gi,workers.disk.size=20Gi")
    release.settle(workers=6)

    before = release.pod_ids("ledger")
    release.kubectl("delete", "statefulset/proofs-ledger", "--cascade=orphan")
    release.upgrade("ledger.disk.size=40Gi")
    release.settle(workers=6)
    assert release.pod_ids("ledger") == before
    say("the workers have new disks, and the ledger's size is changed with no restart")


def lose_every_disk(release):
    """Helm applies the first revision again, and no pod makes a ledger by itself. The archive gives the lost one back."""
    release.helm("uninstall", "proofs", "--keep-history")
    release.kubectl("delete", "persistentvolumeclaims", "--selector=app.kubernetes.io/instance=proofs")
    release.helm("rollback", "proofs", "1")
    release.start_ledger("restore")
    release.rollup.prove(release.urls)
    release.rollup.check_outcomes(release.urls)
    say("with every disk lost, the ids and the proofs come back from the archive")


def backup(world):
    release = world.release("backup")
    release.install("ledger.members=3", has_archive=False)
    for _ in range(2):
        release.rollup.prove(release.urls)
    copy = release.rollup.dir / "ledger.backup"
    take = "tutti ledger backup --out /scratch/backup >&2 && cat /scratch/backup && rm /scratch/backup"
    with copy.open("wb") as file:
        subprocess.run(
            release.in_coordinator("sh", "-c", take), input=b"", stdout=file, check=True, timeout=lab.WAIT_MAX_S
        )

    release.helm("uninstall", "proofs")
    release.kubectl("delete", "persistentvolumeclaims", "--all")
    release.upgrade("")
    release.start_ledger("restore", "--from=/scratch/backup", "--last-id=2", backup=copy)
    release.rollup.prove(release.urls)
    release.rollup.check_outcomes(release.urls)
    say("with no archive, a backup is copied out of one release and restored into the next")
