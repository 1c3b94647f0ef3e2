#!/usr/bin/env python3
"""Runs cases/ on the real programs. Passes only if every open bug shows, and no fixed one does.

Each case runs in a process of its own, and as root in namespaces of its own.
"""

import argparse
import importlib
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rig

HOLDS, SHOWS = 0, 3  # How a case's process ends. Python's own 1 means that the case could not be set up.
SECONDS_MAX = 900
SLOWEST = "an_open_upload_gets_no_sound_worker_called_hung"  # It takes as long as all the others, so it begins first.
# The data lies in memory, so that a neighbour's busy disk is no second fault. The shell stays, to reap orphans.
PREPARE = 'ip link set lo up && mount -t tmpfs none /dev/shm && TMPDIR=/dev/shm "$0" "$@"; exit $?'
ALONE = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", PREPARE]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tutti", type=Path, default=rig.ROOT / "target/release/tutti")
    parser.add_argument("--jobs", type=int, default=8, help="how many cases run at once; they mostly wait")
    parser.add_argument("--control", action="store_true", help="leave each trigger out: every case must then hold")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    parser.add_argument("words", nargs="*", default=[""], help="run only the cases whose names have one of these")
    return parser.parse_args()


def ends_as_expected(name, options, wrapper):
    began = time.monotonic()
    command = [*wrapper, sys.executable, "-B", __file__, f"--tutti={options.tutti}", f"--inside={name}"]
    command += ["--control"] * options.control
    try:
        done = subprocess.run(command, input="", capture_output=True, text=True, timeout=SECONDS_MAX, check=False)
        code, said = done.returncode, (done.stdout + done.stderr).strip()
    except subprocess.TimeoutExpired:
        code, said = None, f"no end in {SECONDS_MAX} s"
    verdict = {HOLDS: "holds", SHOWS: "shows its bug"}.get(code, "could not be set up")
    is_expected = code == (HOLDS if options.control or name in rig.FIXED else SHOWS)
    result = f"test {name} {verdict} ({time.monotonic() - began:.0f} s) ... {'ok' if is_expected else 'FAILED'}"
    *details, reason = said.splitlines() or [""]
    # CI's summary repeats the indented lines, so the reason goes first. One write keeps the cases' lines apart.
    print("\n".join([result, f"  {reason}", *details, ""]), end="")
    return is_expected


def main():
    sys.stdout.reconfigure(line_buffering=True)
    options = parse_options()
    for file in sorted(Path(__file__).parent.glob("cases/*.py")):
        importlib.import_module(f"cases.{file.stem}")
    if options.inside:
        with rig.scratch(options.tutti):
            holds, seen = rig.CASES[options.inside](options.control)
        print(" ".join(seen.split())[:600])
        return HOLDS if holds else SHOWS

    names = [name for name in rig.CASES if any(word in name for word in options.words)]
    names.sort(key=lambda name: name != SLOWEST)
    if not names:
        return "no case has such a name"
    can_isolate = os.geteuid() == 0 and subprocess.run([*ALONE, "true"], check=False).returncode == 0
    if not can_isolate and (left_out := rig.NEED_ROOT.intersection(names)):
        print("SKIPPING what needs root and namespaces:", *sorted(left_out))
        names = [name for name in names if name not in left_out]
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda name: ends_as_expected(name, options, ALONE * can_isolate), names))
    print(f"{sum(results)} of {len(results)} cases ended as expected")
    return 0 if all(results) else "If a bug is fixed, mark its case `@fixed`, and delete its known issue."


if __name__ == "__main__":
    sys.exit(main())
