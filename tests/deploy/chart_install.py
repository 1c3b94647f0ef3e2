"""What a new release of the chart is, and what it refuses."""

import collections
import functools
import http.client
import json
import socket
import ssl

import kubernetes
import lab
from lab import eventually, run, say, works


def install(world):
    release = world.release("install")
    run("kubectl", "create", "priorityclass", "tutti", "--value=1000")
    # No pod has this label, so only the chart's own rules let the scaler in.
    closed = "networkPolicy.apiFrom[0].podSelector.matchLabels.role=client"
    release.install("coordinators.priorityClassName=tutti,ledger.priorityClassName=tutti", members=5)
    release.settle(workers=6)
    run(*release.in_coordinator("tutti", "status", "--wait-ready"), input="")
    release.rollup.prove([release.api])
    say("a batch is proven through the API's service")

    check_zones(release, world.cluster)
    check_policies(release, world.cluster)
    check_rights(release)
    release.refuses("archive.members=3", "The archive is 5 members")
    release.refuses("archive.members=0,archive.url=s3://ledger/archive", "changing it takes a stop")
    check_monitoring(release)
    add_queue(release)

    release.upgrade(closed)
    eventually("the API is closed", lambda: not can_connect(release, world.cluster, "worker", "coordinator", 7700))
    release.upgrade("workers.autoscaling.enabled=true,workers.replicas=1,workers.shrinkEvery=1")
    eventually("the scaler has heard the leader through a closed API", lambda: release.replicas() != 6)


def check_zones(release, cluster):
    def zones(component):
        return {pod["metadata"]["name"]: cluster.nodes[pod["spec"]["nodeName"]].zone for pod in release.pods(component)}

    for component, spread in [("ledger", [1, 2, 2]), ("coordinator", [1, 1, 1]), ("worker", [2, 2, 2])]:
        assert sorted(collections.Counter(zones(component).values()).values()) == spread, zones(component)
    host = f"proofs-api.{release.namespace}.svc"
    workers = json.loads(fetch(release, host, host, "/v1/cluster"))["workers"]
    assert {worker["name"].partition("~")[0]: worker["zone"] for worker in workers} == zones("worker"), workers
    assert all(worker["transient"] for worker in workers), workers
    say("five members and the workers are spread over the zones, and each worker knows its own")


def can_connect(release, cluster, source, target, port):
    source, target = release.pods(source)[0], release.pods(target)[0]
    connect = f"import socket; socket.create_connection(('{target['status']['podIP']}', {port}), 2)"
    return works(*cluster.nodes[source["spec"]["nodeName"]].in_pod_network(source, "python3", "-c", connect))


def check_policies(release, cluster):
    reaches = functools.partial(can_connect, release, cluster)
    assert reaches("worker", "coordinator", 7701)
    assert reaches("coordinator", "ledger", 7702)
    assert reaches("worker", "coordinator", 7700), "the API is closed by default"
    assert not reaches("worker", "ledger", 7702)
    assert not reaches("ledger", "coordinator", 7701)
    assert not reaches("scaler", "coordinator", 7701)


def check_rights(release):
    def may(account, *what):
        who = f"--as=system:serviceaccount:{release.namespace}:proofs-{account}"
        return works("kubectl", "auth", "can-i", who, f"--namespace={release.namespace}", *what)

    assert may("scaler", "patch", "deployment/proofs-worker", "--subresource=scale")
    assert not may("scaler", "patch", "deployment/proofs-worker") and not may("scaler", "get", "secrets")
    listing = "cd /etc/tutti/credentials && echo * */* && test ! -e /var/run/secrets"
    seen = release.kubectl("exec", "deployment/proofs-worker", "--", "sh", "-c", listing)
    assert seen.split() == ["join-token", "worker", "worker/ca.pem"], seen


def check_monitoring(release):
    """There is no Prometheus Operator here, so the test scrapes the pods as the PodMonitor says to."""
    wanted = "monitoring.podMonitor=true,monitoring.alerts=true"
    release.refuses(wanted, "need the Prometheus Operator")
    for kind in ["PodMonitor", "PrometheusRule"]:
        define(kind)
    before = release.pod_ids("coordinator")
    release.upgrade(wanted)
    assert release.get("prometheusrule/proofs-monitoring")["spec"]["groups"]
    monitor = release.get("podmonitor/proofs-monitoring")["spec"]
    (endpoint,) = monitor["podMetricsEndpoints"]
    assert endpoint["tlsConfig"]["ca"] == {"secret": {"name": "tutti-api", "key": "api-ca.pem"}}, endpoint
    ports = release.pods("coordinator")[0]["spec"]["containers"][0]["ports"]
    assert [port["containerPort"] for port in ports if port["name"] == endpoint["port"]] == [7700], ports
    selector = ",".join(f"{key}={value}" for key, value in monitor["selector"]["matchLabels"].items())
    addresses = [pod["status"]["podIP"] for pod in release.get("pods", f"--selector={selector}")["items"]]
    pages = [fetch(release, address, endpoint["tlsConfig"]["serverName"], endpoint["path"]) for address in addresses]
    assert sorted("\ntutti_leading 1" in page for page in pages) == [False, False, True], pages
    assert release.pod_ids("coordinator") == before
    say("the PodMonitor finds the three coordinators, and trusts their certificates")


def define(kind):
    group, plural = "monitoring.coreos.com", f"{kind.lower()}s"
    schema = {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}}
    spec = {"group": group, "scope": "Namespaced", "names": {"kind": kind, "plural": plural}}
    spec["versions"] = [{"name": "v1", "served": True, "storage": True, "schema": schema}]
    definition = {"apiVersion": "apiextensions.k8s.io/v1", "kind": "CustomResourceDefinition", "spec": spec}
    kubernetes.apply(definition | {"metadata": {"name": f"{plural}.{group}"}})
    eventually(f"Kubernetes knows {plural}", lambda: works("kubectl", "get", plural))


def fetch(release, address, name, path):
    """Asks the coordinator at `address`, whose certificate must have `name`."""
    credentials = release.rollup.credentials
    context = ssl.create_default_context(cafile=credentials / "api-ca.pem")
    with context.wrap_socket(socket.create_connection((address, 7700), lab.WAIT_MAX_S), server_hostname=name) as link:
        connection = http.client.HTTPConnection(name)
        connection.sock = link
        connection.request(
            "GET", path, headers={"Authorization": f"Bearer {(credentials / 'token').read_text().strip()}"}
        )
        return connection.getresponse().read().decode()


def add_queue(release):
    """Upgrades the release to one with a queue, twice, so that the second Job finds the queue there."""
    rollup = release.rollup
    shape = ["--curve=bn254", "--circuit=random", "--slices=2", "--rows-log2=10"]
    run(rollup.tutti, "setup", "--dir", rollup.dir, "--keys", rollup.dir / "keys/inkwell", *shape)
    for deadline in [70, 80]:
        release.upgrade(f"queues[0].name=inkwell,queues[0].deadline={deadline}", "--wait", "--wait-for-jobs")
        status = release.status("--queue=inkwell")
        assert status["deadline_ms"] == deadline * 1000, status
    say("a Job has added a queue, and another has changed it")
