#!/usr/bin/env python3
"""Usage: make_before_queues.py EARLIER_TUTTI NAME

Has a program from before there were queues write a ledger and two backups. Batches 1 and 3 are proven, and 2 has failed.
`waiting-backup` was taken later, while batch 4 waited. Batch N has the idempotency key `key-N`, in quotes for batch 3."""

import json
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from make import HERE, wait_until
from make_ledgers import Cluster


def main(program: Path, name: str, folder: Path) -> None:
    cluster = Cluster(program, Path(), folder)

    def up() -> None:
        described = folder / "cluster.json"
        described.unlink(missing_ok=True)
        flags = ["--dir=.", "--slices=1", "--rows-log2=15", "--workers=1", "--threads=2"]
        launcher = subprocess.Popen([program, "up", *flags], cwd=folder)
        cluster.described = {"launcher_pid": launcher.pid}
        wait_until(lambda: described.exists() or launcher.poll() is not None)
        cluster.described |= json.loads(described.read_text())

    def submit(file: str, key: str) -> int:
        return int(cluster.ask("batches", "POST", file, key)["body"]["batch_id"])

    def back_up(out: str) -> None:
        cluster.kill()
        cluster.tutti(f"ledger backup --out {out} --data-dir data/coordinator-0")

    try:
        up()
        for n in (1, 3, 4):
            cluster.tutti(f"generate --dir . --seed {n} --out batch-{n}")
        invalid = bytearray((folder / "batch-3").read_bytes())
        invalid[-40] ^= 1
        (folder / "invalid").write_bytes(invalid)
        for file, key in (("batch-1", "key-1"), ("invalid", "key-2"), ("batch-3", '"key-3"')):
            cluster.ask(f"batches/{submit(file, key)}?wait=60")
        (folder / "outcomes").write_text(json.dumps(cluster.ask("outcomes?after=0")["body"]))
        back_up("backup")
        up()
        cluster.signal_worker(signal.SIGSTOP)
        submit("batch-4", "key-4")
        back_up("waiting-backup")
    finally:
        cluster.kill()
    kept = ["backup", "waiting-backup", "outcomes", "batch-1", "batch-3", "data/coordinator-0/ledger.redb"]
    subprocess.run(["tar", "--sparse", "-cJf", HERE / f"{name}-backup.tar.xz", "-C", folder, *kept], check=True)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(sys.argv[1]).resolve(), sys.argv[2], Path(scratch))
