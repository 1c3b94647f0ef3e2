#!/usr/bin/env python3
"""Has an earlier `tutti` write the fixtures in this folder.   usage: make.py OLD_TUTTI ETCD_3_4 NAME

Each fixture is the folder of a `tutti up` that was killed, and mod.rs says what it holds. Its keys are insecure test keys,
and its credentials were made for it alone: they guard nothing. Never make a fixture again with a later program. Add one.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

HERE = Path(__file__).resolve().parent
PAYMENTS = HERE.parents[3] / "payments/tests/fixtures/bn254"
CERTIFICATE_DAYS = 36500
# etcd's members keep their addresses on disk. These are below the ports that `tutti up` draws, so no other test has them.
REPLICATED_PORTS = [list(range(first, first + 5)) for first in (9310, 9320, 9330)]


def main(program: str, etcd: str, name: str) -> None:
    for kind, coordinators in (("embedded", 1), ("replicated", 3)):
        with tempfile.TemporaryDirectory() as scratch:
            folder = Path(scratch)
            write_cluster(Path(program).resolve(), Path(etcd).resolve(), coordinators, folder)
            pack(folder, HERE / f"{name}-{kind}.tar.gz")


def write_cluster(program: Path, etcd: Path, coordinators: int, folder: Path) -> None:
    def tutti(words: str) -> str:
        return subprocess.run([program, *words.split()], cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    tutti("setup --insecure-test-keys --curve bn254 --slices 1 --rows-log2 15")
    tutti("setup --insecure-test-keys --curve bls12-381 --circuit random --slices 2 --rows-log2 4 --keys keys/inkwell")
    for step in (f"begin --days {CERTIFICATE_DAYS}", "switch", "finish"):
        tutti(f"credentials rotate {step}")
    (folder / "reader-token").write_text(tutti("credentials add-token reader --role read").strip())
    for n, payment in enumerate(json.loads((PAYMENTS / "payments.json").read_text())):
        (folder / f"payment-{n}.json").write_text(json.dumps([payment]))

    if coordinators > 1:
        launch = {"circuit": {"blobs": False}, "ledger_made": False, "ports": REPLICATED_PORTS}
        (folder / "launch.json").write_text(json.dumps(launch))
    nodes = f"--coordinators {coordinators} --workers 1 --threads 1 --etcd {etcd}"
    tutti(f"up --dir . --detach {nodes} --coordinator-flag=--workers-needed=0")
    described = json.loads((folder / "cluster.json").read_text())
    try:
        tutti("queue add inkwell --keep-outcomes 2")
        for n in range(1, 6):
            tutti(f"generate --queue inkwell --seed {n} --out inkwell-{n}")
            tutti(f"submit --queue inkwell inkwell-{n} --idempotency-key key-{n} --wait")
        wait_until(lambda: json.loads(tutti("status --queue inkwell --json"))["last_pruned"] == 3)
        (folder / "inkwell-outcomes").write_text(tutti("outcomes --queue inkwell --after 3"))

        tutti(f"payments pack --state state --genesis {PAYMENTS}/accounts.json payment-0.json --out batch-1")
        tutti("submit batch-1 --idempotency-key key-1 --wait")
        tutti("submit batch-1 --idempotency-key key-2")
        wait_until(lambda: len(tutti("outcomes").splitlines()) == 2)
        (folder / "outcomes").write_text(tutti("outcomes"))
        tutti("revoke stolen")

        os.kill(next(node["pid"] for node in described["processes"] if node["role"] == "worker"), signal.SIGSTOP)
        tutti("payments pack --state state payment-1.json --out batch-3")
        tutti("submit batch-3 --idempotency-key key-3")
        tutti("submit batch-3 --idempotency-key key-4 --rewind")
        tutti("cancel 4")
        for member in [node for node in described["processes"] if node["role"] == "ledger"][:1]:
            members = next(flag for flag in member["argv"] if flag.startswith("--members="))
            tutti(f"ledger backup --out backup {members} --credentials credentials")
    finally:
        for pid in (*(node["pid"] for node in described["processes"]), described["launcher_pid"]):
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_in_use(folder))
    if coordinators == 1:  # From a copy, since opening the ledger would tidy what the kill has left.
        shutil.copytree(folder / "data/coordinator-0", folder / "copy")
        tutti("ledger backup --out backup --data-dir copy")
        shutil.rmtree(folder / "copy")


def is_in_use(folder: Path) -> bool:
    """Whether a node, or its etcd, has yet to end."""
    return subprocess.run(["pgrep", "-f", str(folder)], check=False, stdout=subprocess.DEVNULL).returncode == 0


def wait_until(condition: Callable[[], bool]) -> None:
    while not condition():
        time.sleep(0.2)


def pack(folder: Path, out: Path) -> None:
    """Leaves out the worker's cache of keys, which is large, and the logs."""
    for log in folder.glob("data/*/etcd/member/wal/*"):  # etcd fills each with zeros to 64 MB.
        subprocess.run(["fallocate", "--dig-holes", log], check=True)
    excluded = [f"--exclude=./{name}" for name in ("logs", "cluster.json", "data/worker-0/keys-*")]
    subprocess.run(["tar", "--sparse", "--sort=name", *excluded, "-czf", out, "-C", folder, "."], check=True)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
