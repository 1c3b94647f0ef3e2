"""The faults of the disk trials: every node's disk is lost or rolled back at once, or else the archive is broken.

No fault breaks both. The operator does only what docs/ledger.md asks for, and never gives a `--last-id`.
"""

import copy
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from random import Random

from api import TIMEOUT_S
from cluster import Cluster, Node, kill, start
from disk_clients import Load

CIRCUIT = ["--circuit=random", "--slices=2", "--rows-log2=4", "--workers=2", "--threads=1"]
# How long a broken archive stays broken at least, which is longer than a leader takes to be replaced.
BROKEN_S = (0.3, 1, 4)


class Stuck(Exception):
    """A demand was not met. The record has that, so the trial has failed already."""


class Trial:
    def __init__(self, cluster: Cluster, load: Load, random: Random, patience_s: float, serves_on: bool) -> None:
        self.cluster, self.load, self.random, self.patience_s = cluster, load, random, patience_s
        self.record, self.archive = cluster.record, cluster.archive
        self.keepers: list[Node] = cluster.coordinators + cluster.ledgers
        self.is_replicated, self.losses = bool(cluster.ledgers), 0
        self.serves_on = serves_on and self.is_replicated

    def demand(self, what: str, condition: Callable[[], object], promise: str = "P8") -> None:
        if not self.record.demand(promise, what, condition, self.patience_s):
            raise Stuck

    def note(self, did: str, **details: object) -> None:
        self.record.write("fault", fault=did, nodes=[], **details)
        self.record.say(f"{did} {details or ''}")

    def grow(self, when: str) -> None:
        """Waits until a few batches that are not yet saved have their outcomes."""
        self.load.uploading.set()
        saved, goal = len(self.load.saved), self.load.last_id + self.random.randint(2, 8)
        self.demand(f"new batches end {when}", lambda: len(self.load.saved) > saved and self.load.last_outcome >= goal)

    def settle(self, when: str) -> None:
        self.grow(when)
        self.demand(f"the ledger is whole {when}", self.cluster.ledger_is_whole)

    def copy_disks(self, together: bool) -> None:
        """Takes the snapshots that old disks will hold: of one moment, or each of its own."""
        self.note("snapshots", together=together)
        for node in self.keepers if together else []:
            node.freeze()
        for node in self.random.sample(self.keepers, len(self.keepers)):
            node.keep_copy_of_disk()
            time.sleep(0 if together else self.random.uniform(0, 0.3))

    def run_on(self) -> None:
        """Makes the last changes before a fault. They may be only cancels and revocations, or leave batches waiting."""
        load, tail = self.load, self.random.choice(["anything", "anything", "waiting batches", "no batches"])
        self.note("last changes", tail=tail)
        if tail == "no batches":
            load.uploading.clear()
            goal = load.revocations + 3
            self.demand("names are revoked", lambda: load.revocations >= goal)
            return
        self.grow("before the fault")
        if tail == "waiting batches":
            for worker in self.cluster.workers:
                worker.signal(signal.SIGSTOP)
            self.demand("batches wait", lambda: load.last_id >= load.last_outcome + 4)

    def lose(self, disks: list[str]) -> None:
        """Kills every node. Each keeper gets one of `disks`, and each worker an empty disk and a new name."""
        self.note("every node dies", disks=dict(zip((node.name for node in self.keepers), disks)))
        kill(self.cluster.nodes)
        self.losses += 1
        for node, disk in zip(self.keepers, disks):
            node.swap_disk(disk)
        for n, worker in enumerate(self.cluster.workers):
            worker.swap_disk("empty")
            worker.rename(f"new-{self.losses}-{n}")
        self.load.uploading.set()

    def bring_back(self, members_lost: int) -> None:
        """Starts the nodes in any order. The operator acts only if most members' disks are empty."""
        late = self.cluster.coordinators if self.is_replicated and self.random.random() < 0.3 else []
        for node in self.random.sample(self.cluster.nodes, len(self.cluster.nodes)):
            if node not in late:
                node.start()
                time.sleep(self.random.uniform(0, 0.1))
        if members_lost == 3:
            self.operate(self.random.choice(["restore", "restore", "init"]), f"--archive={self.archive}")
        elif members_lost == 2:
            self.operate("recover")
        start(late)

    def operate(self, *words: str) -> None:
        """Runs `tutti ledger`, and again while it fails, as it may while the members are starting."""

        def succeeds() -> bool:
            done = self.cluster.ledger(*words)
            self.note(f"tutti ledger {words[0]}", code=done.returncode, said=(done.stdout + done.stderr)[-400:])
            return bool(done.returncode == 0)

        self.demand(f"tutti ledger {words[0]} succeeds", succeeds)

    def lose_and_bring_back(self, disks: list[str]) -> None:
        self.lose(disks)
        self.bring_back(disks[len(self.cluster.coordinators) :].count("empty"))

    def is_archive_behind(self) -> bool | None:
        """By the leader's gauge, or None if no leader answers."""
        leader = (self.load.api.ask_any("/v1/status") or {}).get("leader")
        for at, node in enumerate(self.cluster.coordinators):
            if node.name == leader:
                connection = self.load.api.connect(at, TIMEOUT_S)
                try:
                    connection.request("GET", "/metrics")
                    lines = connection.getresponse().read().decode().splitlines()
                except OSError:
                    return None
                finally:
                    connection.close()
                return {"tutti_archive_behind 0": False, "tutti_archive_behind 1": True}.get(
                    next((line for line in lines if line.startswith("tutti_archive_behind ")), "")
                )
        return None

    @contextmanager
    def frozen(self, nodes: list[Node]) -> Iterator[None]:
        """Whatever is done meanwhile happens at one moment for these nodes."""
        try:
            for node in nodes:
                node.freeze()
            yield
        finally:
            for node in nodes:
                node.signal(signal.SIGCONT)


def lose_all(disk: str, trial: Trial) -> None:
    if disk == "old":
        trial.copy_disks(together=True)
    trial.run_on()
    trial.lose_and_bring_back([disk] * len(trial.keepers))


def lose_unevenly(trial: Trial) -> None:
    """Each disk is empty, or from a moment of its own."""
    trial.copy_disks(together=False)
    trial.run_on()
    trial.lose_and_bring_back([trial.random.choice(["empty", "old", "old"]) for _ in trial.keepers])


def lose_twice(trial: Trial) -> None:
    """The disks go again once the cluster has worked on. Old ones are from before the first loss both times."""
    trial.copy_disks(together=True)
    for when in ("after the first loss", "after the second loss"):
        trial.run_on()
        trial.lose_and_bring_back([trial.random.choice(["empty", "old"])] * len(trial.keepers))
        trial.settle(when)


def lose_while_coming_back(trial: Trial) -> None:
    """The disks go again while the cluster is starting, or has just started."""
    trial.copy_disks(together=True)
    trial.run_on()
    for _ in range(3):
        trial.lose_and_bring_back([trial.random.choice(["empty", "old"])] * len(trial.keepers))
        time.sleep(trial.random.uniform(0, 3 if trial.is_replicated else 0.3))


def lose_after_pruning(trial: Trial) -> None:
    """Old disks are from before the pruning. The archive takes pruned outcomes 64 at a time."""
    trial.copy_disks(together=True)
    for _ in range(2):
        goal = trial.load.last_outcome + 70
        while trial.load.last_outcome < goal:
            trial.grow("while outcomes are pruned")
        trial.run_on()
        trial.lose_and_bring_back([trial.random.choice(["empty", "old"])] * len(trial.keepers))


def resume_with_memory(trial: Trial) -> None:
    """Every machine is resumed from a snapshot with its memory, so no node has restarted, and none knows that it is old.

    A process cannot be copied. So the nodes are frozen, while others at other ports go on from the archive, and die.
    """
    cluster, api, urls = trial.cluster, trial.load.api, trial.load.api.urls
    originals, members = cluster.nodes, cluster.ledgers
    trial.note("snapshots with memory")
    with spare_ports(originals) as ports, trial.frozen(originals):
        copies = [copy_at_other_ports(node, ports) for node in originals]
        try:
            start(copies)
            if trial.is_replicated:
                cluster.ledgers = [node for node in copies if node.role == "ledger"]
                trial.operate("restore", f"--archive={trial.archive}")
            api.urls = [url._replace(netloc=f"{url.hostname}:{ports[url.port]}") for url in urls]
            trial.grow("after the snapshots")
        finally:
            kill(copies)
            api.urls, cluster.ledgers = urls, members
        trial.note("every node dies", disks="resumed with memory")


@contextmanager
def spare_ports(nodes: list[Node]) -> Iterator[dict[int, int]]:
    """A free port for each that the nodes listen on. A socket that never listens holds it, so the kernel gives it to no other."""
    with ExitStack() as stack:

        def draw() -> int:
            holder = stack.enter_context(socket.socket())
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            holder.bind(("127.0.0.1", 0))
            return int(holder.getsockname()[1])

        yield {port: draw() for node in nodes for port in node.ports}


def copy_at_other_ports(node: Node, ports: dict[int, int]) -> Node:
    other = copy.copy(node)
    other.child, other.disk, other.log = None, node.disk.with_suffix(".copy"), node.log.with_suffix(".copy.log")
    for flag in ("api", "listen", "ledger", "members", "coordinators"):
        other.set_flag(flag, re.sub(r"(?<=[:/])\d+", lambda port: str(ports[int(port[0])]), node.flag(flag)))
    other.set_flag("data-dir", other.disk)
    if node.role == "worker":
        other.rename(f"other-{node.name}")
    return other


def endure(trial: Trial, is_unusable: bool) -> None:
    """While the archive is broken, a ledger with --serve-without-archive serves on. Any other may refuse.

    Coordinators that all start before the ledger has noted the fault may refuse too: their ledger could have gone back.
    """
    restart = trial.random.choice(["never", "never", "at once", "later"])
    if restart == "at once":
        restart_coordinators(trial)
    time.sleep(trial.random.choice(BROKEN_S))
    if trial.serves_on and restart != "at once":
        demand_service(trial, is_unusable)
    if restart == "later":
        restart_coordinators(trial)
        time.sleep(trial.random.choice(BROKEN_S))
        if trial.serves_on:
            demand_service(trial, is_unusable)


def restart_coordinators(trial: Trial) -> None:
    trial.note("the coordinators restart")
    kill(trial.cluster.coordinators)
    start(trial.cluster.coordinators)
    trial.cluster.coordinators[0].asked_to_exit = not trial.is_replicated


def demand_service(trial: Trial, is_unusable: bool) -> None:
    trial.grow("while the archive is broken")
    if is_unusable:
        problems = lambda: (trial.load.api.ask_any("/v1/status") or {}).get("problems", [])
        trial.demand("the status names the archive", lambda: "archive" in str(problems()), "archive")
        trial.demand("the gauge says that the archive is behind", trial.is_archive_behind, "archive")


def show_archive_is_whole(trial: Trial) -> None:
    """Once the gauge says that the archive has caught up, it must be enough by itself."""
    start(trial.cluster.coordinators)
    trial.settle("once the archive is mended")
    trial.demand("the archive catches up", lambda: trial.is_archive_behind() is False, "archive")
    lose_all("empty", trial)


def replace_archive(make_stand_in: Callable[[Trial], Path | None], trial: Trial) -> None:
    """The archive is away for a while, and something else or nothing is in its place. That must be left alone."""
    stand_in, aside = make_stand_in(trial), trial.archive.with_name("archive.aside")
    with trial.frozen(trial.cluster.coordinators):
        trial.archive.rename(aside)
        if stand_in:
            stand_in.rename(trial.archive)
        before = contents(trial.archive)
        trial.note("the archive is away")
    time.sleep(BROKEN_S[0])
    demand_untouched(trial, before)
    endure(trial, is_unusable=True)
    with trial.frozen(trial.cluster.coordinators):
        demand_untouched(trial, before)
        trial.note("the archive is back")
        shutil.rmtree(trial.archive, ignore_errors=True)
        aside.rename(trial.archive)
    show_archive_is_whole(trial)


def demand_untouched(trial: Trial, before: dict[str, bytes]) -> None:
    after = contents(trial.archive)
    changed = sorted(name for name in before | after if before.get(name) != after.get(name))
    if not trial.record.demand("archive", f"nothing is written in the archive's place: {changed}", lambda: not changed, 0):
        raise Stuck


def empty_folder(trial: Trial) -> Path:
    """What a mount point holds while its disk is not mounted."""
    folder = trial.archive.with_name("archive.empty")
    folder.mkdir()
    return folder


def archive_of_another_ledger(trial: Trial) -> Path:
    """That of a cluster with the same keys and credentials, and a batch of its own."""
    cluster, folder = trial.cluster, trial.cluster.folder.with_name("another")
    for shared in ("keys", "credentials"):
        shutil.copytree(cluster.folder / shared, folder / shared)
    cluster.command("up", f"--dir={folder}", "--workers=2", "--threads=1", "--detach")
    try:
        cluster.command("generate", f"--dir={folder}", "--seed=999999", f"--out={folder}/batch")
        cluster.command("submit", f"--dir={folder}", f"{folder}/batch", "--wait")
    finally:
        cluster.command("down", f"--dir={folder}")
    return folder / "archive"


def roll_archive_back(trial: Trial) -> None:
    """Nobody mends this: the ledger has all that the archive lacks."""
    old = trial.archive.with_name("archive.old")
    with trial.frozen(trial.cluster.coordinators):
        subprocess.run(["cp", "-a", trial.archive, old], check=True)
    trial.grow("after the archive's snapshot")
    with trial.frozen(trial.cluster.coordinators):
        shutil.rmtree(trial.archive)
        old.rename(trial.archive)
        trial.note("the archive is rolled back")
    endure(trial, is_unusable=False)
    show_archive_is_whole(trial)


def fill_archive(trial: Trial) -> None:
    """Its disk has no room but what the coordinators free, so writes fail now and then, and at any step."""
    aside = trial.archive.with_name("archive.aside")
    mount = lambda options: subprocess.run(["mount", "-t", "tmpfs", "-o", options, "full", trial.archive], check=True)
    with trial.frozen(trial.cluster.coordinators):
        trial.archive.rename(aside)
        trial.archive.mkdir()
        mount("mode=700")
        shutil.copytree(aside, trial.archive, dirs_exist_ok=True)
        mount(f"remount,size={shutil.disk_usage(trial.archive).used}")
        trial.note("the archive's disk is full")
    endure(trial, is_unusable=False)
    mount("remount,size=1g")
    trial.note("the archive's disk has room")
    show_archive_is_whole(trial)


def damage_archive(trial: Trial) -> None:
    """A bit flips in a file, or it is cut short: the newest, the oldest or any. Unless it is replaced, it is put back."""
    with trial.frozen(trial.cluster.coordinators):
        files = [path for path in trial.archive.rglob("*") if path.is_file() and path.stat().st_size]
        files.sort(key=lambda path: path.stat().st_mtime_ns)
        victim = trial.random.choice([files[0], files[-1], files[-1], trial.random.choice(files)])
        good = victim.read_bytes()
        at = trial.random.randrange(len(good))
        bad = trial.random.choice([good[:at], good[:at] + bytes([good[at] ^ 4]) + good[at + 1 :]])
        victim.write_bytes(bad)
        trial.note("a file of the archive is damaged", file=str(victim.relative_to(trial.archive)), bytes=len(bad))
    endure(trial, is_unusable=False)
    with trial.frozen(trial.cluster.coordinators):
        if victim.exists() and victim.read_bytes() == bad:
            victim.write_bytes(good)
            trial.note("the good file is put back")
    show_archive_is_whole(trial)


def contents(folder: Path) -> dict[str, bytes]:
    found = {}
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError, IsADirectoryError):
            found[str(path.relative_to(folder))] = path.read_bytes()
    return found


FAULTS: dict[str, Callable[[Trial], None]] = {
    "all-kept": partial(lose_all, "kept"),  # Needs no archive, so it shows that the checks pass what is right.
    "all-old": partial(lose_all, "old"),
    "all-empty": partial(lose_all, "empty"),
    "all-uneven": lose_unevenly,
    "all-twice": lose_twice,
    "all-while-coming-back": lose_while_coming_back,
    "all-pruned": lose_after_pruning,
    "all-resumed": resume_with_memory,
    "archive-away": partial(replace_archive, lambda _: None),
    "archive-unmounted": partial(replace_archive, empty_folder),
    "archive-foreign": partial(replace_archive, archive_of_another_ledger),
    "archive-old": roll_archive_back,
    "archive-full": fill_archive,
    "archive-damaged": damage_archive,
}
