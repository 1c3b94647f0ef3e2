"""A ledger whose members each have a network namespace, and a link that a case can congest."""

import contextlib
import ctypes
import http.client
import os
import shutil
import socket
import ssl
import threading
from collections.abc import Iterator
from pathlib import Path

from rig import PATIENCE, Cluster, meanwhile, need, run, wait_for

LINK_BYTES_A_SECOND = 2_000_000
DATAGRAM_BYTES = 30_000
GROWTH = 3  # The seconds of delay that a queue gains each second. That leaves no gap between etcd's heartbeats.
SO_SNDBUFFORCE = 32


def address(k: int) -> str:
    return f"10.0.{k}.2"


def router(k: int) -> str:
    return f"10.0.{k}.1"


def script(path: Path, line: str) -> Path:
    path.parent.mkdir(exist_ok=True)
    path.write_text(f"#!/bin/sh\n{line}\n")
    path.chmod(0o755)
    return path.absolute()


def start_members(flags: str = "") -> Cluster:
    """The case's own namespace routes between the three, and has the coordinator. It has no route to anything else."""
    need(not run("ip route").out, "this needs a network namespace of its own")
    cluster, search_path = Cluster(members=3), os.environ["PATH"]
    cluster.members = [f"{address(k)}:7000" for k in range(3)]
    cluster.ledger = f"--members {','.join(cluster.members)} --credentials credentials"
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for k in range(3):
        inside = f"nsenter --net=net{k}"
        run(f"""set -e; touch net{k}; unshare --net=net{k} ip link set lo up
            ip link add to{k} mtu 32000 type veth peer name eth0 mtu 32000 netns ./net{k}
            ip address add {router(k)}/24 dev to{k}; ip link set to{k} up
            {inside} ip address add {address(k)}/24 dev eth0; {inside} ip link set eth0 up
            {inside} ip route add default via {router(k)}""")
        program = script(Path(f"bin{k}/tutti"), f'exec {inside} {shutil.which("tutti")} "$@"')
        os.environ["PATH"] = f"{program.parent}:{search_path}"
        member = cluster.start_node("ledger", f"m{k}", f"--member {k} --members {','.join(cluster.members)} {flags}")
        member.env["PATH"], os.environ["PATH"] = os.environ["PATH"], search_path
    return cluster


def leads(k: int) -> bool:
    """Whether that member's etcd says, within a second, that it leads."""
    with contextlib.suppress(OSError, http.client.HTTPException):
        tls = ssl.create_default_context(cafile=f"m{k}/tls/ca.pem")
        tls.load_cert_chain(f"m{k}/tls/cert.pem", f"m{k}/tls/key.pem")
        with contextlib.closing(http.client.HTTPSConnection(address(k), 7000, timeout=1, context=tls)) as link:
            link.request("GET", "/metrics")
            return b"\netcd_server_is_leader 1" in link.getresponse().read()
    return False


def etcd_leader() -> int:
    return wait_for("etcd to have a leader", lambda: list(filter(leads, range(3))))[0]


@contextlib.contextmanager
def congested(k: int, seconds: float) -> Iterator[None]:
    """Other traffic fills the queue out of member `k`'s machine, until a packet waits about so long. None is lost."""
    has_ended = threading.Event()

    def flood() -> None:
        with Path(f"net{k}").open() as namespace:
            need(ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0, "this thread cannot enter the namespace")
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            # With a timeout, a send waits while half of the buffer is still queued. The kernel doubles this size.
            sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, int(seconds * LINK_BYTES_A_SECOND))
            sender.settimeout(PATIENCE)
            while not has_ended.wait(DATAGRAM_BYTES / LINK_BYTES_A_SECOND / (1 + GROWTH)):
                sender.sendto(bytes(DATAGRAM_BYTES), (router(k), 9))

    run(f"nsenter --net=net{k} tc qdisc add dev eth0 root tbf rate {LINK_BYTES_A_SECOND}bps burst 64k limit 100m")
    meanwhile(flood)
    try:
        yield
    finally:
        has_ended.set()
        run(f"nsenter --net=net{k} tc qdisc del dev eth0 root")
