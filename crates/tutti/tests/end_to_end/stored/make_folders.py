#!/usr/bin/env python3
"""Has a `tutti` that kept each object in a file of its own write a fixture.   usage: make_folders.py EARLIER_TUTTI NAME

The fixture is the folder of a `tutti up` that was killed, with three mirrors and an archive. Batch 1 is proven, and batch 2
waits. Its keys are insecure test keys, and its credentials guard nothing."""

import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from make import CERTIFICATE_DAYS, HERE, is_in_use, pack, wait_until


def write_cluster(program: Path, folder: Path) -> None:
    def tutti(words: str) -> str:
        return subprocess.run([program, *words.split()], cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    tutti("setup --insecure-test-keys --curve bn254 --circuit random --slices 1 --rows-log2 4")
    for step in (f"begin --days {CERTIFICATE_DAYS}", "switch", "finish"):
        tutti(f"credentials rotate {step}")
    tutti("up --dir . --detach --coordinators 3 --workers 1 --threads 1 --coordinator-flag=--workers-needed=0")
    described = json.loads((folder / "cluster.json").read_text())
    try:
        for n in (1, 2):
            tutti(f"generate --seed {n} --out batch-{n}")
        (folder / "receipt-1").write_text(tutti("submit batch-1 --idempotency-key key-1 --wait"))
        os.kill(next(node["pid"] for node in described["processes"] if node["role"] == "worker"), signal.SIGSTOP)
        wait_until(lambda: not list(folder.rglob("seal-*")))
        tutti("submit batch-2 --idempotency-key key-2")
        wait_until(lambda: len(list(folder.rglob("seal-*"))) == 4)
    finally:
        for pid in (*(node["pid"] for node in described["processes"]), described["launcher_pid"]):
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_in_use(folder))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        write_cluster(Path(sys.argv[1]).resolve(), Path(scratch))
        pack(Path(scratch), HERE / f"{sys.argv[2]}-folders.tar.gz")
