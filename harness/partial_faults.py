"""Faults that leave every node running and most things working: one link, one port, a disk, the archive, a smaller fleet."""

import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any

import network
from clients import RECOVERY_S_MAX
from cluster import Node, kill, process_groups
from readiness import demand_truth

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests/known_issues"))
from bucket import Bucket, error

if TYPE_CHECKING:
    from faults import Dealer

__all__ = ["FAULTS", "Bucket"]

Links = Callable[["Dealer"], tuple[list[Node], list[Any]]]
DISK_OWNERS = ("leader", "standby", "member")
# What strace does to a node's calls. Its logs are written with `write`, which is left alone.
DISK_FAULTS = {
    "slow": ("fsync,fdatasync", "delay_enter=400ms"),
    "very-slow": ("fsync,fdatasync", "delay_enter=6s"),
    "fills": ("fsync,fdatasync,fallocate,pwrite64", "error=ENOSPC"),
}


def hold(dealer: "Dealer", goes_on: bool = True) -> None:
    """What is demanded while each of these faults lasts."""
    time.sleep(dealer.random.uniform(2, 6))
    if goes_on:
        dealer.clients.demand_progress("P8", f"during {dealer.name}")
    demand_truth(dealer)


def only_port(index: int, nodes: list[Node]) -> list[Any]:
    return [SimpleNamespace(name=f"{node.name}:{node.ports[index]}", ports=[node.ports[index]]) for node in nodes]


def any_port(dealer: "Dealer") -> tuple[list[Node], list[Any]]:
    """A member's port, or the leader's port for nodes, from every other node. Clients still reach the leader."""
    node = dealer.random.choice(dealer.members() + dealer.leader())
    others = [other for other in dealer.cluster.nodes if other is not node]
    return others, only_port(-1, [node])


def any_link(dealer: "Dealer") -> tuple[list[Node], list[Any]]:
    first, second = dealer.random.sample(dealer.keepers(), 2)
    return [dealer.random.choice([node for node in (first, *dealer.coordinators()) if node is not second])], [second]


def leader_to_mirrors(dealer: "Dealer") -> tuple[list[Node], list[Any]]:
    leader = dealer.leader()
    return leader, only_port(1, [node for node in dealer.coordinators() if node not in leader])


def block(links: Links, how: str, dealer: "Dealer") -> None:
    diallers, dialled = links(dealer)
    dealer.strike(diallers, cannot_reach=[node.name for node in dialled])
    network.block(diallers, dialled, refuses=how == "refused")
    hold(dealer)
    dealer.record.write("healed", packets_lost=network.heal())


def trouble_disk(role: str, how: str, dealer: "Dealer") -> None:
    """The node goes on running, unlike one that comes back on a full disk."""
    [node] = dealer.strike(getattr(dealer, role)())
    calls, fault = DISK_FAULTS[how]
    pids = [f"--attach={pid}" for pid, group in process_groups().items() if group == node.pid]
    command = ["strace", "-f", "-qq", "-o/dev/null", f"--trace={calls}", f"--inject={calls}:{fault}", *pids]
    with subprocess.Popen(command) as tracer:
        hold(dealer)
        dealer.record.demand("harness", "strace stays attached", lambda: tracer.poll() is None, 0)
        # The kernel then frees every thread at once. If strace does that itself, it can wait for ever on one that is in `vfork`.
        tracer.kill()


def trouble_bucket(how: str, dealer: "Dealer") -> None:
    bucket, mended = dealer.cluster.bucket, threading.Event()
    faults: dict[str, Callable[[str], bool]] = {
        "hangs": lambda _: not mended.wait(),
        "slow": lambda _: mended.wait(0.3) and False,
        "read-errors": lambda verb: verb in ("GET", "LIST"),
        "write-errors": lambda verb: verb == "PUT",
        "some-errors": lambda _: dealer.random.random() < 0.1,
    }
    dealer.strike(dealer.coordinators())
    bucket.refusal, bucket.fault = error(500, "InternalError"), lambda verb, _: not mended.is_set() and faults[how](verb)
    hold(dealer, goes_on=how in ("slow", "some-errors"))
    mended.set()


def scale_down(dealer: "Dealer") -> None:
    """Workers leave one by one, until a quarter is left. New batches are then refused, but the saved ones must be proven."""
    with dealer.workers_lock:
        clients = dealer.clients
        for worker in dealer.strike(dealer.busy_workers(len(dealer.cluster.workers) * 3 // 4)):
            clients.api.post(0, clients.supply.valid(), clients.new_key(), rewind=True)
            kill([worker], dealer.random.choice([signal.SIGTERM, signal.SIGKILL]))
        what = f"every saved batch has its outcome during {dealer.name}"
        dealer.record.demand("P1", what, lambda: clients.status().get("backlog") == 0, RECOVERY_S_MAX)
        demand_truth(dealer)
        dealer.demand_ready()


LINKS: dict[str, Links] = {
    "one-link": any_link,
    "one-port": any_port,
    "leader-to-two-members": lambda dealer: (dealer.leader(), dealer.two_members()),
    "leader-to-members": lambda dealer: (dealer.leader(), dealer.members()),
    "leader-to-mirrors": leader_to_mirrors,
    "leader-to-standby": lambda dealer: (dealer.leader(), dealer.standby()),
    "standby-to-leader": lambda dealer: (dealer.standby(), dealer.leader()),
}
FAULTS: dict[str, Callable[["Dealer"], None]] = {
    **{f"cut-{name}-{how}": partial(block, LINKS[name], how) for name in LINKS for how in ("dropped", "refused")},
    **{f"disk-{role}-{how}": partial(trouble_disk, role, how) for role in DISK_OWNERS for how in DISK_FAULTS},
    **{
        f"bucket-{how}": partial(trouble_bucket, how)
        for how in ("hangs", "slow", "read-errors", "write-errors", "some-errors")
    },
    "fleet-scales-down": scale_down,
}
