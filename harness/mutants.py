#!/usr/bin/env python3
"""Shows that the harness can fail: runs it on a program that lacks one defence at a time.

`cargo xtask mutants` builds that program, and runs this. It passes only if each mutant is caught, or survives, as expected.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import disks
import promises
import record
from history import History

LOOK_PERIOD_S = 3
LEADERS = ["--faults", "leader-depose*", "--batches", "0", "0", "80"]
DEPOSED_ONCE = ["--faults", "leader-depose*", "--batches", "0", "0", "0"]
CUTS = ["--members=0", "--faults", "cut-leader-from-standbys", "--batches", "0", "0", "20"]
LIARS = ["--faults", "workers-all-stale", "--batches", "0", "0", "20"]
CALM = ["--faults", "none", "--trials=1"]
# Only some streams are sent again with another body, so there are many. The run ends at the first that shows the mutant.
STREAMS = ["--streams", "--slices=4", "--faults", "open-*", "--batches", "200", "0", "0"]
DISKS = ["--faults", "ledger-outvote-old", "--batches", "0", "0", "0"]
POWER_CUT = ["--faults=power-cut", "--shapes=lone", "--patience=20"]

# The mutations, which crates/xtask/src/mutants.rs defines; the faults; and the promises of which one must be seen
# broken. With None, another defence hides the loss, and every promise must hold.
MUTANTS = {
    "fencing": (["slot-check", "mirror-check"], LEADERS, {"P1", "P3", "fencing"}),
    "slot-check-alone": (["slot-check"], DEPOSED_ONCE, None),
    "freshness": (["fresh-check"], CUTS, {"stale"}),
    "verification": (["combiner-check", "receipt-check"], LIARS, {"P2"}),
    "combiner-check-alone": (["combiner-check"], LIARS, {"P2", "P8"}),
    "receipt-check-alone": (["receipt-check"], LIARS, None),
    "chain": (["chain"], CALM, {"chain"}),
    "cancel": (["cancel"], CALM, {"cancel"}),
    "stale-work": (["stale-work"], STREAMS, {"P2", "blame"}),
    "start-check": (["start-check"], DISKS, {"P1", "P8"}),
    "sync": (["sync"], POWER_CUT, {"P1", "P8"}),
}
# These break a promise only if they lose a race, so one run may miss them. They run only if they are named.
RACES = {"fencing", "combiner-check-alone", "start-check"}


def main():
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tutti", type=Path, required=True)
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 16))
    parser.add_argument("names", nargs="*", metavar="MUTANT", default=[it for it in MUTANTS if it not in RACES])
    options = parser.parse_args()
    if not set(options.names) <= MUTANTS.keys():
        parser.error(f"the mutants are {', '.join(MUTANTS)}")
    if "sync" in options.names and "power-cut" in disks.beyond_this_user():
        print("SKIPPING the mutant sync: a power cut needs root and loop devices")
        options.names.remove("sync")
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda name: ends_as_expected(name, options.tutti), options.names))
    return 0 if all(results) else 1


def ends_as_expected(name, tutti):
    began, expected = time.monotonic(), MUTANTS[name][2]
    said = run_harness(tutti, *MUTANTS[name])
    violations = re.findall(r"^ *VIOLATION of (\w+)(.*)", said, re.MULTILINE)
    caught = [promise + text for promise, text in violations if not expected or promise in expected]
    is_expected = bool(caught if expected else re.search(r"^0 violations$", said, re.MULTILINE))
    result = "ok" if is_expected else f"FAILED\n{said}"
    verdict = f"test the mutant {name} {'is caught' if caught else 'survives'} ({time.monotonic() - began:.0f} s)"
    print("\n  ".join([f"{verdict} ... {result}", *caught[:1]]))
    return is_expected


def run_harness(tutti, mutations, faults, expected):
    """Ends at the first expected violation, since the harness would then wait minutes for a broken cluster."""
    script, *flags = ["disks.py"] if faults is POWER_CUT else ["run.py", "--short", "--trials=0"]
    harness = [sys.executable, "-B", Path(__file__).with_name(script), *flags]
    env = os.environ | {"MUTATIONS": ",".join(mutations)}
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as out, open(Path(out, "log"), "w") as log:
        command = [*harness, f"--tutti={tutti}", f"--out={out}", *faults]
        with subprocess.Popen(command, stdout=log, stderr=log, env=env, process_group=0) as run:
            seen = ""
            while not seen and run.poll() is None:
                time.sleep(LOOK_PERIOD_S)
                if expected and (seen := violations_so_far(Path(out, "record.jsonl"), expected)):
                    os.killpg(run.pid, signal.SIGTERM)
        return f"{Path(log.name).read_text()}\n{seen}"


def violations_so_far(path, expected):
    """The frozen verifier is slow, so it sees the proofs only at the end of the run."""
    events = record.read(path) if path.exists() else []
    if not any(event["event"] == "outcome" for event in events):
        return ""
    history = History(events)
    found = (violation for check in promises.CHECKS for violation in check(history))
    return "".join(f"VIOLATION of {promise}: {text}\n" for promise, _, text in found if promise in expected)


if __name__ == "__main__":
    sys.exit(main())
