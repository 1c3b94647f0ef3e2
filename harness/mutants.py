#!/usr/bin/env python3
"""Shows that the harness can fail: runs it on a program that lacks one defence at a time.

`cargo xtask mutants` builds that program, and runs this. It passes only if each mutant is caught, or survives, as expected.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LEADERS = ["--faults", "leader-depose*", "--batches", "0", "0", "80"]
LIARS = ["--faults", "workers-all-stale", "--batches", "0", "0", "20"]
CALM = ["--faults", "none", "--trials=1"]
STREAMS = ["--streams", "--slices=4", "--faults", "open-*", "--batches", "20", "0", "0"]
DISKS = ["--faults", "ledger-outvote-old", "--batches", "0", "0", "0"]

# The mutations, which crates/xtask/src/mutants.rs defines; the faults; and the promises of which one must be seen
# broken. With None, another defence hides the loss, and every promise must hold.
MUTANTS = {
    "fencing": (["epoch-check", "revision-check", "beat-check"], LEADERS, {"P1", "P3", "fencing"}),
    "epoch-check-alone": (["epoch-check"], LEADERS, {"P1", "fencing", "stale"}),
    "verification": (["combiner-check", "receipt-check"], LIARS, {"P2"}),
    "combiner-check-alone": (["combiner-check"], LIARS, {"P2", "P8"}),
    "receipt-check-alone": (["receipt-check"], LIARS, None),
    "chain": (["chain"], CALM, {"chain"}),
    "cancel": (["cancel"], CALM, {"cancel"}),
    "stale-work": (["stale-work"], STREAMS, {"P2", "blame"}),
    "guard": (["guard"], DISKS, {"P1"}),
}
# These break a promise only if they lose a race, so one run may miss them. They run only if they are named.
RACES = {"fencing", "epoch-check-alone", "combiner-check-alone", "stale-work", "guard"}


def main():
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tutti", type=Path, required=True)
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 16))
    parser.add_argument("names", nargs="*", metavar="MUTANT", default=[it for it in MUTANTS if it not in RACES])
    options = parser.parse_args()
    if not set(options.names) <= MUTANTS.keys():
        parser.error(f"the mutants are {', '.join(MUTANTS)}")
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda name: ends_as_expected(name, options.tutti), options.names))
    return 0 if all(results) else 1


def ends_as_expected(name, tutti):
    mutations, faults, expected = MUTANTS[name]
    began, said = time.monotonic(), run_harness(tutti, mutations, faults)
    broken = set(re.findall(r"^VIOLATION of (\w+)", said, re.MULTILINE))
    has_verdict = re.search(r"^\d+ violations$", said, re.MULTILINE)
    is_expected = bool(has_verdict and (broken & expected if expected else not broken))
    verdict = f"breaks {', '.join(sorted(broken))}" if broken else "survives" if has_verdict else "got no verdict"
    result = "ok" if is_expected else f"FAILED\n{said}"
    print(f"test the mutant {name} {verdict} ({time.monotonic() - began:.0f} s) ... {result}")
    return is_expected


def run_harness(tutti, mutations, faults):
    # An archive fences too, and gives back what the guards lose, so it would hide those mutants.
    harness = [sys.executable, "-B", Path(__file__).with_name("run.py"), "--short", "--trials=0", "--no-archive"]
    env = os.environ | {"MUTATIONS": ",".join(mutations)}
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as out, tempfile.TemporaryFile("w+") as log:
        command = [*harness, f"--tutti={tutti}", f"--out={out}", *faults]
        subprocess.run(command, stdout=log, stderr=log, env=env, check=False)
        log.seek(0)
        return log.read()


if __name__ == "__main__":
    sys.exit(main())
