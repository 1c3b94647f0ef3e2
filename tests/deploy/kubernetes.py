"""A real Kubernetes on one machine, for use inside `sandbox`.

The test's own network namespace has the control plane and CoreDNS. Each node has a network and processes of its own,
with containerd, a kubelet and kube-proxy. Volumes are folders that are tied to a node. No control group limits a pod.
Each pod takes two of the keyrings that `kernel.keys.maxkeys` allows a user, so by default 100 pods fit.
"""

import hashlib
import io
import json
import os
import shlex
import subprocess
import tarfile

import lab
import sandbox
from lab import OWN_ADDRESS, eventually, run, works

PROGRAMS = [
    *["kube-apiserver", "kube-controller-manager", "kube-scheduler", "kube-proxy", "kubelet", "kubectl", "helm"],
    *["containerd", "containerd-shim-runc-v2", "ctr", "runc", "ptp", "host-local", "loopback"],
    *["etcd", "coredns", "catatonit"],
]
ZONE_LABEL = "topology.kubernetes.io/zone"
SERVICES = "10.96.0.0/16"
PAUSE_IMAGE = "lab.invalid/pause:1"
VOLUMES_PER_NODE = 24
# With these, kube-proxy leaves the kernel's settings alone.
PROXY = [
    *["kube-proxy", "--proxy-mode=nftables", "--oom-score-adj=0", "--conntrack-max-per-core=0"],
    *["--conntrack-tcp-timeout-established=0", "--conntrack-tcp-timeout-close-wait=0"],
]


def get(*what):
    return json.loads(run("kubectl", "get", "--output=json", *what))


def apply(*resources):
    run("kubectl", "apply", "--filename=-", input=json.dumps({"apiVersion": "v1", "kind": "List", "items": resources}))


def is_ready(resource):
    return any(it["type"] == "Ready" and it["status"] == "True" for it in resource["status"].get("conditions", []))


class Kubernetes:
    """Has a node in each of `zones`. `images` maps each image's name to its OCI archive."""

    def __init__(self, work, zones, images):
        self.dir = work / "kubernetes"
        self.dir.mkdir()
        self.kubeconfig = f"--kubeconfig={self.dir}/kubeconfig"
        self.images = {name: nameless(archive, self.dir / archive.name) for name, archive in images.items()}
        self.images[PAUSE_IMAGE] = pause_image(self.dir / "pause.tar")
        self.nodes = {}
        self.processes = []
        os.environ |= {"KUBECONFIG": str(self.dir / "kubeconfig"), "HOME": str(self.dir)}
        self.make_network()
        self.start_control_plane()
        self.add_nodes(zones)

    def start(self, name, *argv):
        with (self.dir / f"{name}.log").open("a") as log:
            self.processes.append(subprocess.Popen([str(word) for word in argv], cwd=self.dir, stdout=log, stderr=log))
        return self.processes[-1]

    def stop(self):
        for node in self.live_nodes():
            node.lose_power()
        for process in self.processes:
            process.kill()
            process.wait(lab.WAIT_MAX_S)

    def make_network(self):
        run("ip", "link", "set", "lo", "up")
        # A bridge with no address of its own takes one from its ports, and changes it when that node dies.
        run("ip", "link", "add", "lab", "up", "address", "02:00:00:00:00:01", "type", "bridge")
        run("ip", "address", "add", f"{OWN_ADDRESS}/24", "dev", "lab")
        run("ip", "route", "add", SERVICES, "dev", "lab")
        # This namespace is the router between the nodes' pods.
        run("sysctl", "net.ipv4.ip_forward=1", *(f"net.ipv4.conf.{link}.send_redirects=0" for link in ["all", "lab"]))
        (self.dir / "resolv.conf").write_text(f"nameserver {OWN_ADDRESS}\nsearch cluster.local\noptions ndots:5\n")
        run("mount", "--bind", self.dir / "resolv.conf", "/etc/resolv.conf")

    def start_control_plane(self):
        token = os.urandom(16).hex()
        (self.dir / "tokens.csv").write_text(f"{token},admin,1,system:masters\n")
        run("openssl", "genrsa", "-out", self.dir / "accounts.key", "2048")
        self.start("etcd", "etcd", "--unsafe-no-fsync")
        server = ["kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--advertise-address={OWN_ADDRESS}"]
        server += ["--cert-dir=certs", "--token-auth-file=tokens.csv", "--authorization-mode=RBAC"]
        server += ["--service-account-key-file=accounts.key", "--service-account-signing-key-file=accounts.key"]
        server += ["--service-account-issuer=https://lab.invalid", f"--service-cluster-ip-range={SERVICES}"]
        # The gate copies a node's zone to its pods' labels, as Kubernetes does by default from 1.35 on.
        server += ["--kubelet-preferred-address-types=InternalIP", "--feature-gates=PodTopologyLabelsAdmission=true"]
        self.start("apiserver", *server)
        authority = f"--certificate-authority={self.dir}/certs/apiserver.crt"
        run("kubectl", "config", "set-cluster", "lab", f"--server=https://{OWN_ADDRESS}:6443", authority)
        run("kubectl", "config", "set-credentials", "lab", f"--token={token}")
        run("kubectl", "config", "set-context", "lab", "--cluster=lab", "--user=lab")
        run("kubectl", "config", "use-context", "lab")
        eventually("the API server is ready", lambda: works("kubectl", "get", "--raw=/readyz"))

        alone = [self.kubeconfig, "--secure-port=0", "--leader-elect=false"]
        self.start("controllers", "kube-controller-manager", *alone, "--root-ca-file=certs/apiserver.crt")
        self.start("scheduler", "kube-scheduler", *alone)
        self.start("proxy", *PROXY, self.kubeconfig, f"--bind-address={OWN_ADDRESS}", "--hostname-override=node1")
        hosts = f"hosts /dev/null {{\n{OWN_ADDRESS} {lab.KEYS_HOST}\n}}"
        names = f"kubernetes cluster.local {{\nkubeconfig {self.dir}/kubeconfig lab\n}}"
        (self.dir / "Corefile").write_text(f". {{\n{hosts}\n}}\ncluster.local {{\n{names}\n}}\n")
        self.start("dns", "coredns")

    def add_nodes(self, zones):
        for zone in zones:
            node = Node(self, len(self.nodes) + 1, zone)
            self.nodes[node.name] = node
            apply(*node.volumes())
        default = {"name": "local", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}}
        binding = {"provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"}
        binding["allowVolumeExpansion"] = True  # A claim may then ask for more, though no volume here grows.
        apply({"apiVersion": "storage.k8s.io/v1", "kind": "StorageClass", "metadata": default} | binding)
        alive = {node.name for node in self.live_nodes()}
        eventually("the nodes are ready", lambda: alive <= ready_nodes())

    def live_nodes(self):
        return [node for node in list(self.nodes.values()) if node.is_alive]


def ready_nodes():
    return {node["metadata"]["name"] for node in get("nodes")["items"] if is_ready(node)}


class Node:
    def __init__(self, cluster, number, zone):
        self.name = f"node{number}"
        self.zone = zone
        self.dir = cluster.dir / self.name
        self.socket = self.dir / "containerd.sock"
        address, pods = f"172.29.0.{number + 1}", f"10.88.{number}.0/24"
        for folder in ["lib", "log", "cni"]:
            (self.dir / folder).mkdir(parents=True)
        self.write_settings(pods)

        ctr = f"ctr --address {self.socket} --namespace k8s.io"
        kubelet = ["kubelet", f"--config={self.dir}/kubelet.json", cluster.kubeconfig, f"--node-ip={address}"]
        steps = [
            f"hostname {self.name}",
            "mount -t tmpfs tmpfs /run",
            f"mount --bind {self.dir}/lib /var/lib",
            f"mount --bind {self.dir}/log /var/log",
            "mount --make-rshared /",
            "ip link set lo up",
            f"touch {self.dir}/booted",
            "until ip link set eth0 up; do sleep 0.2; done",
            f"ip address add {address}/24 dev eth0",
            f"ip route add default via {OWN_ADDRESS}",
            f"containerd --config {self.dir}/containerd.toml > {self.dir}/containerd.log 2>&1 &",
            f"until {ctr} version; do sleep 0.2; done",
            *(f"{ctr} images import --index-name {name} {archive}" for name, archive in cluster.images.items()),
            f"{shlex.join([*PROXY, cluster.kubeconfig])} > {self.dir}/proxy.log 2>&1 &",
            f"exec {shlex.join(kubelet)} --node-labels={ZONE_LABEL}={zone}",
        ]
        self.process = cluster.start(self.name, *sandbox.as_machine("sh", "-ec", "\n".join(steps)))
        eventually(f"{self.name} has booted", (self.dir / "booted").exists)
        cable = ["type", "veth", "peer", "eth0", "netns", self.process.pid]
        run("ip", "link", "add", self.name, "up", "master", "lab", *cable)
        run("ip", "route", "add", pods, "via", address)
        self.is_alive = True

    def write_settings(self, pods):
        addresses = {"type": "host-local", "subnet": pods, "routes": [{"dst": "0.0.0.0/0"}]}
        network = {"cniVersion": "0.4.0", "name": "pods", "plugins": [{"type": "ptp", "ipam": addresses}]}
        (self.dir / "cni/pods.conflist").write_text(json.dumps(network))
        (self.dir / "containerd.toml").write_text(f"""
            version = 2
            disabled_plugins = ["io.containerd.internal.v1.opt"]
            [grpc]
            address = "{self.socket}"
            [plugins."io.containerd.grpc.v1.cri"]
            sandbox_image = "{PAUSE_IMAGE}"
            disable_cgroup = true
            disable_apparmor = true
            restrict_oom_score_adj = true
            cni = {{ bin_dir = "{sandbox.PROGRAMS}", conf_dir = "{self.dir}/cni" }}
        """)
        kubelet = {
            "apiVersion": "kubelet.config.k8s.io/v1beta1",
            "kind": "KubeletConfiguration",
            "containerRuntimeEndpoint": f"unix://{self.socket}",
            "authentication": {"anonymous": {"enabled": True}, "webhook": {"enabled": False}},
            "authorization": {"mode": "AlwaysAllow"},
            "clusterDNS": [OWN_ADDRESS],
            "clusterDomain": "cluster.local",
            "resolvConf": "",
            # The rest is for a kubelet that does not own its machine.
            "featureGates": {"KubeletInUserNamespace": True},
            "cgroupsPerQOS": False,
            "enforceNodeAllocatable": [],
            "failSwapOn": False,
            "oomScoreAdj": 0,
            "maxOpenFiles": 4096,
            "makeIPTablesUtilChains": False,
            "evictionHard": {"memory.available": "100Mi"},
            "imageGCHighThresholdPercent": 100,
        }
        (self.dir / "kubelet.json").write_text(json.dumps(kubelet))

    def volumes(self):
        here = {"key": "kubernetes.io/hostname", "operator": "In", "values": [self.name]}
        for number in range(VOLUMES_PER_NODE):
            folder = self.dir / f"volumes/{number}"
            folder.mkdir(parents=True)
            spec = {
                "capacity": {"storage": "100Gi"},
                "accessModes": ["ReadWriteOnce"],
                "storageClassName": "local",
                "local": {"path": str(folder)},
                "nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [here]}]}},
            }
            metadata = {"name": f"{self.name}-{number}"}
            yield {"apiVersion": "v1", "kind": "PersistentVolume", "metadata": metadata, "spec": spec}

    def in_network(self, *argv):
        return ["nsenter", "--net", f"--target={self.process.pid}", *argv]

    def in_pod_network(self, pod, *argv):
        ctr = ["ctr", "--address", self.socket, "--namespace", "k8s.io"]
        label = f'labels."io.kubernetes.pod.uid"=={pod["metadata"]["uid"]}'
        containers = run(*ctr, "containers", "list", "--quiet", label).split()
        tasks = [line.split() for line in run(*ctr, "tasks", "list").splitlines()]
        pid = next(pid for task, pid, _ in tasks if task in containers)
        return ["nsenter", f"--net=/proc/{self.process.pid}/root/proc/{pid}/ns/net", *argv]

    def lose_power(self):
        """The cable goes first, so that no peer is told that a connection has closed."""
        self.is_alive = False
        run("ip", "link", "delete", self.name)
        self.process.kill()
        self.process.wait(lab.WAIT_MAX_S)


def nameless(archive, path):
    """Copies an OCI archive without its image's name. containerd cannot run an image whose name lacks a registry."""
    with tarfile.open(archive) as reader:
        files = {entry.name: reader.extractfile(entry).read() for entry in reader if entry.isfile()}
    index = json.loads(files["index.json"])
    index["manifests"][0].pop("annotations", None)
    path.write_bytes(tar(files | {"index.json": json.dumps(index).encode()}))
    return path


def pause_image(path):
    """Writes the image that holds a pod's namespaces open, as an OCI archive."""
    files = {"oci-layout": b'{"imageLayoutVersion": "1.0.0"}'}

    def blob(kind, content):
        content = content if isinstance(content, bytes) else json.dumps(content).encode()
        digest = hashlib.sha256(content).hexdigest()
        files[f"blobs/sha256/{digest}"] = content
        return {"mediaType": f"application/vnd.oci.image.{kind}", "digest": f"sha256:{digest}", "size": len(content)}

    layer = blob("layer.v1.tar", tar({"pause": (sandbox.PROGRAMS / "catatonit").read_bytes()}))
    config = {
        "architecture": run("dpkg", "--print-architecture").strip(),
        "os": "linux",
        "config": {"Entrypoint": ["/pause", "-P"]},
        "rootfs": {"type": "layers", "diff_ids": [layer["digest"]]},
    }
    manifest = {"schemaVersion": 2, "config": blob("config.v1+json", config), "layers": [layer]}
    files["index.json"] = json.dumps({"schemaVersion": 2, "manifests": [blob("manifest.v1+json", manifest)]}).encode()
    path.write_bytes(tar(files))
    return path


def tar(files):
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as writer:
        for name, content in files.items():
            entry = tarfile.TarInfo(name)
            entry.size, entry.mode = len(content), 0o755
            writer.addfile(entry, io.BytesIO(content))
    return archive.getvalue()
