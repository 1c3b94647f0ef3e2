"""Lints and validates the Helm chart, then runs its pods in the image and replaces each of them under load.

usage: chart.py TUTTI IMAGE
"""

import json
import pathlib
import shutil
import ssl
import sys
import time
import urllib.request

import yaml

import lab
from lab import eventually, run, say, works
from pods import Cluster, Image

CHART = lab.REPOSITORY / "deploy/helm/tutti"
REQUIRED = f"image.name=tutti,keys={lab.KEYS_URL}"
VARIANTS = [
    "networkPolicy.enabled=true",
    "queues[0].name=inkwell,queues[0].deadline=60,queues[1].name=archive,queues[1].background=true",
    "workers.autoscaling.enabled=true,keysSecret=s3,ledger.disk.storageClass=fast,coordinators.apiNames={a.example}",
    "networkPolicy.enabled=false,ledger.init=false,ledger.members=5,workers.extraArgs={--nice=1},workers.maxUnavailable=2",
]
KUBERNETES_RELEASES = ["1.28", "1.35"]
SMALL = "workers.replicas=4,workers.memory=256,workers.minReadySeconds=3"
API = "https://proofs-api.rollup.svc:7700"


def main(tutti, image):
    lab.isolate()
    with lab.folder() as work:
        validate(work)
        network = lab.Network(work)
        rollup = lab.Rollup(tutti, work)
        run(tutti, "credentials", "add-worker", *(f"proofs-worker-{k}" for k in range(8)), "--credentials", rollup.credentials)
        resources = list(yaml.safe_load_all(render(SMALL)))
        cluster = Cluster(resources, Image(image, work), secrets(rollup.credentials), network, work)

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
        roll_back_onto_lost_disks(cluster, sets["ledger"])
        for pod in list(cluster.running):
            pod.kill()


def render(settings, *flags):
    return run("helm", "template", "proofs", CHART, "--namespace=rollup", "--set", f"{REQUIRED},{settings}", *flags)


def validate(work):
    for settings in VARIANTS:
        run("helm", "lint", "--strict", CHART, "--set", f"{REQUIRED},{settings}")
        (work / "rendered.yaml").write_text(render(settings))
        for release in KUBERNETES_RELEASES:
            run("kubernetes-validate", "--strict", "--kubernetes-version", release, work / "rendered.yaml")
    assert "kind: Job" not in render(SMALL, "--is-upgrade"), "an upgrade must never create a ledger"
    say("the chart is valid")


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
    (job,) = cluster.pods_of(*cluster.of_kind("Job"))
    for pod in sum(sets.values(), []):
        pod.start()
    eventually("the members wait", lambda: all("ledger init" in (pod.dir / "log").read_text() for pod in sets["ledger"]))
    assert not any(pod.is_ready() for pod in sets["coordinator"] + sets["ledger"]), "ready with no ledger"
    eventually("the ledger is created", job.run_to_completion)
    eventually("every pod is ready", lambda: all(pod.is_ready() for pod in cluster.running))
    run(*sets["coordinator"][0].exec_argv("tutti", "status", "--wait-ready"))
    return sets


def add_queue(cluster, rollup):
    """Upgrades the release to one with a queue, twice, so that the second Job finds the queue there."""
    keys = rollup.dir / "keys/inkwell"
    run(rollup.tutti, "setup", "--dir", rollup.dir, "--keys", keys, *"--curve bn254 --circuit random --slices 2 --rows-log2 10".split())
    access = ["--url", API, "--token-file", rollup.credentials / "token", "--ca", rollup.credentials / "api-ca.pem"]
    for deadline in [70, 80]:
        settings = f"{SMALL},queues[0].name=inkwell,queues[0].deadline={deadline}"
        cluster.resources = list(yaml.safe_load_all(render(settings, "--is-upgrade")))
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
    resources = yaml.safe_load_all(render("workers.autoscaling.enabled=true"))
    (autoscaler,) = [resource for resource in resources if resource["kind"] == "HorizontalPodAutoscaler"]
    name = autoscaler["spec"]["metrics"][0]["external"]["metric"]["name"]
    token = (credentials / "token").read_text().strip()
    request = urllib.request.Request(f"{API}/metrics", headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=credentials / "api-ca.pem")) as metrics:
        assert f'\n{name}{{queue="default"}} ' in metrics.read().decode()


def roll(pods):
    """Replaces the pods as a StatefulSet's rolling update does."""
    for pod in reversed(pods):
        pod.stop()
        pod.start()
        time.sleep(1)
        eventually(f"{pod.name} is ready", pod.is_ready)
        time.sleep(pod.owner["spec"].get("minReadySeconds", 0))
        say(f"{pod.name} is replaced, at {pod.address}")


def roll_back_onto_lost_disks(cluster, members):
    """`helm rollback` applies the first revision as it was rendered, and leaves the hooks as the last upgrade made them."""
    for pod in members:
        pod.kill()
        shutil.rmtree(pod.dir / "data")
        (pod.dir / "log").unlink()
    for pod in members:
        pod.start()
    eventually("the members wait", lambda: all("ledger init" in (pod.dir / "log").read_text() for pod in members))
    hooks = [resource for resource in cluster.resources if "helm.sh/hook" in resource["metadata"].get("annotations", {})]
    cluster.resources = hooks + list(yaml.safe_load_all(render(SMALL, "--no-hooks")))
    shutil.rmtree(cluster.work / "proofs-ledger-init")
    (job,) = cluster.pods_of(*cluster.of_kind("Job"))
    assert not job.run_to_completion(), "a rollback has made a second ledger"
    assert "tutti ledger restore" in (job.dir / "log").read_text()
    say("a rollback makes no second ledger")


if __name__ == "__main__":
    main(*sys.argv[1:])
