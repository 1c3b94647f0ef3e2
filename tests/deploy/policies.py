"""Enforces Kubernetes's network policies with nftables, in place of a network plugin.

It knows only what the chart uses: rules for what comes in, by port and by the labels of pods in the same namespace.
"""

import subprocess
import threading
import time

from kubernetes import get
from lab import WAIT_MAX_S


def enforce(cluster):
    def follow():
        in_force = {}
        while cluster.live_nodes():
            wanted = table(get("pods,networkpolicies", "--all-namespaces")["items"])
            for node in cluster.live_nodes():
                if in_force.get(node.name) != wanted:
                    load = node.in_network("nft", "--file", "-")
                    done = subprocess.run(load, check=False, input=wanted, text=True, timeout=WAIT_MAX_S)
                    assert done.returncode == 0 or not node.is_alive
                    in_force[node.name] = wanted
            time.sleep(1)

    threading.Thread(target=follow, daemon=True).start()


def table(resources):
    pods = [it for it in resources if it["kind"] == "Pod" and "podIP" in it["status"]]
    accepted, dropped = [], []
    for policy in (it for it in resources if it["kind"] == "NetworkPolicy"):
        near = [pod for pod in pods if pod["metadata"]["namespace"] == policy["metadata"]["namespace"]]
        targets = f"ip daddr {addresses(near, [policy['spec']])}"
        dropped.append(f"{targets} drop")
        for rule in policy["spec"].get("ingress", []):
            sources = f"ip saddr {addresses(near, rule['from'])}" if rule.get("from") else ""
            accepted += [f"{targets} {sources} tcp dport {port['port']} accept" for port in rule["ports"]]
    rules = "\n".join(
        ["type filter hook forward priority 0", "ct state established,related accept", *accepted, *dropped]
    )
    return f"add table ip policies\ndelete table ip policies\ntable ip policies {{\nchain inbound {{\n{rules}\n}}\n}}\n"


def addresses(pods, peers):
    """The set of those that any of `peers` selects. nftables has no empty set, so it also holds an address of no pod."""
    selectors = [peer["podSelector"]["matchLabels"].items() for peer in peers]
    selected = [pod for pod in pods if any(labels <= pod["metadata"]["labels"].items() for labels in selectors)]
    return "{ " + ", ".join(["0.0.0.0", *sorted({pod["status"]["podIP"] for pod in selected})]) + " }"
