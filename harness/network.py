"""Partitions, inside a network namespace of the harness's own.

Each connection is marked with the Unix group of the node that dialled it, and its port says who was dialled. So every
packet has a known sender and receiver. Packets are dropped on arrival, so the sender learns nothing.
"""

import os
import shutil
import subprocess
import sys
from functools import cache
from types import SimpleNamespace

NAMESPACES = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
INSIDE = "FAULT_HARNESS_ISOLATED"
CLIENTS = SimpleNamespace(name="clients", group=os.getgid(), ports=[])
TABLE = """
table inet faults {
    chain dial { type filter hook output priority 0; }
    chain cut { type filter hook input priority 0; }
}
"""


def isolate():
    """Runs this program again in new namespaces, where that is allowed. Says whether we are in them."""
    if os.environ.get(INSIDE):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        nft(TABLE)
        mark_connections([CLIENTS.group])
        return True
    if can_isolate():
        os.execvpe("unshare", [*NAMESPACES, sys.executable, *sys.argv], os.environ | {INSIDE: "1"})
    return False


@cache
def can_isolate() -> bool:
    has_tools = all(map(shutil.which, ["unshare", "ip", "nft"]))
    command = [*NAMESPACES, "nft", "-f", "-"]
    return has_tools and subprocess.run(command, input=TABLE, text=True, capture_output=True).returncode == 0


def mark_connections(groups):
    for group in groups:
        nft(f"add rule inet faults dial ct state new meta skgid {group} ct mark set {group}")


def cut(senders, receivers):
    """Loses all that `senders` send to `receivers`, and nothing in the other direction."""
    for diallers, dialled, direction, port in (
        (senders, receivers, "original", "dport"),
        (receivers, senders, "reply", "sport"),
    ):
        groups = ",".join(str(node.group) for node in diallers)
        if (ports := ",".join(str(port) for node in dialled for port in node.ports)) and groups:
            nft(
                f"add rule inet faults cut ct mark {{ {groups} }} ct direction {direction} tcp {port} {{ {ports} }} counter drop"
            )


def block(diallers, dialled, refuses):
    """As a firewall's rule does: only the connections that `diallers` make to `dialled`. If it `refuses`, they learn at once."""
    groups = ",".join(str(node.group) for node in diallers)
    ports = ",".join(str(port) for node in dialled for port in node.ports)
    verdict = "reject with tcp reset" if refuses else "drop"
    nft(f"add rule inet faults cut ct mark {{ {groups} }} ct direction original tcp dport {{ {ports} }} counter {verdict}")


def heal():
    """Returns how many packets were lost."""
    words = nft("list chain inet faults cut").split()
    nft("flush chain inet faults cut")
    return sum(int(count) for word, count in zip(words, words[1:]) if word == "packets")


def nft(script):
    return subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True, stdout=subprocess.PIPE).stdout
