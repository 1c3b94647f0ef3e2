#!/usr/bin/env python3
"""Times `tutti payments pack`, or `tutti rollup pack`, from pipe to pipe.

usage: packer.py FOLDER SECONDS TUTTI [FLAG...]

FOLDER is from `cargo run --release --example packer_input -- FOLDER`. Its payments come evenly over SECONDS, or at once for 0.
Give `--blobs`, or the keys with `--dir`. RAYON_NUM_THREADS sets the threads, and TUTTI_KERNELS the arithmetic.
"""

import hashlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

LINES_AT_ONCE = 16


def main(folder: str, seconds: str, tutti: str, *flags: str) -> None:
    lines = (Path(folder) / "payments.json").read_bytes().splitlines(keepends=True)
    with tempfile.TemporaryDirectory(dir=folder) as scratch, ThreadPoolExecutor() as threads:
        state = shutil.copy(Path(folder) / "first.state", scratch)
        with open(state, "rb") as copy:
            os.fsync(copy)
        command = [tutti, (Path(folder) / "circuit").read_text(), "pack", "--state", state, "-", "--out", "-", *flags]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as packer:
            assert packer.stdin and packer.stdout
            fed = threads.submit(feed, packer.stdin, lines, float(seconds))
            batch = packer.stdout.read()
            sealed = time.monotonic()
        if packer.returncode:
            sys.exit(packer.returncode)
        used = os.times()
        print(
            f"{len(lines)} payments: {used.children_user + used.children_system:.2f} s of CPU "
            f"({used.children_system:.2f} in the kernel), sealed {(sealed - fed.result()) * 1e3:.0f} ms "
            f"and ended {time.monotonic() - fed.result():.2f} s after the last, "
            f"batch {hashlib.sha256(batch).hexdigest()[:8]}, load {os.getloadavg()[0]:.0f}"
        )


def feed(pipe: IO[bytes], lines: list[bytes], seconds: float) -> float:
    """Returns when the last payment was written."""
    start = time.monotonic()
    with pipe:
        for first in range(0, len(lines), LINES_AT_ONCE):
            time.sleep(max(0, start + seconds * first / len(lines) - time.monotonic()))
            pipe.write(b"".join(lines[first : first + LINES_AT_ONCE]))
            pipe.flush()
        pipe.write(b'"end"\n')
    return time.monotonic()


if __name__ == "__main__":
    main(*sys.argv[1:])
