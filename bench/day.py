#!/usr/bin/env python3
"""Plays a day's load on this machine, and is its autoscaler: bench/README.md.

Every worker joins by token. The script reads `tutti_workers_wanted` each second, and starts or stops workers to match.
Other flags go to `tutti up`. Choose --payments so that the scenario's workers are about what a full batch wants here.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import threading
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

SCENARIO = Path(__file__).parent / "scenarios/day.toml"
TURN_SECONDS = 0.01
SMALL_CIRCUIT = ["--curve=bn254", "--accounts-max=1024", "--rows-log2=14"]


class Fleet:
    """A cloud's group of machines: each new one takes time to boot, and has a new name and an empty disk."""

    def __init__(self, folder: Path, workers: list[dict[str, Any]], boot_seconds: float) -> None:
        self.folder, self.boot_seconds = folder, boot_seconds
        self.argv = [word for word in workers[0]["argv"] if not word.startswith(("--name=", "--data-dir="))]
        self.running = [worker["pid"] for worker in workers]
        self.booting_until: list[float] = []
        self.lock = threading.Lock()
        self.children: list[subprocess.Popen[bytes]] = []

    def resize(self, count: int) -> None:
        while len(self.running) > count:
            with self.lock:
                pid = self.running.pop()
            os.killpg(pid, signal.SIGCONT)
            os.kill(pid, signal.SIGTERM)
        missing = count - len(self.running)
        self.booting_until = (self.booting_until + [time.monotonic() + self.boot_seconds] * missing)[:missing]
        while self.booting_until and self.booting_until[0] <= time.monotonic():
            self.booting_until.pop(0)
            self.start_worker()

    def start_worker(self) -> None:
        name = f"spot-{len(self.children)}"
        with (self.folder / f"logs/{name}.log").open("w") as log:
            argv = [*self.argv, f"--name={name}", f"--data-dir={self.folder}/data/{name}"]
            self.children.append(subprocess.Popen(argv, stdout=log, stderr=log, process_group=0))
        self.running.append(self.children[-1].pid)

    def take_turns(self, turns: int) -> None:
        """Lets each worker run for one turn in so many, so that its speed does not depend on how many others there are."""
        for turn in itertools.cycle(range(turns)):
            with self.lock:
                for place, pid in enumerate(self.running):
                    os.killpg(pid, signal.SIGCONT if place % turns == turn else signal.SIGSTOP)
            time.sleep(TURN_SECONDS)

    def close(self) -> None:
        with self.lock:
            self.running.clear()
        for child in self.children:
            child.kill()
            child.wait()


def workers_wanted(urls: list[str]) -> int | None:
    """Only the leader has the gauge, so there is none during a change of leader."""
    for url in urls:
        with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/metrics", timeout=2) as answer:
            if found := re.search(rb"^tutti_workers_wanted (\d+)$", answer.read(), re.MULTILINE):
                return int(found[1])
    return None


def follow(fleet: Fleet, urls: list[str], workers_max: int, bench: subprocess.Popen[bytes]) -> list[int]:
    """Scales the fleet until the benchmark ends. Returns how many machines were paid for in each second."""
    start, paid_for, shown = time.monotonic(), [], None
    while bench.poll() is None:
        wanted = workers_wanted(urls)
        if wanted is not None:
            fleet.resize(min(wanted, workers_max))
        if shown != (wanted, len(fleet.running)):
            shown = (wanted, len(fleet.running))
            print(f"{time.monotonic() - start:4.0f} s: {wanted} wanted, {len(fleet.running)} running", flush=True)
        paid_for.append(len(fleet.running) + len(fleet.booting_until))
        time.sleep(1)
    return paid_for


def main() -> int:
    scenario = tomllib.loads(SCENARIO.read_text())
    rollup, workers = scenario["rollups"][0], scenario["workers"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder, for the cluster and the results")
    parser.add_argument("--tutti", default="tutti", help="the program")
    parser.add_argument("--payments", type=int, default=rollup["payments"], help="in a full batch")
    parser.add_argument("--boot-seconds", type=float, default=5 * rollup["cadence"], help="for a new machine")
    parser.add_argument("--workers-max", type=int, default=workers * 4 // 3)
    parser.add_argument("--workers-per-core", type=int, default=4, help="each gets this share of a core, and no more")
    options, flags = parser.parse_known_args()
    folder, tutti = options.folder.resolve(), options.tutti

    keys = [f"--payments={options.payments}", f"--sizes={rollup['sizes']}", *SMALL_CIRCUIT]
    nodes = [f"--workers={workers}", "--threads=1", "--worker-memory=300", "--spot-percent=100"]
    subprocess.run([tutti, "up", "--detach", f"--dir={folder}", *keys, *nodes, *flags], check=True)
    with contextlib.ExitStack() as stack:
        stack.callback(subprocess.run, [tutti, "down", f"--dir={folder}"], check=True)
        cluster = json.loads((folder / "cluster.json").read_text())
        fleet = Fleet(folder, [node for node in cluster["processes"] if node["role"] == "worker"], options.boot_seconds)
        stack.callback(fleet.close)
        threading.Thread(target=fleet.take_turns, args=[options.workers_per_core], daemon=True).start()
        api = [f"--url={','.join(cluster['urls'])}", f"--token-file={folder}/credentials/token"]
        play = [tutti, "bench", f"--scenario={SCENARIO}", *api, f"--keys={folder}/keys", f"--out={folder}/results"]
        bench = subprocess.Popen(play)
        stack.callback(bench.kill)
        paid_for = follow(fleet, cluster["urls"], options.workers_max, bench)
    print(
        f"The fleet had {min(paid_for)} to {max(paid_for)} workers, and {sum(paid_for) / len(paid_for):.1f} on average."
    )
    return bench.returncode


if __name__ == "__main__":
    raise SystemExit(main())
