#!/usr/bin/env python3
"""Times whole jobs through `tutti bench` on one machine of 32 cores, with one line for each job.

    bench/one_machine.py target/release/tutti rollup-3000 random

Run it with two builds in turns to compare them. Every batch is new, and `tutti bench` verifies every proof.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

FLEET = "--workers 4 --threads 8 --worker-memory 20000"
# The baseline needs a worker for each slice, and cannot prove a batch while it fills.
BASELINE_FLEET = "--curve bn254 --workers 32 --threads 1 --worker-memory 3000"


def filling(circuit: str, payments: int, sizes: int, fill_time_s: int) -> str:
    """A whole upload, and then a batch that fills. The time should be enough for the work before the seal."""
    shape = f"--circuit {circuit} --curve bls12-381 --payments {payments} --sizes {sizes} --blobs"
    return f"{shape} {FLEET} --fill-time {fill_time_s} --fill whole,100 --batches 2"


JOBS = {
    "payments-1024": filling("payments", 1024, 4, 12),
    "rollup-1024": filling("rollup", 1024, 4, 12),
    "payments-3000": filling("payments", 3000, 6, 24),
    "rollup-3000": filling("rollup", 3000, 6, 24),
    "random": f"--circuit random --curve bn254 --slices 32 --rows-log2 17 {FLEET} --batches 3",
    "payments-64": f"--circuit payments --payments 64 {BASELINE_FLEET} --batches 3",
    "random-small": f"--circuit random --slices 32 --rows-log2 16 {BASELINE_FLEET} --batches 3",
}


def processor() -> str:
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    facts = {key.strip(): value.strip() for key, _, value in (line.partition(":") for line in lines)}
    ifma = "with" if "avx512ifma" in facts["flags"].split() else "without"
    return f"{facts['model name']} (family {facts['cpu family']}, model {facts['model']}), {ifma} IFMA"


def run(program: str, flags: str) -> str:
    """Returns the shape, and each batch's wait and workers' CPU time. The warm-up is left out."""
    with tempfile.TemporaryDirectory(prefix="bench-out-") as out:
        start = time.monotonic()
        command = [program, "bench", *flags.split(), "--out", out]
        subprocess.run(command, check=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        shape = json.loads(Path(out, "summary.json").read_text())["shape"]
        figures = [f"{shape['active']} of 2^{shape['rows_log2']}"]
        for line in Path(out, "batches.jsonl").read_text().splitlines():
            batch = json.loads(line)
            kind = "whole" if batch.get("upload", "whole") == "whole" else "seal"
            figures.append(f"{kind} {batch['wait_ms'] / 1e3:.2f} s, CPU {batch['stats']['cpu_ms'] / 1e3:.1f}")
        return "; ".join(figures) + f" ({time.monotonic() - start:.0f} s in all)"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("jobs", nargs="+", choices=JOBS)
    arguments = parser.parse_args()
    print(processor(), flush=True)
    failures = 0
    for job in arguments.jobs:
        try:
            print(f"{job}: {run(arguments.program, JOBS[job])}", flush=True)
        except subprocess.CalledProcessError as error:
            failures += 1
            print(f"{job} failed: {error.output[-300:]}", flush=True)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
