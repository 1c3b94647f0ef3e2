"""Rollouts, rollbacks and scaling, while a client sends batches."""

import time

import kubernetes
import lab
from lab import eventually, say
from release import IMAGE, NEXT_IMAGE


def rollout(world):
    release, count = world.release("rollout"), world.workers
    release.install(f"workers.replicas={count},workers.disk.size=100Mi", members=3)
    release.settle(workers=count)
    with release.rollup.load(release.urls):
        began = time.monotonic()
        release.upgrade(f"image.name={NEXT_IMAGE}")
        fewest = watch_workers(release, count)
        say(f"{count} workers are replaced in {time.monotonic() - began:.0f} s, with never fewer than {fewest} ready")
        assert fewest >= count - count // 10
        release.settle(workers=count)
        assert images(release) == {NEXT_IMAGE}

        release.helm("rollback", "proofs")
        release.settle(workers=count)
        assert images(release) == {IMAGE}
        say("every pod is upgraded, and then rolled back")

        before = release.pod_ids("worker")
        release.upgrade(f"image.name={IMAGE},workers.memory=1")
        check_stalled(release, before, count)
        release.helm("rollback", "proofs")
        release.settle(workers=count)
        say("a rollout of workers that cannot prove has stopped at its first group, and is rolled back")


def watch_workers(release, count):
    """Waits until all are replaced, and returns the fewest that were ready meanwhile."""
    seen = []

    def is_over():
        deployment = release.get("deployment/proofs-worker")
        status = deployment["status"]
        seen.append(status.get("readyReplicas", 0))
        counts = {status.get(it) for it in ["replicas", "updatedReplicas", "availableReplicas"]}
        return status["observedGeneration"] == deployment["metadata"]["generation"] and counts == {count}

    eventually("the workers are replaced", is_over, lab.ROLLOUT_MAX_S)
    return min(seen)


def check_stalled(release, before, count):
    def set_patience(seconds):
        release.kubectl(
            "patch", "deployment/proofs-worker", f'--patch={{"spec":{{"progressDeadlineSeconds":{seconds}}}}}'
        )

    def has_stalled():
        conditions = release.get("deployment/proofs-worker")["status"]["conditions"]
        return any(it["reason"] == "ProgressDeadlineExceeded" for it in conditions)

    set_patience(30)
    eventually("Kubernetes says that the rollout has stalled", has_stalled)
    set_patience(600)
    ready = {pod["metadata"]["uid"] for pod in release.pods("worker") if kubernetes.is_ready(pod)}
    assert ready <= before and len(ready) >= count - count // 10, (len(ready), len(ready & before))


def images(release):
    pods = [pod for pod in release.get("pods")["items"] if "deletionTimestamp" not in pod["metadata"]]
    return {pod["spec"]["containers"][0]["image"] for pod in pods}


def scaling(world):
    release = world.release("scaling")
    release.install("workers.replicas=3,workers.shrinkEvery=2,workers.autoscaling.maxReplicas=6")
    with release.rollup.load(release.urls):
        resize(release, 6, lambda: release.upgrade("workers.replicas=6"))
        fixed = release.revision()
        eventually("the leader has measured the load", lambda: release.status()["workers"]["wanted"] < 6)
        wanted = release.status()["workers"]["wanted"]
        resize(release, wanted, lambda: release.upgrade("workers.autoscaling.enabled=true,workers.replicas=0"))
        following = release.revision()
        say(f"the autoscaler has taken the fleet from 6 to the {wanted} that the leader wants")
        resize(release, 6, lambda: release.helm("rollback", "proofs", fixed))
        resize(release, wanted, lambda: release.helm("rollback", "proofs", following))
        resize(release, 6, lambda: release.upgrade("workers.autoscaling.enabled=false,workers.replicas=6"))
        resize(release, 4, lambda: release.upgrade("workers.replicas=4"))
        say("neither a rollback nor turning the autoscaler off has stopped a worker that was to stay")

    release.upgrade("workers.autoscaling.external=true,workers.replicas=0")
    eventually("the scaler has gone", lambda: not release.pods("scaler"))
    assert release.replicas() == 4
    release.kubectl("scale", "deployment/proofs-worker", "--replicas=0")
    release.settle(workers=0)
    assert not release.status()["admitting"]
    began = time.monotonic()
    release.upgrade("workers.autoscaling.external=false,workers.autoscaling.enabled=true")
    release.rollup.prove(release.urls)
    say(f"from no workers, a batch is proven {time.monotonic() - began:.0f} s after the autoscaler is turned on")
    release.rollup.check_outcomes(release.urls)


def resize(release, count, change):
    """The change must only add workers, or only take some away."""
    before = release.pod_ids("worker")
    change()
    release.settle(workers=count)
    after = release.pod_ids("worker")
    assert before <= after or after <= before, (before, after)
