#!/usr/bin/env python3
"""Usage: make_beyond.py EARLIER_TUTTI OUT.tar.gz

Has an earlier program save two batches, and prove neither. The first names accounts beyond the keys' --accounts-max."""

import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from make import CERTIFICATE_DAYS, is_in_use, pack, wait_until

program, out = (Path(name).resolve() for name in sys.argv[1:3])
with tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch)

    def tutti(words: str) -> None:
        subprocess.run([program, *words.split()], cwd=folder, check=True)

    setup = "setup --insecure-test-keys --curve bn254 --rows-log2 14 --sizes 2 --payments 3"
    tutti(f"{setup} --accounts-max 32")
    for step in (f"begin --days {CERTIFICATE_DAYS}", "switch", "finish"):
        tutti(f"credentials rotate {step}")
    with tempfile.TemporaryDirectory() as roomy:
        tutti(f"{setup} --accounts-max 1000 --dir {roomy}")
        tutti(f"generate --dir {roomy} --seed 1 --accounts 1000 --out beyond")
    tutti("generate --seed 1 --accounts 32 --out within")
    tutti("up --dir . --detach --workers 1 --threads 1 --coordinator-flag=--workers-needed=0")
    described = json.loads((folder / "cluster.json").read_text())
    pids = {node["name"]: node["pid"] for node in described["processes"]}
    try:
        os.kill(pids["worker-0"], signal.SIGSTOP)
        tutti("submit beyond")
        tutti("submit within --rewind")
    finally:
        for pid in (*pids.values(), described["launcher_pid"]):
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_in_use(folder))
    pack(folder, out)
