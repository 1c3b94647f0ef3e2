#!/usr/bin/env python3
"""Times what the loss of the leader adds to a batch's wait, on real processes: journal/takeover.md. It needs root.

Each coordinator has a network namespace, its *machine*, which its ledger member shares. Workers and the client have another.
`faults` strikes the leader's machine at a random moment of a batch, which `tutti submit --wait` sends.
`handover` makes the leader's machine lossy or starved, and times how long it keeps the lead.
`calm` strikes nothing, and counts the changes of leader.
`busy` has two clients send without pause. It counts the changes of leader, and then times a fault. Give it large batches, with
`--program target/release/tutti-hollow --setup '--curve bn254 --circuit level-20 --slices 16'`, and narrow links, with `--link`.
"""

import argparse
import contextlib
import fcntl
import functools
import http.client
import json
import os
import queue
import random
import shlex
import signal
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

SETUP = "--curve bn254 --circuit random-plain --slices 16 --rows-log2 10"
MACHINES, WORKERS, CALM_BATCHES = range(3), 6, 3
OUTSIDE = 3  # The network of the workers and the client.
INSIDE = "TAKEOVER_BENCH_ISOLATED"
PATIENCE_S = 180
# A coordinator that has just started counts among the mirrors only once it has caught up.
SETTLING_S = 1.5
SLOW_EACH_WAY_S, LOSS_EACH_WAY = 0.1, 0.05
NARROW_LINK = (20, 300)  # In Mbit/s, and the ms that its buffer holds.
STARVED_RUNS_S, STARVED_WAITS_S = 0.004, 0.016
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
# What a new leader logs, in order.
STEPS = {"bid": "bidding to lead", "leads": "leading", "proves": "round started", "publishes": "published"}


def address(network: int) -> str:
    return f"10.0.{network}.2"


def run(line: str) -> str:
    return subprocess.run(["sh", "-ec", line], check=True, stdout=subprocess.PIPE, text=True).stdout


def wait_for(what: str, look: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while not (found := look()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"waited in vain for {what}")
        time.sleep(0.05)
    return found


class Network:
    """This process's namespace routes between the others. A spoilt machine's packets take a detour through this process."""

    def __init__(self, link: Sequence[int] | None, tcp: str | None) -> None:
        self.link, congestion = link, f"congctl {tcp}" if tcp else ""
        self.holders = [subprocess.Popen(["unshare", "--net", "sleep", "inf"]) for _ in [*MACHINES, OUTSIDE]]
        for k, holder in enumerate(self.holders):
            while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.01)
            run(f"""ip link add name to{k} type veth peer name out netns {holder.pid}
                    ip address add 10.0.{k}.1/24 dev to{k}; ip link set dev to{k} up
                    {self.inside(k)} sh -ec 'ip link set lo up; ip address add {address(k)}/24 dev out
                                             ip link set dev out up; ip route add default via 10.0.{k}.1 {congestion}'""")
        for k in MACHINES if link else []:
            self.shape(k, link)
        self.detour = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.detour, TUNSETIFF, struct.pack("16sH22x", b"detour", TUN_WITHOUT_HEADER))
        run("""echo 1 > /proc/sys/net/ipv4/ip_forward; ip link set dev detour up
               for link in all detour; do echo 0 > /proc/sys/net/ipv4/conf/$link/rp_filter; done
               ip route add default dev detour table 1; ip rule add priority 1 iif detour lookup main""")
        self.delay_s = self.loss = 0.0
        self.on_the_way = queue.SimpleQueue[tuple[float, bytes]]()
        for work in self.take_packets, self.give_packets:
            threading.Thread(target=work, daemon=True).start()

    def inside(self, network: int) -> str:
        return f"nsenter --net=/proc/{self.holders[network].pid}/ns/net"

    def take_packets(self) -> None:
        while packet := os.read(self.detour, 1 << 16):
            if random.random() >= self.loss:
                self.on_the_way.put((time.monotonic() + self.delay_s, packet))

    def give_packets(self) -> None:
        while True:
            due, packet = self.on_the_way.get()
            time.sleep(max(0, due - time.monotonic()))
            os.write(self.detour, packet)

    def spoil(self, machine: int, delay_s: float, loss: float) -> None:
        self.delay_s, self.loss = delay_s, loss
        rules = (f"rule add priority 2 {side} {address(machine)} lookup 1\n" for side in ("from", "to"))
        subprocess.run(["ip", "-batch", "-"], input="".join(rules), text=True, check=True)

    def heal(self) -> None:
        run("ip rule flush priority 2")

    def shape(self, machine: int, link: Sequence[int] | None) -> None:
        """Gives the machine's way out so many Mbit/s and a FIFO of so many ms, or no limit."""
        limit = f"tbf rate {link[0]}mbit burst {max(link[0] // 8, 16)}kb latency {link[1]}ms" if link else "pfifo"
        run(f"{self.inside(machine)} tc qdisc replace dev out root {limit}")


class Cluster:
    def __init__(self, program: Path, setup: str, has_members: bool, network: Network) -> None:
        self.program, self.network = program, network
        self.commands: dict[str, str] = {}
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        mirrors, members = (",".join(f"{address(k)}:{port}" for k in MACHINES) for port in (7701, 7702))
        self.tutti(f"setup --dir . --insecure-test-keys {setup}")
        self.tutti("generate --dir . --seed 1 --out batch")
        for k in MACHINES if has_members else []:
            self.add(f"m{k}", k, f"ledger --member {k} --members {members}")
        archive = f"--members {members}" if has_members else "--archive archive"
        init = f"{self.line(OUTSIDE)} ledger init {archive} --coordinators {mirrors} --credentials credentials"
        wait_for("a ledger", lambda: not subprocess.run(shlex.split(init), capture_output=True, check=False).returncode)
        flags = f"{archive.replace('--members', '--ledger')} --coordinators {mirrors} --keys keys --workers {WORKERS}"
        flags += " --log-level info,tutti_coordinator::leader::actions=debug"
        for k in MACHINES:
            own = f"{address(k)}:7701"
            self.add(f"c{k}", k, f"coordinator --api {address(k)}:7700 --listen {own} --advertise {own} {flags}")
        for k in range(WORKERS):
            flags = f"--host w{k} --zone z{k % len(MACHINES)} --threads 1"
            self.add(f"w{k}", OUTSIDE, f"worker --coordinators {mirrors} --keys keys {flags}")

    def line(self, network: int) -> str:
        return f"{self.network.inside(network)} {self.program}"

    def tutti(self, words: str) -> None:
        ended = subprocess.run(shlex.split(f"{self.line(OUTSIDE)} {words}"), capture_output=True, check=False)
        if ended.returncode:
            raise RuntimeError(f"tutti {words}: {ended.stderr.decode()}")

    def add(self, name: str, network: int, words: str) -> None:
        self.commands[name] = f"{self.line(network)} {words} --name {name} --data-dir {name} --credentials credentials"
        self.start(name)

    def start(self, name: str) -> None:
        with Path(f"{name}.log").open("a") as log:
            self.nodes[name] = subprocess.Popen(shlex.split(self.commands[name]), stderr=log, process_group=0)

    def signal(self, names: list[str], number: int) -> None:
        for name in names:
            os.killpg(self.nodes[name].pid, number)

    def machine(self, k: int) -> list[str]:
        return [name for name in (f"c{k}", f"m{k}") if name in self.nodes]

    def status(self, k: int) -> Any:
        headers = {"Authorization": f"Bearer {Path('credentials/token').read_text().strip()}"}
        link = http.client.HTTPConnection(address(k), 7700, timeout=5)
        with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
            link.request("GET", "/v1/status", headers=headers)
            if (answer := link.getresponse()).status == 200:
                return json.load(answer)
        return None

    def leader_once_whole(self) -> int:
        def look() -> Any:
            statuses = [self.status(k) for k in MACHINES]
            is_whole = all(it and it["workers"]["alive"] == WORKERS and not it["keys_missing"] for it in statuses)
            copies = statuses[0]["copies"] + statuses[0]["ledger"] if is_whole else []
            return is_whole and all(copy["works"] for copy in copies) and statuses[0]["leader"]

        wait_for("a whole cluster", look)
        time.sleep(SETTLING_S)
        return int(wait_for("a whole cluster", look).removeprefix("c"))

    def gather_leaders(self) -> int:
        """Pauses the members' leader until that is on the machine of the coordinators' leader, which is returned."""
        while True:
            leader = self.leader_once_whole()
            members = self.status(leader)["ledger"]
            leading = [k for k, member in enumerate(members) if member["detail"].startswith("leads")]
            if leading == [leader] or "m0" not in self.nodes:
                return leader
            self.signal([f"m{k}" for k in leading], signal.SIGSTOP)
            time.sleep(0.5)
            self.signal([f"m{k}" for k in leading], signal.SIGCONT)

    def prove(self) -> float:
        """The wait, in seconds."""
        urls, began = ",".join(f"http://{address(k)}:7700" for k in MACHINES), time.monotonic()
        flags = f"--url {urls} --token-file credentials/token --idempotency-key {os.urandom(8).hex()}"
        self.tutti(f"submit batch --wait --rewind {flags}")
        return time.monotonic() - began

    def logged(self, words: str, since: float, machines: list[int]) -> list[float]:
        """When these coordinators logged lines that begin with the words."""
        lines = (line.split(maxsplit=2) for k in machines for line in Path(f"c{k}.log").read_text().splitlines())
        times = (datetime.fromisoformat(it[0]).timestamp() for it in lines if it[2:] and it[2].startswith(words))
        return sorted(at for at in times if at >= since)

    @contextlib.contextmanager
    def struck(self, fault: str, k: int) -> Iterator[None]:
        zone = [f"w{worker}" for worker in range(k, WORKERS, len(MACHINES))]
        frozen = {"freeze": self.machine(k), "zone": self.machine(k) + zone}.get(fault, [])
        spoilt = {"cut": (0, 1), "slow": (SLOW_EACH_WAY_S, 0), "lossy": (0, LOSS_EACH_WAY)}
        spoilt["narrow"] = (SLOW_EACH_WAY_S, LOSS_EACH_WAY)
        if fault == "narrow":
            self.network.shape(k, NARROW_LINK)
        is_over = threading.Event()
        starving = threading.Thread(target=self.starve, args=(self.machine(k) if fault == "starved" else [], is_over))
        self.signal(frozen, signal.SIGSTOP)
        if fault == "kill":
            self.signal(self.machine(k), signal.SIGKILL)
        elif fault in spoilt:
            self.network.spoil(k, *spoilt[fault])
        starving.start()
        try:
            yield
        finally:
            is_over.set()
            starving.join()
        self.signal(frozen, signal.SIGCONT)
        self.network.heal()
        if fault == "narrow":
            self.network.shape(k, self.network.link)
        for name in self.machine(k) if fault == "kill" else []:
            self.nodes[name].wait()
            self.start(name)

    def starve(self, names: list[str], is_over: threading.Event) -> None:
        while names and not is_over.wait(STARVED_RUNS_S):
            self.signal(names, signal.SIGSTOP)
            time.sleep(STARVED_WAITS_S)
            self.signal(names, signal.SIGCONT)

    def restart_coordinators(self) -> None:
        """So that none remembers having replaced a slow leader."""
        for k in MACHINES:
            self.nodes[f"c{k}"].terminate()
            self.nodes[f"c{k}"].wait()
            self.start(f"c{k}")


@dataclass
class Trial:
    calm_s: float
    added_s: float
    was_saved: bool
    """Whether the struck leader had saved the batch."""
    steps_s: dict[str, float]


def try_once(cluster: Cluster, fault: str) -> Trial | None:
    """`None` if the batch had its proof before the fault."""
    if fault == "slow":
        cluster.restart_coordinators()
    leader, waits = cluster.gather_leaders(), list[float]()
    calm_s = statistics.median(cluster.prove() for _ in range(CALM_BATCHES))
    client = threading.Thread(target=lambda: waits.append(cluster.prove()))
    began = time.time()
    client.start()
    time.sleep(random.uniform(0, calm_s))
    with cluster.struck(fault, leader):
        struck = time.time()
        client.join()
    others = [k for k in MACHINES if k != leader]
    steps = {step: at - struck for step, words in STEPS.items() for at in cluster.logged(words, struck, others)[:1]}
    was_saved = any(at < struck for at in cluster.logged("saved", began, [leader]))
    was_struck = "publishes" in steps or waits[0] > 2 * calm_s
    return Trial(calm_s, waits[0] - calm_s, was_saved, steps) if was_struck else None


def time_faults(cluster: Cluster, faults: list[str], count: int) -> None:
    for fault in faults:
        trials = list[Trial]()
        while len(trials) < count:
            trials.extend(filter(None, [try_once(cluster, fault)]))
        saved, unsaved = ([it.added_s for it in trials if it.was_saved == was] for was in (True, False))
        steps = (f"{step} {spread([it.steps_s[step] for it in trials if step in it.steps_s])}" for step in STEPS)
        each = (" ".join(f"{1e3 * added:.0f}" for added in sorted(group)) for group in (saved, unsaved))
        added = f"{spread(saved + unsaved)} ({' | '.join(each)})"
        print(f"{fault}: calm {spread([it.calm_s for it in trials])}, adds {added};", *steps, flush=True)
    print("All are ms, and a pair is median/worst. Batches before the bar had been saved. Steps count from the fault.")


def spread(seconds: list[float]) -> str:
    return f"{1e3 * statistics.median(seconds):.0f}/{1e3 * max(seconds):.0f}" if seconds else "-"


def time_handovers(cluster: Cluster, faults: list[str], count: int) -> None:
    for fault in faults:
        kept = []
        for _ in range(count):
            cluster.restart_coordinators()
            leader, struck = cluster.leader_once_whole(), time.time()
            others = [k for k in MACHINES if k != leader]
            with cluster.struck(fault, leader):
                while not (led := cluster.logged("leading", struck, others)) and time.time() < struck + PATIENCE_S:
                    time.sleep(0.2)
            kept.append(f"{led[0] - struck:.1f}" if led else f"over {PATIENCE_S}")
        print(f"{fault}: the leader kept the lead for {', '.join(kept)} s", flush=True)


def count_changes(cluster: Cluster, minutes: float) -> None:
    cluster.leader_once_whole()
    began, waits, loads = time.time(), [], []
    while time.time() < began + 60 * minutes:
        waits.append(cluster.prove())
        loads.append(os.getloadavg()[0] / (os.cpu_count() or 1))
        time.sleep(random.uniform(0, 10))
    changes, slow = (cluster.logged(words, began, list(MACHINES)) for words in ("leading", "the leader's network"))
    print(f"{len(changes)} changes of leader in {minutes:g} minutes, {len(slow)} for slowness.", end=" ")
    print(f"{len(waits)} batches waited {spread(waits)} ms.", end=" ")
    print(f"Busy threads for each core: {statistics.median(loads):.1f} at the median, {max(loads):.1f} at most.")


@contextlib.contextmanager
def sending(cluster: Cluster, waits: list[float]) -> Iterator[None]:
    is_over = threading.Event()

    def send() -> None:
        while not is_over.wait(random.uniform(0, 0.5)):
            waits.append(cluster.prove())

    with ThreadPoolExecutor() as threads:
        clients = [threads.submit(send) for _ in range(2)]
        try:
            yield
        finally:
            is_over.set()
        for client in clients:
            client.result()


def time_while_busy(cluster: Cluster, faults: list[str], count: int, seconds: float) -> None:
    cluster.leader_once_whole()
    began, waits = time.time(), list[float]()
    with sending(cluster, waits):
        time.sleep(seconds)
    changes = cluster.logged("leading", began, list(MACHINES))
    print(f"no fault: {len(changes)} changes of leader, and {len(waits)} batches waited {spread(waits)} ms", flush=True)
    for fault in faults:
        bids, leads = list[float](), list[float]()
        for _ in range(count):
            if fault == "narrow":
                cluster.restart_coordinators()
            leader = cluster.leader_once_whole()
            others = [k for k in MACHINES if k != leader]
            with sending(cluster, []):
                time.sleep(random.uniform(1, 3))
                struck = time.time()
                with cluster.struck(fault, leader):
                    led = wait_for("a new leader", functools.partial(cluster.logged, "leading", struck, others))
            bids.append(cluster.logged(STEPS["bid"], struck, others)[0] - struck)
            leads.append(led[0] - struck)
        each = " ".join(f"{1e3 * it:.0f}" for it in sorted(leads))
        print(f"{fault}: a bid after {spread(bids)} ms, and a new leader after {spread(leads)} ({each})", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[1] / "target/release/tutti")
    parser.add_argument("--members", action="store_true", help="keep the archive on members, and not in a folder")
    parser.add_argument("--setup", default=SETUP, help="the flags of `tutti setup`")
    parser.add_argument("--link", type=int, nargs=2, metavar=("MBIT/S", "MS"), help="each machine's rate and FIFO")
    parser.add_argument("--tcp", help="the congestion control, such as cubic or bbr [default: the host's]")
    parser.add_argument("--keep", type=Path, help="a new folder for the cluster and its logs, which is kept")
    commands = parser.add_subparsers(dest="command", required=True)
    faults, handover, calm, busy = map(commands.add_parser, ["faults", "handover", "calm", "busy"])
    timed = (faults, "kill freeze cut zone slow", 20), (handover, "lossy starved", 3), (busy, "freeze cut narrow", 6)
    for command, kinds, trials in timed:
        command.add_argument("--only", nargs="*", choices=kinds.split(), default=kinds.split())
        command.add_argument("--trials", type=int, default=trials)
    calm.add_argument("--minutes", type=float, default=60)
    busy.add_argument("--seconds", type=float, default=30, help="how long to count the changes of leader")
    options = parser.parse_args()
    if not os.environ.get(INSIDE):
        # Every node ends with the first process of the new namespace of processes.
        unshare = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], os.environ | {INSIDE: "1"})

    program = options.program.resolve(strict=True)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        if options.keep:
            options.keep.mkdir()
        os.chdir(options.keep or scratch)
        os.environ["XDG_CACHE_HOME"] = os.path.abspath("cache")
        os.environ["TUTTI_LAUNCHER_PID"] = str(os.getpid())  # That makes `tutti-hollow` act as `tutti`.
        cluster = Cluster(program, options.setup, options.members, Network(options.link, options.tcp))
        if options.command == "calm":
            count_changes(cluster, options.minutes)
        elif options.command == "busy":
            time_while_busy(cluster, options.only, options.trials, options.seconds)
        else:
            (time_faults if options.command == "faults" else time_handovers)(cluster, options.only, options.trials)
        cluster.signal(list(cluster.nodes), signal.SIGKILL)


if __name__ == "__main__":
    main()
