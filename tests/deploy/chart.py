"""Runs the Helm chart's pods in the image, replaces each of them under load, and restores their ledger from the archive.

usage: chart.py TUTTI IMAGE
"""

import json
import pathlib
import shutil
import ssl
import sys
import time
import urllib.request

import lab
import manifests
from lab import eventually, run, say, works
from manifests import render
from pods import Cluster, Image

SMALL = f"keys={lab.KEYS_URL},workers.replicas=4,workers.memory=256,workers.minReadySeconds=3"
API = "https://proofs-api.rollup.svc:7700"


def main(tutti, image):
    lab.isolate()
    with lab.folder() as work:
        manifests.check_all()
        network = lab.Network(work)
        rollup = lab.Rollup(tutti, work)
        run(tutti, "credentials", "add-worker", *(f"proofs-worker-{k}" for k in range(8)), "--credentials", rollup.credentials)
        cluster = Cluster(render(SMALL), Image(image, work), secrets(rollup.credentials), network, work)

        sets = install(cluster)
        rollup.prove([API])
        say("a batch is proven through the API's service")
        add_queue(cluster, rollup)
        check_policies(sets)
        check_own_certificate(sets["worker"][1], rollup.credentials)
        with rollup.load([f"https://{pod.name}.proofs-coordinator.rollup.svc:7700" for pod in sets["coordinator"]]):
            for pods in sets.values():
                roll(pods)
        check_metric(rollup.credentials)
        restore_after_losing_every_disk(sets, rollup)
        for pod in list(cluster.running):
            pod.kill()


def secrets(credentials):
    """The four Secrets that docs/kubernetes.md has you create."""
    files = {role: (credentials / role).iterdir() for role in ["coordinator", "ledger", "worker"]}
    files["worker"] = [*files["worker"], *(credentials / "workers").iterdir()]
    files["api"] = [credentials / "token", credentials / "api-ca.pem"]
    return {f"tutti-{role}": {file.name: file for file in own} for role, own in files.items()}


def install(cluster):
    """Starts every pod at once, and returns the StatefulSets' pods by component."""
    sets = {}
    for owner in cluster.of_kind("StatefulSet"):
        sets[owner["metadata"]["labels"]["app.kubernetes.io/component"]] = cluster.pods_of(owner)
    start_with_no_ledger(sets, "init")
    return sets


def start_with_no_ledger(sets, command):
    """Starts the pods, and runs `tutti ledger COMMAND` in a coordinator, as the chart's notes say to."""
    pods = sum(sets.values(), [])
    for pod in pods:
        pod.start()
    eventually("the members wait", lambda: all("ledger init" in (pod.dir / "log").read_text() for pod in sets["ledger"]))
    eventually("the coordinators listen", lambda: all(pod.passes("startupProbe") for pod in sets["coordinator"]))
    assert not any(pod.passes("readinessProbe") for pod in sets["coordinator"] + sets["ledger"]), "ready with no ledger"
    run(*sets["coordinator"][0].exec_argv("tutti", "ledger", command))
    eventually("every pod is ready", lambda: all(pod.is_ready() for pod in pods))
    run(*sets["coordinator"][0].exec_argv("tutti", "status", "--wait-ready"))


def add_queue(cluster, rollup):
    """Upgrades the release to one with a queue, twice, so that the second Job finds the queue there."""
    keys = rollup.dir / "keys/inkwell"
    run(rollup.tutti, "setup", "--dir", rollup.dir, "--keys", keys, *"--curve bn254 --circuit random --slices 2 --rows-log2 10".split())
    access = ["--url", API, "--token-file", rollup.credentials / "token", "--ca", rollup.credentials / "api-ca.pem"]
    for deadline in [70, 80]:
        settings = f"{SMALL},queues[0].name=inkwell,queues[0].deadline={deadline}"
        cluster.resources = render(settings, "--is-upgrade")
        (job,) = cluster.pods_of(*cluster.of_kind("Job"))
        eventually("the queues' Job succeeds", job.run_to_completion)
        status = json.loads(run(rollup.tutti, "status", "--json", "--queue=inkwell", *access))
        assert status["deadline_ms"] == deadline * 1000, status
    say("a Job has added a queue, and another has changed it")


def check_policies(sets):
    def reaches(source, target, port):
        connect = f"import socket; socket.create_connection(('{target.address}', {port}), 2)"
        return works("ip", "netns", "exec", source.name, sys.executable, "-c", connect)

    assert reaches(sets["worker"][0], sets["coordinator"][0], 7701)
    assert not reaches(sets["worker"][0], sets["ledger"][0], 7702)
    assert not reaches(sets["ledger"][0], sets["coordinator"][0], 7701)


def check_own_certificate(worker, credentials):
    folder = pathlib.Path(f"/proc/{worker.pid()}/root/etc/tutti/credentials")
    seen = {str(file.relative_to(folder)): file.read_text() for file in folder.rglob("*") if file.is_file()}
    own = (credentials / f"workers/{worker.name}.pem").read_text()
    assert seen == {"worker/ca.pem": (credentials / "worker/ca.pem").read_text(), "worker/own.pem": own}, list(seen)


def check_metric(credentials):
    """The autoscaler's metric must be one that coordinators serve. With several queues, that takes a token."""
    resources = render("workers.autoscaling.enabled=true")
    (autoscaler,) = [resource for resource in resources if resource["kind"] == "HorizontalPodAutoscaler"]
    name = autoscaler["spec"]["metrics"][0]["external"]["metric"]["name"]
    token = (credentials / "token").read_text().strip()
    request = urllib.request.Request(f"{API}/metrics", headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=credentials / "api-ca.pem")) as metrics:
        assert f'\n{name}{{queue="default"}} ' in metrics.read().decode()


def roll(pods):
    """Replaces the pods as a StatefulSet's rolling update does, in a Kubernetes that ignores minReadySeconds."""
    for pod in reversed(pods):
        pod.stop()
        pod.start()
        time.sleep(1)
        eventually(f"{pod.name} is ready", pod.is_ready)
        say(f"{pod.name} is replaced, at {pod.address}")


def restore_after_losing_every_disk(sets, rollup):
    """No pod makes a ledger by itself, and the archive gives the lost one back."""
    pods = sum(sets.values(), [])
    for pod in pods:
        pod.kill()
        shutil.rmtree(pod.dir / "data")
        (pod.dir / "log").unlink()
    start_with_no_ledger(sets, "restore")
    rollup.prove([API])
    say("with every disk lost, the ids go on from the archive")


if __name__ == "__main__":
    main(*sys.argv[1:])
