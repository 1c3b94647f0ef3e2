"""A local cluster's processes and disks, known only through `tutti up`, cluster.json and /proc."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import copies
import network

START_S_MAX = 600
FREEZE_S_MAX = 120
FIRST_GROUP = 61000


class Cluster:
    """Its archive is a folder, unless `flags` ask for members or it is moved to a bucket."""

    def __init__(self, tutti, folder, flags, record, isolated):
        self.tutti, self.folder, self.record, self.isolated, self.nodes = tutti, folder, record, isolated, []
        self.credentials, self.token_name = folder / "credentials", "admin"
        self.archive = folder / "archive"
        self.bucket = None  # The S3 server that has the archive, if one does.
        self.key_sets = ["first", "second"]  # The current one comes first.
        self.tenants = {}  # The clients of each queue but the first.
        self.strangers = {}  # For each queue with blobs, the one who rebuilds its state.
        self.guests = []  # Workers that joined for the length of one fault.
        self.up_log = folder.parent / "up.log"
        with open(self.up_log, "w") as log:
            self.up = subprocess.Popen([tutti, "up", f"--dir={folder}", "--curve=bn254", *flags], stdout=log, stderr=log)

    def adopt(self, bucket=None):
        """Starts each node again as our own child, in a Unix group of its own that the firewall can tell apart."""
        path, deadline = self.folder / "cluster.json", time.monotonic() + START_S_MAX
        while not path.exists():
            if self.up.poll() is not None or time.monotonic() > deadline:
                raise SystemExit(f"tutti up did not start a cluster:\n{self.up_log.read_text()}")
            time.sleep(0.1)
        described = json.loads(path.read_text())
        self.urls, self.token = described["urls"], described["token"]
        for n, process in enumerate(described["processes"]):
            self.nodes.append(Node(process, FIRST_GROUP + n if self.isolated else None, self.record))
        self.workers, self.coordinators, self.ledgers = (
            [node for node in self.nodes if node.role == role] for role in ("worker", "coordinator", "ledger")
        )
        kill(self.nodes)
        if bucket:
            self.move_archive(bucket)
        network.mark_connections(node.group for node in self.nodes if self.isolated)
        start(self.nodes)

    def move_archive(self, bucket):
        """Every copy has the same layout."""
        self.bucket = bucket
        for path, content in copies.contents(self.archive).items():
            bucket.objects[f"tutti/{path.relative_to(self.archive)}"] = content
        shutil.rmtree(self.archive)
        for node in self.coordinators:
            node.set_flag("archive", "s3://bucket/tutti")

    def has_folder(self):
        return not self.ledgers and not self.bucket

    def disks(self):
        """Each folder that has a copy of the ledger."""
        return [node.disk for node in self.coordinators + self.ledgers] + [self.archive] * self.has_folder()

    def command(self, *words):
        """Runs `tutti`, which must succeed, and returns what it prints."""
        done = subprocess.run([self.tutti, *words], capture_output=True, text=True, timeout=START_S_MAX)
        if done.returncode:
            raise RuntimeError(f"tutti {' '.join(words)} failed: {done.stderr}")
        return done.stdout

    def ledger_is_whole(self):
        return self.ledger("status", "--quick").returncode == 0

    def demand_level(self, when, within_s):
        """One group of copies may forget only once each copy has all that the others have. Members show no such files."""
        lacking = copies.become_level([node.disk for node in self.coordinators] + [self.archive] * self.has_folder())
        is_level = lambda: not lacking() and self.ledger_is_whole()
        if not (is_met := self.record.demand("refill", f"every copy has all that another has {when}", is_level, within_s)):
            self.record.say(f"some copy lacks {sorted(map(str, lacking()))[:8]}; {self.ledger('status').stdout}")
        return is_met

    def ledger(self, *words, stopped=False):
        """Runs `tutti ledger`. It reaches the mirrors through their coordinators, unless those are `stopped`."""
        first = self.coordinators[0]
        archive = f"--members={first.flag('ledger')}" if self.ledgers else f"--archive={first.flag('archive')}"
        mirrors = [f"--coordinators={first.flag('coordinators') or first.flag('listen')}"]
        if stopped:
            mirrors = [f"--data-dir={node.disk}" for node in self.coordinators]
        command = [self.tutti, "ledger", *words, archive, *mirrors, f"--credentials={self.credentials}"]
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def certify(self, worker):
        """Makes a certificate for a worker of this name, and returns the file that holds it and its key."""
        self.command("credentials", "add-worker", worker, f"--credentials={self.credentials}")
        return self.credentials / f"workers/{worker}.pem"

    def stop(self):
        for node in self.nodes + self.guests:
            node.asked_to_exit = True
            node.signal(signal.SIGKILL)
        self.up.terminate()
        self.up.wait()
        for node in self.nodes + self.guests:
            panics = re.findall(r".*panicked at.*\n?.*", node.log.read_text(errors="replace"))
            if panics:
                self.record.write("panic", node=node.name, count=len(panics), first=panics[0])


class Node:
    def __init__(self, process, group, record):
        self.role, self.name, self.pid, self.argv = (process[field] for field in ("role", "name", "pid", "argv"))
        self.disk, self.log = Path(process["data_dir"]), Path(process["log"])
        self.zone = process.get("zone")
        self.old_disk = self.disk.with_name(self.name + ".old")
        self.group, self.record, self.child, self.asked_to_exit = group, record, None, False
        # A worker only dials. Each address among the others' flags that is their own is a port that they listen on.
        own = self.flag("members").split(",")[int(self.flag("member"))] if self.role == "ledger" else ""
        self.ports = [int(port) for port in re.findall(r":(\d+)", own or f"{self.flag('api')} {self.flag('listen')}")]

    def flag(self, name):
        return next((word.split("=", 1)[1] for word in self.argv if word.startswith(f"--{name}=")), "")

    def set_flag(self, name, value):
        self.argv = [f"--{name}={value}" if word.startswith(f"--{name}=") else word for word in self.argv]

    def rename(self, name):
        self.name = name
        self.set_flag("name", name)

    def sibling(self, name, zone):
        """Another worker like this one, with a disk and a log of its own. No partition touches it."""
        paths = {"data_dir": self.disk.with_name(name), "log": self.log.with_stem(name)}
        process = {"role": self.role, "name": name, "pid": None, "argv": self.argv, "zone": zone} | paths
        node = Node(process, None, self.record)
        for flag, value in (("name", name), ("zone", zone), ("data-dir", node.disk)):
            node.set_flag(flag, value)
        return node

    def start(self, *more_flags):
        if self.running():
            return
        self.note_exit()
        replaced = {flag.partition("=")[0] for flag in more_flags}
        argv = [word for word in self.argv if word.partition("=")[0] not in replaced]
        with open(self.log, "a") as log:
            print(f"--- started at {self.record.now():.1f} s of the record", *more_flags, file=log, flush=True)
            self.child = subprocess.Popen(
                [*argv, *more_flags], stdout=log, stderr=log, start_new_session=True, group=self.group
            )
        self.pid, self.asked_to_exit = self.child.pid, False
        self.record.write("node", node=self.name, did="start", flags=more_flags)

    def running(self):
        return self.child is not None and self.child.poll() is None

    def note_exit(self):
        if self.child and not self.running() and not self.asked_to_exit:
            self.asked_to_exit = True
            self.record.write(
                "exit", node=self.name, code=self.child.returncode, log=self.log.read_text(errors="replace")[-600:]
            )

    def signal(self, number):
        """Signals the node and its children."""
        if self.running():
            try:
                os.killpg(self.pid, number)
            except ProcessLookupError:
                pass

    def freeze(self) -> None:
        """Returns once no thread of the node or of its children runs. SIGCONT undoes it."""
        if self.running():
            freeze(self.pid)

    def keep_copy_of_disk(self, wakes=True):
        """What a snapshot of the machine would hold: the node is frozen meanwhile."""
        shutil.rmtree(self.old_disk, ignore_errors=True)
        self.disk.mkdir(exist_ok=True)
        self.freeze()
        subprocess.run(["cp", "-a", "--sparse=always", self.disk, self.old_disk], check=True)
        if wakes:
            self.signal(signal.SIGCONT)

    def swap_disk(self, disk):
        """`disk` is "kept", "empty" or "old". The node must be dead."""
        if disk != "kept":
            shutil.rmtree(self.disk, ignore_errors=True)
        if disk == "old":
            subprocess.run(["cp", "-a", "--sparse=always", self.old_disk, self.disk], check=True)
        self.record.write("node", node=self.name, did=f"{disk} disk")


def start(nodes):
    for node in nodes:
        node.start()


def kill(nodes, number=signal.SIGKILL):
    """Signals only each node's own pid: that its children end too is a promise."""
    for node in nodes:
        node.note_exit()
        node.asked_to_exit = True
        if node.child is None or node.running():
            os.kill(node.pid, number)
    groups = {node.pid for node in nodes}
    gone = lambda: not any(group in groups for group in process_groups().values())
    if nodes and not nodes[0].record.demand(
        "nodes", f"{names(nodes)} and their children end on signal {number}", gone, 30
    ):
        for pid, group in process_groups().items():
            if group in groups:
                os.kill(pid, signal.SIGKILL)
    for node in nodes:
        if node.child:
            node.child.wait()


@contextmanager
def frozen(nodes):
    """Whatever is done meanwhile happens at one moment for these nodes."""
    try:
        for node in nodes:
            node.freeze()
        yield
    finally:
        for node in nodes:
            node.signal(signal.SIGCONT)


def freeze(pid: int) -> None:
    """A parent goes first: a thread that is starting a child cannot stop while that child is stopped."""
    deadline = time.monotonic() + FREEZE_S_MAX
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGSTOP)
    while any(stat.rpartition(")")[2].split()[0] not in "TtZX" for stat in of_each_thread(pid, "stat")):
        if time.monotonic() > deadline:
            raise RuntimeError(f"process {pid} does not stop")
        time.sleep(0.001)
    for child in " ".join(of_each_thread(pid, "children")).split():
        freeze(int(child))


def of_each_thread(pid: int, file: str) -> list[str]:
    texts = []
    with suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(FileNotFoundError, ProcessLookupError):
                texts.append(Path(f"/proc/{pid}/task/{thread}/{file}").read_text())
    return texts


def names(nodes):
    return ", ".join(node.name for node in nodes) if len(nodes) < 7 else f"{len(nodes)} nodes"


def process_groups():
    """Each live process's group."""
    groups = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            continue
        if fields[0] != "Z" or int(fields[17]) > 1:  # A zombie's other threads may still hold its ports.
            groups[int(pid)] = int(fields[2])
    return groups
