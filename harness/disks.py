#!/usr/bin/env python3
"""Makes all mirrors or the whole archive forget, or both, or cuts the power, under load: on many small clusters.

Each cluster's clients are recorded, and the record is judged. Exits 0 only if every trial passes.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from fnmatch import fnmatch
from pathlib import Path
from random import Random
from typing import Any

import batches
import check
import copies
import disk_clients
import disk_promises
import network
import record
from api import Api
from clients import RECOVERY_S_MAX
from cluster import Cluster
from disk_faults import CIRCUIT, FAULTS, FOLDER_FAULTS, Stuck, Trial
from history import History

ROOT = Path(__file__).resolve().parent.parent
SHOWN_MAX = 3
SHAPES = {"lone": ["--coordinators=1"], "folder": ["--coordinators=3"], "members": ["--coordinators=3", "--members=3"]}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, help="[default: one for each fault and shape]")
    parser.add_argument("--first", type=int, default=0, help="the first trial's number, which is its seed")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3), help="trials at once")
    parser.add_argument("--faults", nargs="+", default=["*"], metavar="PATTERN", help=f"of {', '.join(FAULTS)}")
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--clients", nargs="+", choices=disk_clients.KINDS, default=disk_clients.KINDS)
    parser.add_argument("--patience", type=float, default=RECOVERY_S_MAX, metavar="SECONDS", help="for each recovery")
    parser.add_argument("--tutti", type=Path, default=ROOT / "target/release/tutti")
    parser.add_argument("--out", type=Path, help="for trials.tsv, and the records and logs of trials that fail")
    parser.add_argument("--one", nargs=4, metavar=("NUMBER", "FAULT", "SHAPE", "FOLDER"), help=argparse.SUPPRESS)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    if options.one:
        return run_one(options, int(options.one[0]), *options.one[1:3], Path(options.one[3]))
    if skipped := beyond_this_user():
        print(f"SKIPPING {', '.join(skipped)}: that needs root, unshare, ip, nft and, to cut the power, loop devices")
    if not cases(options):
        parser.error("no fault has such a name")
    return run_all(options)


def beyond_this_user() -> list[str]:
    if not network.can_isolate():
        return ["archive-full", "power-cut"]
    return [] if copies.can_cut_power() else ["power-cut"]


def cases(options: argparse.Namespace) -> list[tuple[str, str]]:
    """Each fault with each shape of cluster that can have it. The trials take these in turn."""
    faults = [name for name in FAULTS if any(fnmatch(name, pattern) for pattern in options.faults)]
    faults = [name for name in faults if name not in beyond_this_user()]
    fits = lambda fault, shape: shape != "members" or fault not in FOLDER_FAULTS
    return [(fault, shape) for fault in faults for shape in options.shapes if fits(fault, shape)]


def run_all(options: argparse.Namespace) -> int:
    out = (options.out or Path(tempfile.mkdtemp(prefix="tutti-disks-"))).resolve()
    turns = cases(options)

    def run(number: int) -> dict[str, Any]:
        folder, (fault, shape) = out / str(number), turns[number % len(turns)]
        folder.mkdir(parents=True)
        with open(folder / "output", "w") as output:
            command = [sys.executable, *sys.argv, "--one", str(number), fault, shape, str(folder)]
            has_passed = subprocess.run(command, stdout=output, stderr=output, check=False).returncode == 0
        events = record.read(folder / "record.jsonl")
        verdict = "passed" if has_passed else f"FAILED; see {folder}\n{last_words(folder / 'output', events)}"
        print(f"Trial {number}, {fault}, {shape}: {verdict}\n", end="", flush=True)
        if has_passed:
            shutil.rmtree(folder)
        return {"trial": number, "fault": fault, "shape": shape, **totals(events), "passed": has_passed}

    with ThreadPoolExecutor(options.jobs) as pool:
        trials = list(pool.map(run, range(options.first, options.first + (options.trials or len(turns)))))
    lines = [list(trials[0]), *(list(trial.values()) for trial in trials)]
    (out / "trials.tsv").write_text("".join("\t".join(map(str, line)) + "\n" for line in lines))
    print(", ".join(f"{sum(trial[column] for trial in trials)} {column}" for column in totals([])))
    passed = sum(trial["passed"] for trial in trials)
    print(f"{passed} of {len(trials)} trials passed")
    if passed == len(trials) and not options.out:
        shutil.rmtree(out)
    return 0 if passed == len(trials) else 1


def last_words(output: Path, events: list[dict[str, Any]]) -> str:
    """Why a trial failed, and what the cluster said by then. CI keeps nothing else of a trial."""
    lines = output.read_text().splitlines()
    words = [line for line in lines if "VIOLATION" in line][:SHOWN_MAX] or lines[-SHOWN_MAX:]
    stuck = next((event["line"] for event in events if event["event"] == "demand" and not event["met"]), None)
    last = lambda is_wanted: [event for event in events[:stuck] if is_wanted(event)][-1:]
    for event in last(lambda event: event["event"] == "fault"):
        words.append(f"last step, at {event['at']:.0f} s: {event['fault']} {event.get('said', '')!r}")
    for event in last(lambda event: event.get("path") == "/v1/status" and event["status"] == 200):
        shown = {name: event["body"].get(name) for name in ("last_accepted", "last_published", "problems")}
        words.append(f"last status, at {event['at']:.0f} s: {shown}")
    for event in last(lambda event: event.get("status") in (429, 503)):
        words.append(f"last refusal, at {event['at']:.0f} s: {event['body']}")
    return "\n".join(f"    {line[:400]}" for line in words)


def totals(events: list[dict[str, Any]]) -> dict[str, int]:
    calls = [event for event in events if event["event"] == "http"]
    ids = lambda method: {call["body"]["batch_id"] for call in calls if (call["method"], call["status"]) == (method, 202)}
    return {
        "seconds": round(max((event["at"] for event in events), default=0)),
        "losses": sum(event.get("fault") == "every node dies" for event in events),
        "requests": len(calls),
        "posted": len(ids("POST")),
        "named": len(ids("PUT")),
        "cancelled": len({call["path"] for call in calls if call["path"].endswith("/cancel") and call["status"] == 200}),
        "revoked": sum(event["event"] == "revoked" for event in events),
        "proofs": sum(event["event"] == "outcome" and event["outcome"]["state"] == "published" for event in events),
    }


def run_one(options: argparse.Namespace, number: int, fault: str, shape: str, folder: Path) -> int:
    network.isolate()  # Where that is allowed, no other cluster can take a port while its node restarts.
    notes = record.Record(folder / "record.jsonl")
    # Batches are saved while the workers are frozen, so that some wait when the disks go.
    flags = [*CIRCUIT, *SHAPES[shape], "--coordinator-flag=--workers-needed=0"]
    cluster = Cluster(options.tutti.resolve(), folder / "cluster", flags, notes, isolated=False)
    try:
        cluster.adopt()
        exercise(cluster, fault, number, options)
        for node in cluster.nodes:
            node.note_exit()
    finally:
        cluster.stop()
        shutil.rmtree(cluster.folder / "data", ignore_errors=True)
    history = History(disk_promises.without_what_was_given_up(record.read(folder / "record.jsonl")))
    violations = [violation for promise in disk_promises.CHECKS for violation in promise(history)]
    violations += rejected_receipts(history, cluster)
    shown: Counter[str] = Counter()
    for promise, event, text in violations:
        shown[promise] += 1
        if shown[promise] <= SHOWN_MAX:
            print(f"VIOLATION of {promise}, line {event['line']}, at {event['at']:.1f} s: {text}")
    print(f"{len(violations)} violations")
    return 1 if violations else 0


def exercise(cluster: Cluster, fault: str, seed: int, options: argparse.Namespace) -> None:
    notes, keys = cluster.record, cluster.folder / "keys"
    notes.write("run", seed=seed, fault=fault, key=(keys / "verifying-key.hex").read_text().strip(), local=True)
    bodies = batches.generated(cluster.tutti, cluster.folder, keys, seed + 1)
    load = disk_clients.Load(Api(cluster.urls, cluster.token, notes), bodies, notes, seed, options.clients)
    trial = Trial(cluster, load, Random(seed), options.patience)
    load.start()
    with suppress(Stuck):
        trial.settle("at the start")
        notes.enter(fault)
        FAULTS[fault](trial)
        notes.enter("healed")
        trial.settle(f"after {fault}")
    load.stop()
    if not notes.stuck:
        load.audit(options.patience)


def rejected_receipts(history: History, cluster: Cluster) -> list[disk_promises.Violation]:
    """`tutti verify` gets every receipt. The frozen verifier takes seconds, so it gets the first after the last fault."""
    events = [event for event in history.events["outcome"] if event["outcome"]["state"] == "published"]
    command = [cluster.tutti, "verify", f"--key={cluster.folder}/keys/verifying-key.hex", "/dev/stdin"]
    struck = max((fault["at"] for fault in history.events["fault"]), default=0)
    first_after = next((event["line"] for event in events if event["at"] > struck), None)
    violations = []
    for event in events:
        done = subprocess.run(command, input=json.dumps(event["outcome"]), capture_output=True, text=True, check=False)
        why = f"{done.returncode}, {done.stderr}" if done.returncode else None
        if event["line"] == first_after:
            why = why or check.rejection(history.run["key"], event["outcome"])
        if why:
            violations.append(("P2", event, f"the proof of id {event['outcome']['batch_id']} is rejected: {why}"))
    return violations


if __name__ == "__main__":
    sys.exit(main())
