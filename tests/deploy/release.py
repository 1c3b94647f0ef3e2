"""One release of the Helm chart, in a namespace of its own, handled as docs/operating/kubernetes.md says."""

import json
import subprocess

import kubernetes
import lab
from lab import eventually, run

CHART = lab.REPOSITORY / "deploy/helm/tutti"
IMAGE, NEXT_IMAGE, EARLIER_IMAGE = (f"lab.invalid/tutti:{tag}" for tag in ["this", "next", "earlier"])


class Release:
    """`settings` are the user's values, as `--set` takes them. Each upgrade passes all of them again."""

    def __init__(self, namespace, rollup):
        self.namespace = namespace
        self.rollup = rollup
        self.chart = CHART
        self.settings = f"image.name={IMAGE},keys={rollup.keys_url},workers.replicas=6,workers.memory=256"
        for role in ["workers", "coordinators", "ledger"]:
            self.settings += f",{role}.resources.requests.cpu=10m,{role}.resources.requests.memory=64Mi"
        self.api = f"https://proofs-api.{namespace}.svc:7700"
        self.urls = [f"https://proofs-coordinator-{k}.proofs-coordinator.{namespace}.svc:7700" for k in range(3)]
        run("kubectl", "create", "namespace", namespace)
        run("kubectl", "label", "namespace", namespace, "pod-security.kubernetes.io/enforce=restricted")

    def install(self, settings, members=0):
        """With no members, the archive is a folder."""
        self.put_secrets()
        self.upgrade(joined(f"archive.members={members}" if members else self.make_claim("archive"), settings))
        self.start_ledger("init")

    def put_secrets(self, ledger=("ledger/ca.pem", "ledger/cert.pem", "ledger/key.pem")):
        self.add_join_token()
        self.put_secret("api", "token", "api-ca.pem")
        self.put_secret("ledger", *ledger)

    def add_join_token(self):
        token = run(self.rollup.tutti, "credentials", "add-join-token", "--dir", self.rollup.dir)
        (self.rollup.dir / "join-token").write_text(token)
        self.put_secret("join", "../join-token", "worker/ca.pem")
        self.put_secret("coordinator", "coordinator")

    def put_secret(self, role, *files):
        sources = [f"--from-file={self.rollup.credentials / file}" for file in files]
        create = ["create", "secret", "generic", f"tutti-{role}", *sources, "--dry-run=client", "--output=json"]
        kubernetes.apply(json.loads(self.kubectl(*create)))

    def make_claim(self, name):
        """Makes a volume that all nodes share, for the archive or the backup, and returns the setting that names it."""
        folder, volume_name = self.rollup.dir / name, f"{self.namespace}-{name}"
        run("install", "--directory", "--owner=65532", folder)
        shared = {"accessModes": ["ReadWriteMany"], "storageClassName": ""}
        volume = shared | {"capacity": {"storage": "1Gi"}, "hostPath": {"path": str(folder)}}
        claim = shared | {"resources": {"requests": {"storage": "1Gi"}}, "volumeName": volume_name}
        metadata = {"name": name, "namespace": self.namespace}
        kubernetes.apply(
            {"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": volume_name}, "spec": volume},
            {"apiVersion": "v1", "kind": "PersistentVolumeClaim", "metadata": metadata, "spec": claim},
        )
        return f"{name}.claim={name}"

    def await_copies(self):
        """The coordinators and the members become ready, whether or not there is a ledger."""
        for name in self.kubectl("get", "statefulsets", "--output=name").split():
            self.kubectl("rollout", "status", name, timeout=lab.ROLLOUT_MAX_S)

    def start_ledger(self, *command):
        """Runs `tutti ledger COMMAND` in a coordinator, as the chart's notes say to."""
        self.await_copies()
        assert not self.copies_work(), "a ledger has made itself"
        run(*self.in_coordinator("tutti", "ledger", *command), input="")
        self.settle()

    def copies_work(self):
        return lab.works(*self.in_coordinator("tutti", "ledger", "status"))

    def stop(self, *components):
        for component in components:
            delete = ["delete", "statefulset", f"proofs-{component}", "--cascade=foreground"]
            self.kubectl(*delete, timeout=lab.ROLLOUT_MAX_S)

    def upgrade(self, settings, *flags):
        done = self.try_upgrade(settings, *flags)
        assert done.returncode == 0, done.stderr
        self.settings = joined(self.settings, settings)

    def try_upgrade(self, settings, *flags):
        argv = ["helm", "upgrade", "--install", "proofs", self.chart, f"--namespace={self.namespace}", *flags]
        argv += ["--set", joined(self.settings, settings)]
        return subprocess.run(argv, check=False, capture_output=True, text=True, timeout=lab.WAIT_MAX_S)

    def refuses(self, settings, words, *flags):
        """The upgrade must fail with `words`, before Helm has begun a revision. Returns the whole message."""
        before = self.revision()
        done = self.try_upgrade(settings, *flags)
        assert done.returncode != 0 and words in done.stderr, (settings, words, done.stderr)
        assert self.revision() == before, f"{settings} was applied in part"
        return done.stderr

    def revision(self):
        return json.loads(self.helm("history", "proofs", "--output=json"))[-1]["revision"]

    def settle(self, workers=None):
        """Waits until every rollout has ended, and the leader has just the workers that Kubernetes runs."""
        for name in self.kubectl("get", "statefulsets,deployments", "--output=name").split():
            self.kubectl("rollout", "status", name, timeout=lab.ROLLOUT_MAX_S)

        def agree():
            pods = self.pods("worker")
            count = self.replicas() if workers is None else workers
            return all(map(kubernetes.is_ready, pods)) and self.status()["workers"]["alive"] == len(pods) == count

        eventually(f"the leader has the workers that run ({workers=})", agree, lab.ROLLOUT_MAX_S)

    def replicas(self):
        return self.get("deployment/proofs-worker")["spec"]["replicas"]

    def pods(self, component):
        return self.get("pods", f"--selector=app.kubernetes.io/component={component}")["items"]

    def pod_ids(self, component):
        return {pod["metadata"]["uid"] for pod in self.pods(component) if "deletionTimestamp" not in pod["metadata"]}

    def status(self, *flags):
        """The command fails if the status has a problem, but prints it all the same."""
        argv = [self.rollup.tutti, "status", "--json", "--timeout=100", *flags, *self.rollup.access(self.urls)]
        done = subprocess.run(argv, check=False, capture_output=True, text=True, timeout=lab.WAIT_MAX_S)
        assert done.stdout, done.stderr
        return json.loads(done.stdout)

    def working_members(self):
        return sum(member["works"] for member in self.status()["ledger"])

    def in_coordinator(self, *argv):
        return ["kubectl", "exec", "--stdin", f"--namespace={self.namespace}", "proofs-coordinator-0", "--", *argv]

    def helm(self, *args):
        return run("helm", f"--namespace={self.namespace}", *args)

    def kubectl(self, *args, **options):
        return run("kubectl", f"--namespace={self.namespace}", *args, **options)

    def get(self, *what):
        return kubernetes.get(f"--namespace={self.namespace}", *what)


def joined(*settings):
    return ",".join(filter(None, settings))
