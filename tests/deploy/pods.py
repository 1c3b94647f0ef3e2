"""Runs the pods that a chart renders, as a kubelet would, with Linux namespaces and no Kubernetes.

A pod gets the image's files read-only, its volumes, its own address, host name and process ids, its user, and no
capabilities. Services become names in a hosts file, and network policies become nftables rules.
"""

import json
import os
import pathlib
import re
import shlex
import signal
import ssl
import subprocess
import time
import urllib.request

from lab import WAIT_MAX_S, run, works


def selects(labels_wanted, labels):
    return labels_wanted.items() <= labels.items()


class Image:
    def __init__(self, archive, work):
        oci = work / "oci"
        self.root = work / "image"
        oci.mkdir()
        self.root.mkdir(0o755)
        run("tar", "xf", archive, "-C", oci)

        def blob(descriptor):
            return oci / "blobs" / descriptor["digest"].replace(":", "/")

        manifest = json.loads(blob(json.loads((oci / "index.json").read_text())["manifests"][0]).read_text())
        self.config = json.loads(blob(manifest["config"]).read_text())["config"]
        for layer in manifest["layers"]:
            run("tar", "xf", blob(layer), "-C", self.root)


class Cluster:
    """`secrets` maps each Secret's name to its files, by key."""

    def __init__(self, resources, image, secrets, network, work):
        self.resources = resources
        self.image = image
        self.secrets = secrets
        self.network = network
        self.work = work
        self.running = []

    def of_kind(self, kind):
        return [resource for resource in self.resources if resource["kind"] == kind]

    def pods_of(self, owner):
        if owner["kind"] == "Job":
            return [Pod(self, owner, None)]
        return [Pod(self, owner, index) for index in range(owner["spec"]["replicas"])]

    def names_of(self, pod):
        names = [pod.name]
        for service in self.of_kind("Service"):
            if selects(service["spec"]["selector"], pod.labels):
                domain = "{name}.{namespace}.svc".format(**service["metadata"])
                names.append(domain)
                if pod.owner["spec"].get("serviceName") == service["metadata"]["name"]:
                    names.append(f"{pod.name}.{domain}")
        return names

    def enforce_policies(self):
        for pod in self.running:
            policies = [policy["spec"] for policy in self.of_kind("NetworkPolicy")]
            policies = [policy for policy in policies if selects(policy["podSelector"]["matchLabels"], pod.labels)]
            if not policies:
                continue
            rules = ["iif lo accept", "ct state established,related accept"]
            for rule in (rule for policy in policies for rule in policy["ingress"]):
                peers = [peer["podSelector"]["matchLabels"] for peer in rule["from"]]
                sources = [other.address for other in self.running if any(selects(peer, other.labels) for peer in peers)]
                for source in sources if peers else ["0.0.0.0/0"]:
                    rules += [f"ip saddr {source} tcp dport {port['port']} accept" for port in rule["ports"]]
            chain = "\n".join(["type filter hook input priority 0; policy drop;", *rules])
            table = f"flush ruleset\ntable ip pod {{\nchain inbound {{\n{chain}\n}}\n}}\n"
            run("ip", "netns", "exec", pod.name, "nft", "-f", "-", input=table)


class Pod:
    def __init__(self, cluster, owner, index):
        self.cluster = cluster
        self.owner = owner
        self.name = owner["metadata"]["name"] + ("" if index is None else f"-{index}")
        self.labels = owner["spec"]["template"]["metadata"]["labels"]
        self.spec = owner["spec"]["template"]["spec"]
        (self.container,) = self.spec["containers"]
        self.dir = cluster.work / self.name
        self.dir.mkdir()

        fields = {
            "metadata.name": self.name,
            "metadata.labels['apps.kubernetes.io/pod-index']": str(index),
            "spec.nodeName": f"node-of-{self.name}",
        }
        self.env = dict(setting.split("=", 1) for setting in cluster.image.config["Env"])
        for variable in self.container.get("env", []):
            match variable.get("valueFrom"):
                case {"fieldRef": {"fieldPath": field}}:
                    self.env[variable["name"]] = fields[field]
                case _:
                    self.env[variable["name"]] = variable["value"]

    def run_to_completion(self):
        """Runs a Job's containers in turn, the init containers first, and says whether all succeeded."""
        for container in [*self.spec.get("initContainers", []), self.container]:
            self.start(container)
            if not self.finish(WAIT_MAX_S):
                return False
        return True

    def start(self, container=None):
        """The pod gets a new address each time, and keeps its volumes."""
        container = container or self.container
        cluster = self.cluster
        self.address = cluster.network.add(self.name, cluster.names_of(self))
        cluster.running.append(self)
        cluster.enforce_policies()

        root = cluster.image.root
        mounts = [(cluster.network.hosts_file, "/etc/hosts", "ro"), ("/dev", "/dev", "rw")]
        for mount in container["volumeMounts"]:
            source = self.volume(mount["name"]) / mount.get("subPath", self.expand(mount.get("subPathExpr", "")))
            mounts.append((source, mount["mountPath"], "ro" if mount.get("readOnly") else "rw"))
        (root / "proc").mkdir(exist_ok=True)
        for source, target, _ in mounts:
            point = root / target[1:]
            point.parent.mkdir(parents=True, exist_ok=True)
            if pathlib.Path(source).is_dir():
                point.mkdir(exist_ok=True)
            else:
                point.touch()

        args = [self.expand(arg) for arg in container["args"]]
        steps = [
            ["hostname", self.name],
            ["mount", "--bind", "-o", "ro", root, root],
            ["mount", "-t", "proc", "proc", root / "proc"],
            *(["mount", "--bind", "-o", mode, source, root / target[1:]] for source, target, mode in mounts),
            ["exec", "chroot", root, *self.confined(cluster.image.config["Entrypoint"] + args)],
        ]
        script = " && ".join(shlex.join(map(str, step)) for step in steps)
        namespaces = ["ip", "netns", "exec", self.name, "unshare", "--mount", "--uts", "--pid", "--fork"]
        with (self.dir / "log").open("a") as log:
            self.process = subprocess.Popen([*namespaces, "sh", "-c", script], stdout=log, stderr=log, env=self.env_outside())
        self.started_at = time.monotonic()

    def expand(self, text):
        return re.sub(r"\$\((\w+)\)", lambda name: self.env[name[1]], text)

    def env_outside(self):
        """The pod's environment, with a PATH that also finds the programs that set it up."""
        return self.env | {"PATH": self.env["PATH"] + ":/usr/sbin:/sbin"}

    def confined(self, argv):
        user = self.spec["securityContext"]
        ids = [f"--reuid={user['runAsUser']}", f"--regid={user['runAsGroup']}", f"--groups={user['fsGroup']}"]
        return ["setpriv", *ids, "--no-new-privs", "--bounding-set=-all", *argv]

    def volume(self, name):
        """Volumes belong to root, and to the pod's fsGroup."""
        claims = [claim["metadata"]["name"] for claim in self.owner["spec"].get("volumeClaimTemplates", [])]
        volume = {} if name in claims else {volume["name"]: volume for volume in self.spec["volumes"]}[name]
        shared = volume.get("persistentVolumeClaim")
        path = self.cluster.work / shared["claimName"] if shared else self.dir / name
        if path.exists():
            return path
        path.mkdir()
        if name in claims or shared:
            path.chmod(0o2775)
        else:
            # A Secret by itself is the same as a projection of all of it.
            if secret := volume.get("secret"):
                volume = {"projected": secret | {"sources": [{"secret": {"name": secret["secretName"]}}]}}
            projected = volume["projected"]
            for secret in (source["secret"] for source in projected["sources"]):
                files = self.cluster.secrets[secret["name"]]
                for item in secret.get("items", [{"key": key, "path": key} for key in files]):
                    file = files[item["key"]]
                    run("install", "-D", f"--mode={projected['defaultMode']:o}", file, path / item["path"])
        run("chgrp", "-R", self.spec["securityContext"]["fsGroup"], path)
        return path

    def pid(self):
        assert self.process.poll() is None, f"{self.name} has exited; see {self.dir}/log"
        return int(pathlib.Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text())

    def exec_argv(self, *argv):
        """The command that runs `argv` in the pod, as `kubectl exec` does."""
        env = [f"{name}={value}" for name, value in self.env.items()]
        return ["env", "-i", *env, "nsenter", "--target", self.pid(), "--all", "--root", "--wd", *self.confined(argv)]

    def passes(self, probe_name):
        probe = self.container.get(probe_name)
        if probe is None:
            return True
        if "exec" in probe:
            return works("timeout", probe["timeoutSeconds"], *self.exec_argv(*probe["exec"]["command"]))
        get = probe["httpGet"]
        (port,) = [port["containerPort"] for port in self.container["ports"] if port["name"] == get["port"]]
        url = f"{get['scheme'].lower()}://{self.address}:{port}{get['path']}"
        try:
            # A kubelet does not check the certificate either.
            with urllib.request.urlopen(url, timeout=probe.get("timeoutSeconds", 1), context=ssl._create_unverified_context()):
                return True
        except OSError:
            return False

    def is_ready(self):
        probes = ["startupProbe", "livenessProbe", "readinessProbe"]
        delay = max(self.container.get(probe, {}).get("initialDelaySeconds", 0) for probe in probes)
        return time.monotonic() >= self.started_at + delay and all(self.passes(probe) for probe in probes)

    def finish(self, timeout):
        """Waits for the pod to end, and says whether it succeeded."""
        code = self.process.wait(timeout)
        self.cluster.running.remove(self)
        self.cluster.network.remove(self.name, self.address)
        return code == 0

    def stop(self):
        os.kill(self.pid(), signal.SIGTERM)
        assert self.finish(self.spec.get("terminationGracePeriodSeconds", 30)), f"{self.name} did not stop cleanly"

    def kill(self):
        os.kill(self.pid(), signal.SIGKILL)
        self.finish(timeout=10)
