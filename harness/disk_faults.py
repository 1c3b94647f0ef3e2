"""The faults of the disk trials. Every mirror forgets at once, or the archive does, or the power goes.

The operator does only what the manual asks for. Only the faults `both-*` go beyond the fault model, and need a `--last-id`.
"""

import copy
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from random import Random

import copies
from cluster import Cluster, Node, frozen, kill, start
from disk_clients import Load

CIRCUIT = ["--circuit=random", "--slices=2", "--rows-log2=4", "--workers=2", "--threads=1"]
# How long a broken archive stays broken at least, which is longer than a leader takes to be replaced.
BROKEN_S = (0.3, 1, 4)
# More ids than the clients can have been given with no answer.
SPARE_IDS = 20
# A member's journal begins with its magic, its format and the frame that names the snapshot. This is their longest.
JOURNAL_HEAD_BYTES = 29
# More than is left of the frame that creates the label, from the label's name on.
LABEL_FRAME_BYTES_MAX = 256


class Stuck(Exception):
    """A demand was not met. The record has that, so the trial has failed already."""


class Trial:
    def __init__(self, cluster: Cluster, load: Load, random: Random, patience_s: float) -> None:
        self.cluster, self.load, self.random, self.patience_s = cluster, load, random, patience_s
        self.record, self.archive = cluster.record, cluster.archive
        self.mirrors: list[Node] = cluster.coordinators
        self.members: list[Node] = cluster.ledgers
        self.losses = 0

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

    def level(self, when: str) -> None:
        """After this, the other group may forget."""
        self.settle(when)
        if not self.cluster.demand_level(when, self.patience_s):
            raise Stuck

    def copy_disks(self, together: bool) -> None:
        """Takes the snapshots that old disks will hold: of one moment, or each of its own."""
        self.note("snapshots", together=together)
        keepers = self.mirrors + self.members
        with frozen(keepers if together else []):
            if self.cluster.has_folder():
                with frozen([] if together else self.mirrors):
                    shutil.rmtree(self.archive.with_suffix(".old"), ignore_errors=True)
                    subprocess.run(["cp", "-a", self.archive, self.archive.with_suffix(".old")], check=True)
            for node in self.random.sample(keepers, len(keepers)):
                node.keep_copy_of_disk(wakes=not together)
                time.sleep(0 if together else self.random.uniform(0, 0.3))

    def swap_archive(self, disk: str) -> None:
        """Gives the whole archive an "old" or an "empty" disk. Members die, and must be started again."""
        self.note(f"the archive is {disk}")
        kill(self.members)
        for member in self.members:
            member.swap_disk(disk)
        if not self.members:
            shutil.rmtree(self.archive)
            if disk == "old":
                self.archive.with_suffix(".old").rename(self.archive)
            self.archive.mkdir(exist_ok=True)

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
        """Kills every node. Each mirror gets one of `disks`, and each worker an empty disk and a new name."""
        self.note("every node dies", disks=dict(zip((node.name for node in self.mirrors), disks)))
        kill(self.cluster.nodes)
        self.losses += 1
        for node, disk in zip(self.mirrors, disks):
            node.swap_disk(disk)
        for n, worker in enumerate(self.cluster.workers):
            worker.swap_disk("empty")
            worker.rename(f"new-{self.losses}-{n}")
        self.load.uploading.set()

    def bring_back(self) -> None:
        """Starts the nodes in any order."""
        for node in self.random.sample(self.cluster.nodes, len(self.cluster.nodes)):
            node.start()
            time.sleep(self.random.uniform(0, 0.1))

    def operate(self, *words: str, stopped: bool = False) -> None:
        """Runs `tutti ledger`, and again while it fails, as it may while the nodes are starting."""

        def succeeds() -> bool:
            done = self.cluster.ledger(*words, stopped=stopped)
            self.note(f"tutti ledger {words[0]}", code=done.returncode, said=(done.stdout + done.stderr)[-400:])
            return bool(done.returncode == 0)

        self.demand(f"tutti ledger {words[0]} succeeds", succeeds)

    def lose_mirrors(self, disks: list[str]) -> None:
        """The first coordinator's whole machine goes, so its member gets the same disk. The members must hide that."""
        self.lose(disks)
        for member in self.members[:1]:
            member.swap_disk(disks[0])
        self.bring_back()

    def lose_all_mirrors_alike(self) -> None:
        self.lose_mirrors([self.random.choice(["empty", "old"])] * len(self.mirrors))


def lose_all(disk: str, trial: Trial) -> None:
    if disk == "old":
        trial.copy_disks(together=True)
    trial.run_on()
    trial.lose_mirrors([disk] * len(trial.mirrors))


def lose_unevenly(trial: Trial) -> None:
    """Each disk is empty, or from a moment of its own."""
    trial.copy_disks(together=False)
    trial.run_on()
    trial.lose_mirrors([trial.random.choice(["empty", "old", "old"]) for _ in trial.mirrors])


def lose_twice(trial: Trial) -> None:
    """The disks go again once the cluster has worked on. Old ones are from before the first loss both times."""
    trial.copy_disks(together=True)
    for when in ("after the first loss", "after the second loss"):
        trial.run_on()
        trial.lose_all_mirrors_alike()
        trial.settle(when)


def lose_while_coming_back(trial: Trial) -> None:
    """The disks go again while the cluster is starting, or has just started."""
    trial.copy_disks(together=True)
    trial.run_on()
    for _ in range(3):
        trial.lose_all_mirrors_alike()
        time.sleep(trial.random.uniform(0, trial.random.choice([0.3, 3])))


def lose_after_packing(trial: Trial) -> None:
    """Each group in turn goes back to before a pack, whose slots the other group has freed since."""
    count_packs = lambda: len(list(trial.mirrors[0].disk.glob("chain/packs/*/*.index")))
    for group in trial.random.sample(["mirrors", "archive"], 2):
        trial.copy_disks(together=True)
        packs = count_packs()
        trial.demand("the log gets another pack", lambda packs=packs: count_packs() > packs)
        trial.level("after the pack")
        trial.run_on()
        if group == "mirrors":
            trial.lose_all_mirrors_alike()
        else:
            trial.lose(["kept"] * len(trial.mirrors))
            trial.swap_archive("old")
            trial.bring_back()
        trial.level(f"after the loss of the {group}")


def damage_mirrors(trial: Trial) -> None:
    trial.run_on()
    trial.lose(["kept"] * len(trial.mirrors))
    for node in trial.mirrors:
        damage_files(trial, node.disk)
    trial.bring_back()


def damage_files(trial: Trial, folder: Path, keeps_label: bool = False) -> None:
    """A few files get a bad bit, are cut short or go: the newest, the oldest or any.

    With no label an archive is empty, which needs an operator, and is the fault `archive-empty`. So no `label` goes. A
    member has the label in its snapshot, which the head of its journal names, or still in that journal. `keeps_label` spares
    the snapshot, and the journal up to the label.
    """
    files = [path for path in folder.rglob("*") if path.is_file() and path.stat().st_size]
    files = [path for path in files if not (keeps_label and path.name.startswith("snapshot-"))]
    files.sort(key=lambda path: path.stat().st_mtime_ns)
    for victim in sorted({trial.random.choice([files[0], files[-1], trial.random.choice(files)]) for _ in range(3)}):
        good = victim.read_bytes()
        spared = end_of_label(good) if keeps_label and victim.name == "journal" else 0
        if spared >= len(good):
            continue
        at = trial.random.randrange(spared, len(good))
        bad = trial.random.choice([good[:at], good[:at] + bytes([good[at] ^ 4]) + good[at + 1 :], None])
        if bad is None and victim.name != "label" and not spared:
            victim.unlink()
        else:
            victim.write_bytes(bad or good[:spared])
        left = victim.stat().st_size if victim.exists() else None
        trial.note("a file is damaged", file=str(victim.relative_to(folder.parent)), bytes=left)


def end_of_label(journal: bytes) -> int:
    at = journal.find(b"chain/label")
    return JOURNAL_HEAD_BYTES if at < 0 else at + LABEL_FRAME_BYTES_MAX


def cut_power(trial: Trial) -> None:
    """Every disk loses all that was not synced, at one moment. Afterwards one group forgets, so the other must be whole."""
    disks = trial.cluster.disks()
    trial.lose(["kept"] * len(trial.mirrors))
    with copies.on_disks_of_their_own(disks):
        for _ in range(2):
            trial.bring_back()
            trial.settle("with the power on")
            trial.run_on()
            with frozen(trial.cluster.nodes):
                for disk in disks:
                    copies.cut_power(disk)
                trial.lose(["kept"] * len(trial.mirrors))
            for disk in disks:
                copies.restore_power(disk)
    if has_archive := trial.random.random() < 0.5:
        trial.lose(["empty"] * len(trial.mirrors))
    else:
        trial.swap_archive("empty")
    trial.bring_back()
    if not has_archive:
        trial.operate("init", "--new-archive")


def resume_with_memory(trial: Trial) -> None:
    """Every coordinator and worker is resumed from a snapshot with its memory, so none knows that it is old.

    A process cannot be copied. So the nodes are frozen, while others at other ports go on from the archive, and die.
    """
    api, urls, originals = trial.load.api, trial.load.api.urls, trial.mirrors + trial.cluster.workers
    trial.note("snapshots with memory")
    with spare_ports(originals) as ports, frozen(originals):
        others = [copy_at_other_ports(node, ports) for node in originals]
        try:
            start(others)
            api.urls = [url._replace(netloc=f"{url.hostname}:{ports[url.port]}") for url in urls]
            trial.grow("after the snapshots")
        finally:
            kill(others)
            api.urls = urls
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
    for flag in ("api", "listen", "advertise", "coordinators"):
        other.set_flag(flag, re.sub(r"(?<=:)\d+", lambda port: str(ports[int(port[0])]), node.flag(flag)))
    other.set_flag("data-dir", other.disk)
    if node.role == "worker":
        other.rename(f"other-{node.name}")
    return other


def endure(trial: Trial) -> None:
    """While the archive is broken, the cluster may refuse. Its coordinators may restart meanwhile."""
    restart = trial.random.choice(["never", "never", "at once", "later"])
    if restart == "at once":
        restart_coordinators(trial)
    time.sleep(trial.random.choice(BROKEN_S))
    if restart == "later":
        restart_coordinators(trial)
        time.sleep(trial.random.choice(BROKEN_S))


def restart_coordinators(trial: Trial) -> None:
    trial.note("the coordinators restart")
    kill(trial.mirrors)
    start(trial.mirrors)


def demand_published_outcomes(trial: Trial, last_known: int) -> None:
    """These need no archive."""
    for at in range(len(trial.mirrors)):
        is_served = lambda at=at: trial.load.api.get(at, f"/v1/batches/{last_known}").status == 200
        trial.demand(f"coordinator {at} serves outcome {last_known} with no archive", is_served, "archive")


def show_archive_is_whole(trial: Trial) -> None:
    """Once the copies are level, the archive must be enough by itself."""
    trial.level("once the archive is mended")
    lose_all("empty", trial)


def replace_archive(make_stand_in: Callable[[Trial], Path | None], trial: Trial) -> None:
    """The archive is away for a while, and something else or nothing is in its place. That must come to no harm."""
    stand_in, aside = make_stand_in(trial), trial.archive.with_name("archive.aside")
    published = trial.load.last_outcome
    trial.level("before the archive goes")
    with frozen(trial.mirrors):
        trial.archive.rename(aside)
        if stand_in:
            stand_in.rename(trial.archive)
        before = copies.contents(trial.archive)
        trial.note("the archive is away")
    endure(trial)
    demand_published_outcomes(trial, published)
    with frozen(trial.mirrors):
        demand_untouched(trial, before)
        trial.note("the archive is back")
        if stand_in:
            trial.archive.rename(stand_in)
        aside.rename(trial.archive)
    show_archive_is_whole(trial)
    if before:
        demand_other_ledger_serves(trial, stand_in.parent)


def demand_untouched(trial: Trial, before: dict[Path, bytes]) -> None:
    """A leader learns of the change by its first write there, so one entry may be added, and the bodies and the voucher of that moment."""
    after = copies.contents(trial.archive)
    added = [path for path in after.keys() - before.keys() if "bodies" not in path.parts and path.name[0] != "."]
    vouchers = [path for path in added if path.name.startswith("confirmed-")]
    added = [path for path in added if path not in vouchers[:1]]
    changed = [path for path in before if before[path] != after.get(path)]
    if len(added) > 1 or any("log" not in path.parts for path in added):
        changed += added
    what = f"nothing is changed in the archive's place: {sorted(map(str, changed))}"
    if not trial.record.demand("archive", what, lambda: not changed, 0):
        raise Stuck


def demand_other_ledger_serves(trial: Trial, folder: Path) -> None:
    """It must get past any slot in which the first ledger has left an entry."""
    command, slots = trial.cluster.command, [int(path.name) for path in folder.glob("archive/chain/log/*/[0-9]*")]
    submit = [trial.cluster.tutti, "submit", f"--dir={folder}", f"{folder}/batch", "--timeout=5"]

    def is_past_them() -> bool:
        subprocess.run(submit, capture_output=True, check=False)
        return any(int(path.name) > max(slots) for path in folder.glob("data/*/chain/log/*/[0-9]*"))

    command("up", f"--dir={folder}", "--workers=2", "--threads=1", "--detach")
    try:
        trial.demand("the other ledger serves on", is_past_them, "archive")
    finally:
        command("down", f"--dir={folder}")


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


def lose_archive(disk: str, trial: Trial) -> None:
    """The mirrors refill an old archive by themselves, and an empty one once the operator has said so."""
    trial.copy_disks(together=True)
    trial.level("after the snapshots")
    trial.run_on()
    with frozen(trial.mirrors):
        trial.swap_archive(disk)
    for node in trial.cluster.workers:
        node.signal(signal.SIGCONT)
    start(trial.members)
    endure(trial)
    if disk == "empty":
        trial.operate("init", "--new-archive")
    show_archive_is_whole(trial)


def fill_archive(trial: Trial) -> None:
    """Its disk has no room but what the coordinators free, so writes fail now and then, and at any step."""
    aside = trial.archive.with_name("archive.aside")
    mount = lambda options: subprocess.run(["mount", "-t", "tmpfs", "-o", options, "full", trial.archive], check=True)
    with frozen(trial.mirrors):
        trial.archive.rename(aside)
        trial.archive.mkdir()
        mount("mode=700")
        shutil.copytree(aside, trial.archive, dirs_exist_ok=True)
        mount(f"remount,size={shutil.disk_usage(trial.archive).used}")
        trial.note("the archive's disk is full")
    endure(trial)
    mount("remount,size=1g")
    trial.note("the archive's disk has room")
    show_archive_is_whole(trial)


def damage_archive(trial: Trial) -> None:
    """Nobody mends this but Tutti. A folder has no other copy, and each member gets damage of its own."""
    trial.level("before the damage")
    with frozen(trial.mirrors + trial.members):
        before = copies.contents(trial.archive)
        folders = [member.disk for member in trial.members] or [trial.archive]
        keeper = trial.random.choice(folders)
        for folder in folders:
            damage_files(trial, folder, keeps_label=folder == keeper)
        bad = {path: content for path, content in copies.contents(trial.archive).items() if content != before[path]}
        kill(trial.members)
    start(trial.members)
    endure(trial)
    trial.level("after the damage")
    if not trial.members:
        # Copies are read through slowly, and a new leader reads the archive's loose entries at once.
        restart_coordinators(trial)
        trial.demand("the damage is mended", lambda: not bad.items() & copies.contents(trial.archive).items(), "refill")
        show_archive_is_whole(trial)


@contextmanager
def a_cancelled_batch_waiting(trial: Trial) -> Iterator[None]:
    """The batch is behind one that waits for frozen workers. Afterwards it fails in its turn, and a client sees that."""
    api, load = trial.load.api, trial.load
    read = lambda batch_id: api.ask_any(f"/v1/batches/{batch_id}") or {}
    with frozen(trial.cluster.workers):
        trial.demand("batches wait", lambda: load.last_id >= load.last_outcome + 4)
        batch_id = load.last_id
        trial.demand("a batch is cancelled", lambda: api.cancel(0, batch_id).status in (200, 409))
        yield
    trial.demand("the cancelled batch ends", lambda: read(batch_id).get("state") in ("failed", "published"))


def lose_both(disk: str, trial: Trial) -> None:
    """The mirrors and the archive go back to one moment, or are lost with only a backup left.

    The clients stop first, so that the operator knows the last id. They repeat only what was safe by that moment.
    """
    load, backup = trial.load, trial.cluster.folder / "backup"
    last_safe, safe, snapshot_at = load.last_outcome, load.saved_up_to(load.last_outcome), trial.record.now()
    trial.level("before the snapshots")
    with a_cancelled_batch_waiting(trial):
        if disk == "old":
            trial.copy_disks(together=True)
        else:
            trial.operate("backup", f"--out={backup}")
    trial.run_on()
    load.stop()
    trial.lose([disk] * len(trial.mirrors))
    trial.swap_archive(disk)
    load.saved, load.last_id = safe, load.last_id + SPARE_IDS
    trial.record.write("restore", snapshot_at=snapshot_at, last_safe=last_safe, last_id=load.last_id)
    start(trial.members)
    words = [f"--last-id={load.last_id}", "--waiting=lose", "--yes", *[f"--from={backup}"] * (disk == "empty")]
    for node in trial.mirrors:
        node.disk.mkdir(exist_ok=True)
    trial.operate("restore", *words, stopped=True)
    trial.bring_back()
    load.start()
    trial.level("after the restore")
    lose_all("empty", trial)


# Members cannot have these.
FOLDER_FAULTS: dict[str, Callable[[Trial], None]] = {
    "archive-away": partial(replace_archive, lambda _: None),
    "archive-unmounted": partial(replace_archive, empty_folder),
    "archive-foreign": partial(replace_archive, archive_of_another_ledger),
    "archive-full": fill_archive,
}
FAULTS: dict[str, Callable[[Trial], None]] = {
    "each-packed": lose_after_packing,
    "all-kept": partial(lose_all, "kept"),  # Nothing forgets, so it shows that the checks pass what is right.
    "power-cut": cut_power,
    "mirrors-old": partial(lose_all, "old"),
    "mirrors-empty": partial(lose_all, "empty"),
    "mirrors-uneven": lose_unevenly,
    "mirrors-damaged": damage_mirrors,
    "mirrors-twice": lose_twice,
    "mirrors-while-coming-back": lose_while_coming_back,
    "mirrors-resumed": resume_with_memory,
    "archive-old": partial(lose_archive, "old"),
    "archive-empty": partial(lose_archive, "empty"),
    "archive-damaged": damage_archive,
    **FOLDER_FAULTS,
    "both-old": partial(lose_both, "old"),
    "both-empty": partial(lose_both, "empty"),
}
