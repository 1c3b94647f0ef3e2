"""Installs, upgrades and rolls back the Helm chart on a real API server. No pod runs, and it needs no root.

usage: releases.py
"""

import contextlib
import json
import os
import socket
import subprocess

import lab
from lab import eventually, run, say, works
from manifests import CHART, REQUIRED


def main():
    with lab.folder() as work, api_server(work):
        for check in [
            autoscaling_keeps_the_count,
            a_changed_disk_is_refused_before_anything_changes,
            a_rollback_brings_back_nothing_that_makes_a_ledger,
            an_earlier_charts_hook_must_go,
        ]:
            release = Release(check.__name__.replace("_", "-"))
            release.succeeds("workers.replicas=4,workers.disk.size=1024Mi")
            check(release)
            say(check.__name__.replace("_", " "))


def autoscaling_keeps_the_count(release):
    release.succeeds("workers.autoscaling.enabled=true")
    assert release.workers()["replicas"] == 4
    release.kubectl("scale", "statefulset/proofs-worker", "--replicas=9")  # As the autoscaler does.
    release.succeeds("workers.threads=2")
    assert release.workers()["replicas"] == 9


def a_changed_disk_is_refused_before_anything_changes(release):
    def versions():
        return release.kubectl("get", "statefulsets", "--output=jsonpath={.items[*].metadata.resourceVersion}")

    for role, name in [("workers", "worker"), ("coordinators", "coordinator"), ("ledger", "ledger")]:
        for change in [f"{role}.disk.size=40Gi", f"{role}.disk.storageClass=fast"]:
            before = versions()
            refused = release.upgrade(f"{change},image.name=next")
            assert versions() == before, f"{change} was applied in part: {refused.stderr}"
            assert refused.returncode != 0 and f"proofs-{name} --cascade=orphan" in refused.stderr, refused.stderr

    release.succeeds("workers.disk.size=1Gi")
    # With no garbage collector to see to `--cascade=orphan`, and no pods for it to spare.
    release.kubectl("delete", "statefulset/proofs-worker")
    release.succeeds("workers.disk.size=40Gi")
    assert release.workers()["volumeClaimTemplates"][0]["spec"]["resources"]["requests"]["storage"] == "40Gi"


def a_rollback_brings_back_nothing_that_makes_a_ledger(release):
    run("helm", "uninstall", "proofs", "--keep-history", release.namespace)
    run("helm", "rollback", "proofs", "1", release.namespace)
    assert release.workers()["replicas"] == 4
    assert release.kubectl("get", "jobs,pods", "--output=name") == ""


def an_earlier_charts_hook_must_go(release):
    """That chart's first revision has a Job, which runs whichever command this ConfigMap names."""
    release.kubectl("create", "configmap", "proofs-ledger-init", "--from-literal=command=init")
    assert "kubectl delete configmap" in release.upgrade("workers.threads=2").stderr
    release.kubectl("delete", "configmap", "proofs-ledger-init")
    release.succeeds("workers.threads=2")


class Release:
    def __init__(self, namespace):
        self.namespace = f"--namespace={namespace}"
        self.settings = REQUIRED

    def upgrade(self, settings):
        argv = ["helm", "upgrade", "--install", "proofs", CHART, self.namespace, "--create-namespace"]
        return subprocess.run(
            [*argv, "--set", f"{self.settings},{settings}"], check=False, capture_output=True, text=True
        )

    def succeeds(self, settings):
        done = self.upgrade(settings)
        assert done.returncode == 0, done.stderr
        self.settings += f",{settings}"

    def kubectl(self, *args):
        return run("kubectl", self.namespace, *args)

    def workers(self):
        return json.loads(self.kubectl("get", "statefulset/proofs-worker", "--output=json"))["spec"]


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


@contextlib.contextmanager
def api_server(work):
    """Runs an API server on loopback, and points `helm` and `kubectl` at it alone."""
    store, peer, port = f"http://127.0.0.1:{free_port()}", f"http://127.0.0.1:{free_port()}", free_port()
    token, key = os.urandom(16).hex(), work / "accounts.key"
    (work / "tokens.csv").write_text(f"{token},admin,1,system:masters\n")
    run("openssl", "genrsa", "-out", key, "2048")
    etcd = ["etcd", f"--listen-client-urls={store}", f"--advertise-client-urls={store}", f"--listen-peer-urls={peer}"]
    server = ["kube-apiserver", f"--etcd-servers={store}", "--bind-address=127.0.0.1", f"--secure-port={port}"]
    server += [
        "--advertise-address=127.0.0.1",
        "--endpoint-reconciler-type=none",
        "--service-cluster-ip-range=10.96.0.0/16",
    ]
    server += ["--cert-dir=certs", "--token-auth-file=tokens.csv", "--service-account-issuer=https://issuer.example"]
    server += [f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}"]

    for name in [name for name in os.environ if name.startswith("HELM_KUBE")]:
        del os.environ[name]
    os.environ |= {"KUBECONFIG": str(work / "kubeconfig"), "KUBECACHEDIR": str(work / "cache")}
    authority = f"--certificate-authority={work}/certs/apiserver.crt"
    run("kubectl", "config", "set-cluster", "lab", f"--server=https://127.0.0.1:{port}", authority)
    run("kubectl", "config", "set-credentials", "lab", f"--token={token}")
    run("kubectl", "config", "set-context", "lab", "--cluster=lab", "--user=lab")
    run("kubectl", "config", "use-context", "lab")

    with contextlib.ExitStack() as cleanup:
        for argv in [etcd, server]:
            log = cleanup.enter_context((work / f"{argv[0]}.log").open("w"))
            process = cleanup.enter_context(subprocess.Popen(argv, cwd=work, stdout=log, stderr=log))
            cleanup.callback(process.kill)
        eventually("the API server is ready", lambda: works("kubectl", "get", "--raw=/readyz"))
        yield


if __name__ == "__main__":
    main()
