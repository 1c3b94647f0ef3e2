#!/usr/bin/env python3
"""Runs each command, and each daemon's start, with each of its file calls failing in turn.

The result must be the old state, the new state or an error. Exits 0 only if it is.
"""

import argparse
import os
import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

from failing_calls import Fault
from file_cases import CASES, SCENES
from file_folder import Folder, Wrong

ROOT = Path(__file__).resolve().parent.parent
# A fault of these may be taken for absence, so each also fails for good.
LOOKS = ("open", "stat", "readlink", "list", "read")
SHOWN_MAX = 8


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", default=["*"], metavar="PATTERN", help=f"of {', '.join(CASES)}")
    parser.add_argument(
        "--alike", type=int, default=3, help="how many calls of one kind on one file fail, besides the last"
    )
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="runs at once")
    parser.add_argument("--tutti", type=Path, default=ROOT / "target/release/tutti")
    options = parser.parse_args()
    names = [name for name in CASES if any(fnmatch(name, pattern) for pattern in options.cases)]
    if not names:
        parser.error("no case has such a name")
    failed = 0
    with tempfile.TemporaryDirectory() as top, ProcessPoolExecutor(options.jobs) as pool:
        place = (options.tutti.resolve(), Path(top))
        for made in [pool.submit(make_scene, *place, scene) for scene in {CASES[name].scene for name in names}]:
            made.result()
        calm = {name: pool.submit(run_calmly, *place, name) for name in names}
        runs = {}
        for name in names:
            expected, calls = calm[name].result()
            runs[name] = [pool.submit(run, *place, name, expected, it) for it in faults_of(calls, options.alike)]
        for name in names:
            results = [it.result() for it in runs[name]]
            met, wrong = sum(has_met for has_met, _ in results), [why for _, why in results if why]
            # A case whose faults are never met shows nothing.
            wrong += ["under half of the faults were met"] * (2 * met <= len(results))
            print(f"{'FAIL' if wrong else 'ok':4} {name}: {met} of {len(results)} faults were met", flush=True)
            for why in wrong[:SHOWN_MAX]:
                print(f"       {why}")
            failed += bool(wrong)
    print(f"{len(names) - failed} passed, {failed} failed")
    return int(failed > 0)


def faults_of(calls: Counter[tuple[str, str]], alike: int) -> list[Fault]:
    faults = []
    for (kind, name), count in sorted(calls.items()):
        faults += [Fault(kind, name, earlier) for earlier in sorted({*range(min(count, alike)), count - 1})]
        faults += [Fault(kind, name, 0, is_lasting=True)] * (kind in LOOKS)
    return faults


def make_scene(tutti: Path, top: Path, scene: str) -> None:
    (top / scene).mkdir()
    with Folder(tutti, top / scene) as folder:
        SCENES[scene](folder)


def copy_of(tutti: Path, top: Path, name: str) -> Folder:
    """Each process of the pool has one folder, and makes it afresh for each run."""
    path = top / f"run-{os.getpid()}"
    shutil.rmtree(path, ignore_errors=True)
    shutil.copytree(top / CASES[name].scene, path, symlinks=True)
    return Folder(tutti, path)


def run_calmly(tutti: Path, top: Path, name: str) -> tuple[object, Counter[tuple[str, str]]]:
    with copy_of(tutti, top, name) as folder:
        return CASES[name].run_calmly(folder), folder.traced[0].calls


def run(tutti: Path, top: Path, name: str, expected: object, fault: Fault) -> tuple[bool, str | None]:
    """Whether the fault was met, and what was wrong."""
    with copy_of(tutti, top, name) as folder:
        try:
            CASES[name].run(folder, fault, expected)
        except Wrong as wrong:
            return True, f"{fault}: {wrong}"
        return any(traced.has_failed for traced in folder.traced), None


if __name__ == "__main__":
    sys.exit(main())
