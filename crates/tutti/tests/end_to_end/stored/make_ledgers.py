#!/usr/bin/env python3
"""Usage: make_ledgers.py EARLIER_TUTTI ETCD NAME [KIND]...

Has an earlier program write one history into each kind of ledger, and notes what it then answers. Each fixture is the folder
of a `tutti up` that was killed, with a backup. Its keys are insecure test keys, and its credentials guard nothing.

    default    1 proven at a smaller size   2 failed   3 proven at a smaller size, with keys that have left the key store
               4 waits   5 waits, and is cancelled
    inkwell    1 to 3 proven   4 to 67 cancelled   68 to 70 proven   71 waits. It keeps two outcomes, so the others are pruned
    retired    1 proven, and the queue is removed

`restored` lost its disk after that, and had no archive until it was restored from a backup, with higher last ids. It then
published inkwell's 71, the lost 72 and 73, and 74 to 135. default's 4 and 5 wait still, before the lost 6 and 7, and 8 waits too.

answers.json has requests, each with the status and the body that it got. later.json has the same for the batches that wait,
as the earlier program proved them in a copy of the folder."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from make import CERTIFICATE_DAYS, HERE, is_in_use, wait_until

# For each kind: how many coordinators it has, and whether it begins with an archive.
KINDS = {
    "embedded": (1, False),
    "embedded-archived": (1, True),
    "replicated": (3, False),
    "replicated-archived": (3, True),
    "restored": (1, False),
}
PAYMENTS = "setup --insecure-test-keys --curve bn254 --rows-log2 14 --sizes 2 --accounts-max 32"
RANDOM = "setup --insecure-test-keys --curve bn254 --circuit random --slices 1 --rows-log2 4"


class Cluster:
    def __init__(self, program: Path, etcd: Path, folder: Path) -> None:
        self.program, self.etcd, self.folder = program, etcd, folder
        self.described: dict[str, Any] = {}

    def tutti(self, words: str) -> str:
        command = [str(self.program), *words.split()]
        return subprocess.run(command, cwd=self.folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    def up(self, coordinators: int, has_archive: bool) -> None:
        flags = "--coordinator-flag=--workers-needed=0" + ("" if has_archive else " --coordinator-flag=--no-archive")
        self.tutti(f"up --dir . --detach --coordinators {coordinators} --workers 1 --threads 2 --etcd {self.etcd} {flags}")
        self.described = json.loads((self.folder / "cluster.json").read_text())

    def nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.described["processes"] if node["role"] == role]

    def signal_worker(self, number: int) -> None:
        os.kill(self.nodes("worker")[0]["pid"], number)

    def kill(self) -> None:
        launcher = [self.described["launcher_pid"]] if "launcher_pid" in self.described else []
        for pid in launcher + [node["pid"] for node in self.described.get("processes", [])]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        self.described = {}
        wait_until(lambda: not is_in_use(self.folder))

    def ask(self, path: str, method: str = "GET", file: str | None = None, key: str | None = None) -> dict[str, Any]:
        headers = {"Authorization": f"Bearer {self.described['token']}"} | ({"Idempotency-Key": key} if key else {})
        body = (self.folder / file).read_bytes() if file else None
        request = urllib.request.Request(f"{self.described['urls'][0]}/v1/{path}", body, headers, method=method)
        try:
            response = urllib.request.urlopen(request)
        except urllib.error.HTTPError as refusal:
            response = refusal
        text = response.read().decode()
        assert response.status < 500, text
        answer = json.loads(text) if text.startswith(("{", "[")) else text
        return {"method": method, "path": path, "file": file, "key": key, "status": response.status, "body": answer}

    def submit(self, queue: str, file: str, key: str, query: str = "") -> int:
        return int(self.ask(f"queues/{queue}/batches{query}", "POST", file, key)["body"]["batch_id"])

    def outcome(self, queue: str, batch_id: int) -> dict[str, Any]:
        answer = self.ask(f"queues/{queue}/batches/{batch_id}?wait=60")
        assert answer["body"]["state"] in ("published", "failed"), answer
        return answer

    def cancel_each(self, ids: range) -> None:
        """The worker must be paused or gone."""
        for batch_id in ids:
            assert self.submit("inkwell", "random", f"key-{batch_id}") == batch_id
            self.tutti(f"cancel --queue inkwell {batch_id}")
            self.outcome("inkwell", batch_id)


def write_history(cluster: Cluster, coordinators: int, has_archive: bool) -> None:
    tutti = cluster.tutti
    tutti(f"{PAYMENTS} --payments 3")
    tutti(f"{PAYMENTS} --payments 5 --keys keys/second")
    for queue in ("inkwell", "retired"):
        tutti(f"{RANDOM} --keys keys/{queue}")
    for step in (f"begin --days {CERTIFICATE_DAYS}", "switch", "finish"):
        tutti(f"credentials rotate {step}")
    (cluster.folder / "inkwell-token").write_text(tutti("credentials add-token inkwell --role read --queue inkwell"))
    tutti("generate --keys keys/inkwell --seed 1 --out random")
    for batch_id in (1, 3, 4):
        tutti(f"generate --keys keys --seed {batch_id} --accounts 32 --fill 1 --out batch-{batch_id}")

    cluster.up(coordinators, has_archive)
    tutti("queue add inkwell --keep-outcomes 2 --cadence 600 --deadline 300 --backlog-max 9")
    tutti("queue add retired --background")
    cluster.outcome("retired", cluster.submit("retired", "random", "key-1"))
    tutti("queue remove retired")
    tutti("revoke stolen --force")
    cluster.outcome("default", cluster.submit("default", "batch-1", "key-1"))
    cluster.outcome("default", cluster.submit("default", "batch-1", '"key-2"'))
    tutti("keys add second")
    tutti("keys switch second")
    cluster.outcome("default", cluster.submit("default", "batch-3", "key-3"))
    tutti("keys switch first")
    tutti("keys remove second")
    shutil.rmtree(cluster.folder / "keys/second")

    def prove(ids: range) -> None:
        for batch_id in ids:
            cluster.outcome("inkwell", cluster.submit("inkwell", "random", f"key-{batch_id}"))

    prove(range(1, 4))
    cluster.signal_worker(signal.SIGSTOP)
    cluster.cancel_each(range(4, 68))
    cluster.signal_worker(signal.SIGCONT)
    prove(range(68, 71))
    if has_archive:
        wait_until(lambda: any(cluster.folder.glob("data/*/pruned-outcomes/*/outcomes/inkwell.*")))
    else:
        wait_until(lambda: cluster.ask("queues/inkwell/status")["body"]["last_pruned"] == 68)

    cluster.signal_worker(signal.SIGSTOP)
    cluster.submit("inkwell", "random", "key-71")
    cluster.submit("default", "batch-4", "key-4")
    cluster.submit("default", "batch-4", "key-5", "?rewind=true")
    tutti("cancel 5")


def back_up(cluster: Cluster) -> None:
    """Kills the cluster too."""
    members = [flag for node in cluster.nodes("ledger")[:1] for flag in node["argv"] if flag.startswith("--members=")]
    if members:
        cluster.tutti(f"ledger backup --out backup {members[0]} --credentials credentials")
    cluster.kill()
    if not members:  # From a copy, since opening the ledger would tidy what the kill has left.
        shutil.copytree(cluster.folder / "data/coordinator-0", cluster.folder / "copy")
        cluster.tutti("ledger backup --out backup --data-dir copy")
        shutil.rmtree(cluster.folder / "copy")


def lose_and_restore(cluster: Cluster) -> None:
    described, coordinator = cluster.described, cluster.nodes("coordinator")[0]
    back_up(cluster)
    shutil.rmtree(cluster.folder / "data/coordinator-0")
    archive = cluster.folder / "archive"
    archive.mkdir(exist_ok=True)
    last_ids = "--last-id default=7 --last-id inkwell=73"
    cluster.tutti(f"ledger restore --from backup {last_ids} --data-dir data/coordinator-0 --archive {archive} --new-archive")
    (cluster.folder / "backup").rename(cluster.folder / "earlier-backup")
    argv = [*(word for word in coordinator["argv"] if word != "--no-archive"), f"--archive={archive}"]
    started = subprocess.Popen(argv, stderr=subprocess.DEVNULL)
    cluster.described = {"urls": described["urls"], "token": described["token"]}
    cluster.described["processes"] = [coordinator | {"pid": started.pid}]
    wait_until(lambda: json.loads(cluster.tutti("status --json --timeout 60"))["admitting"])
    assert cluster.ask("queues/inkwell/batches/71/cancel", "POST")["status"] == 410  # It may have been proven before.
    cluster.cancel_each(range(74, 136))
    cluster.submit("default", "batch-1", "key-8", "?rewind=true")


def ask_all(cluster: Cluster) -> tuple[list[dict[str, Any]], list[tuple[str, int]]]:
    """The answers that never change, and the ids that have yet to be published."""
    answers, unpublished, digests = [cluster.ask("queues")], [], set()
    for queue in ("default", "inkwell", "retired"):
        at, batch_id = f"queues/{queue}", 1
        answers += [cluster.ask(f"{at}/{route}") for route in ("key", "keys", "status", "outcomes?after=0")]
        while (answer := cluster.ask(f"{at}/batches/{batch_id}"))["status"] != 404:
            if answer["body"].get("state") in ("accepted", "proving"):
                unpublished.append((queue, batch_id))
            else:
                answers.append(answer)
                digests.add((queue, answer["body"].get("key")))
            batch_id += 1
    answers += [cluster.ask(f"queues/{queue}/key?digest={digest}") for queue, digest in digests if digest]

    repeats = [("batch-1", "key-1"), ("batch-1", "key-2"), ("batch-1", '"key-2"'), ("batch-3", "key-1")]
    repeats += [("batch-3", "key-3"), ("batch-4", "key-4"), ("batch-4", "key-5")]
    answers += [cluster.ask("batches", "POST", file, key) for file, key in repeats]
    answers.append(cluster.ask("batches?rewind=true", "POST", "batch-4", "key-5"))
    answers += [cluster.ask("queues/inkwell/batches", "POST", "random", f"key-{n}") for n in range(1, 72)]
    answers += [cluster.ask(f"batches/{n}", "PUT", file) for n in (1, 3, 4) for file in ("batch-1", "batch-4")]
    answers += [cluster.ask(f"queues/inkwell/batches/{n}", "PUT", "random") for n in (1, 66, 70, 71)]
    return answers, unpublished


def pack(folder: Path, out: Path) -> None:
    """Leaves out the logs, the caches of keys, the file that reserves room, and etcd's own log, which the import does not read."""
    left_out = ("logs", "cluster.json", "data/worker-*", "data/*/store-*", "data/*/reserve", "data/*/etcd/member/wal")
    excluded = [f"--exclude=./{name}" for name in left_out]
    subprocess.run(["tar", "--sparse", "--sort=name", *excluded, "-cJf", out, "-C", folder, "."], check=True)


def make(program: Path, etcd: Path, name: str, kind: str, scratch: Path) -> None:
    coordinators, has_archive = KINDS[kind]
    cluster, stored = Cluster(program, etcd, scratch / "cluster"), scratch / "stored"
    cluster.folder.mkdir()
    try:
        write_history(cluster, coordinators, has_archive)
        if kind == "restored":
            lose_and_restore(cluster)
        answers, unpublished = ask_all(cluster)
        back_up(cluster)
        subprocess.run(["cp", "--archive", "--sparse=always", cluster.folder, stored], check=True)
        cluster.up(coordinators, has_archive or kind == "restored")
        later = [cluster.outcome(queue, batch_id) for queue, batch_id in unpublished]
    finally:
        cluster.kill()
    (stored / "answers.json").write_text(json.dumps(answers))
    (stored / "later.json").write_text(json.dumps(later))
    pack(stored, HERE / f"{name}-{kind}.tar.xz")


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    for wanted in sys.argv[4:] or KINDS:
        with tempfile.TemporaryDirectory() as temporary:
            make(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), sys.argv[3], wanted, Path(temporary))
