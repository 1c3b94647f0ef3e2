#!/usr/bin/env python3
"""Times the ledger through the HTTP API, with every node on this machine: journal/one-log/cost.md.

`saves` times saves and reads, with one coordinator and with three, on a folder and on a slow bucket.
`age` writes a ledger of many batches, and times a first start on it. `restart` then times a start with that disk.
"""

import argparse
import concurrent.futures
import contextlib
import http.client
import importlib
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

LARGE = "--insecure-test-keys --curve bn254 --circuit payments --payments 49152 --rows-log2 18"
NO_WORKERS = "--workers-needed 0"
BUCKET_DELAY_S = 0.03
SMALL_BATCHES, LARGE_BATCHES = 15, 4
# Time for all that has been sent to reach every copy.
SETTLING_S = 0.8
POLL_S = 0.02

Times = defaultdict[str, list[float]]


class Bench:
    """Runs a checkout's program with that checkout's test rig, which knows the program's flags."""

    def __init__(self, checkout: Path) -> None:
        sys.path.insert(0, str(checkout / "tests/known_issues"))
        self.rig, self.buckets = importlib.import_module("rig"), importlib.import_module("bucket")
        self.programs = checkout / "target/release"
        self.has_etcd = (checkout / "crates/guard").exists()
        self.large_body = b""

    @contextlib.contextmanager
    def cluster(self, setup: str, coordinators: int, place: str) -> Iterator[Any]:
        no_earlier_release = [None] if self.has_etcd else []
        with self.rig.scratch(self.programs / "tutti", *no_earlier_release):
            bucket = self.buckets.Bucket() if place == "bucket" else None
            if bucket:
                bucket.fault = lambda _verb, _key: time.sleep(BUCKET_DELAY_S)
            members = coordinators if self.has_etcd and coordinators > 1 else 0
            yield self.rig.Cluster(setup, coordinators, members, bucket)
        if bucket:
            bucket.shutdown()

    def time_small(self, cluster: Any, times: Times) -> None:
        """One worker proves each batch. The first warms up. The pauses are random, so saves meet the leader's other writes."""
        cluster.start()
        leader, pauses = leader_of(cluster), random.Random(0)
        bodies = [cluster.generate() for _ in range(1 + SMALL_BATCHES)]
        cluster.prove(bodies[0])
        for body in bodies[1:]:
            time.sleep(pauses.uniform(0, 0.4))
            batch_id, began, sealed = upload(cluster, leader, "/v1/batches", body, 0)
            times["small"].append(time.monotonic() - sealed)
            outcome = cluster.call("GET", f"/v1/batches/{batch_id}?wait=10", k=leader).body
            times["wait"].append(time.monotonic() - began)
            self.rig.need(outcome.get("state") == "published", f"a batch is not proven: {outcome}")
            for name, read_id, code in ("read", batch_id, 200), ("fresh", batch_id + 1, 404):
                with timed(times[name]):
                    answer = cluster.call("GET", f"/v1/batches/{read_id}", k=leader)
                self.rig.need(answer.code == code, f"a read of {read_id} got {answer}")
        if len(cluster.apis) > 1:
            with timed(times["frozen"]):
                save_past_frozen(cluster, leader, bodies[0])

    def time_large(self, cluster: Any, times: Times) -> None:
        """No worker runs. `whole` is timed from the first byte, since buffers hide when the last one arrives."""
        self.large_body = self.large_body or cluster.generate()
        cluster.start(NO_WORKERS, workers=0)
        leader, path = leader_of(cluster), "/v1/batches?rewind=true"
        upload(cluster, leader, path, self.large_body, 0)
        for _ in range(LARGE_BATCHES):
            *_, sealed = upload(cluster, leader, path, self.large_body, SETTLING_S)
            times["streamed"].append(time.monotonic() - sealed)
            time.sleep(SETTLING_S / 2)
            with timed(times["whole"]):
                upload(cluster, leader, path, self.large_body, 0)

    def saves(self, places: list[str]) -> None:
        for place in places:
            for coordinators in 1, 3:
                times: Times = defaultdict(list)
                for setup, measure in (self.rig.TINY, self.time_small), (LARGE, self.time_large):
                    with self.cluster(setup, coordinators, place) as cluster:
                        measure(cluster, times)
                figures = (f"{name} {1e3 * statistics.median(s):.1f}/{1e3 * max(s):.1f}" for name, s in times.items())
                print(f"{place}, {coordinators}:", *figures, flush=True)
        print(f"Each figure is median/worst, in ms. A large body has {len(self.large_body):,} bytes.")

    def age(self, folder: Path, batches: int, outcome_bytes: int) -> None:
        """The ledger in `folder` is kept, if it has one. The coordinator's disk is not."""
        if not (folder / "archive").exists():
            writer = self.programs / "examples/aged_ledger"
            subprocess.run([writer, folder / "archive", str(batches), str(outcome_bytes)], check=True)
        shutil.rmtree(folder / "disk", ignore_errors=True)
        with self.start_on(folder) as (began, pid):
            indexes = count_indexes(folder / "archive")
            self.rig.wait_for("the mirror to fill", lambda: count_indexes(folder / "disk") >= indexes)
            cache_mib = (folder / "disk/cache.redb").stat().st_size >> 20
            print(f"mirror full {time.monotonic() - began:.0f} s, peak {peak_mib(pid)} MiB,", end=" ")
            print(f"{indexes} packs, cache {cache_mib} MiB")

    def restart(self, folder: Path) -> None:
        with self.start_on(folder) as (_, pid):
            time.sleep(12)  # The copies are compared every 10 s.
            print(f"12 s later, peak {peak_mib(pid)} MiB")

    @contextlib.contextmanager
    def start_on(self, folder: Path) -> Iterator[tuple[float, int]]:
        """Starts a coordinator, and prints when it first saves a batch and serves the oldest outcome. It is killed afterwards."""
        with self.cluster(self.rig.TINY, 1, "folder") as cluster:
            if (folder / "keys").exists():
                shutil.rmtree("keys")
                shutil.copytree(folder / "keys", "keys")
            else:
                shutil.copytree("keys", folder / "keys")
            (folder / "disk").mkdir(exist_ok=True)
            Path("c0").symlink_to(folder / "disk")
            cluster.archive, body, key = folder / "archive", cluster.generate(), os.urandom(8).hex()
            began = time.monotonic()
            cluster.start_coordinator(0, f"--workers 1 {NO_WORKERS}")
            node = cluster.nodes["c0"]
            while (answer := cluster.call("POST", "/v1/batches", body, key=key)).code != 202:
                is_starting = answer.code in (0, 404, 503) and node.runs()
                self.rig.need(is_starting and time.monotonic() < began + self.rig.PATIENCE, f"no save: {answer}")
                time.sleep(POLL_S)
            print(f"saved {answer.body['batch_id']} after {time.monotonic() - began:.2f} s,", end=" ")
            print(f"peak {peak_mib(node.child.pid)} MiB,", end=" ")
            reads: list[float] = []
            with timed(reads):
                self.rig.need(cluster.get("/v1/batches/1")["batch_id"] == 1, "another outcome is served")
            print(f"oldest outcome in {1e3 * reads[0]:.1f} ms;", end=" ", flush=True)
            yield began, node.child.pid


@contextlib.contextmanager
def timed(seconds: list[float]) -> Iterator[None]:
    began = time.monotonic()
    yield
    seconds.append(time.monotonic() - began)


def leader_of(cluster: Any) -> int:
    return int(cluster.status()["leader"].removeprefix("c"))


def upload(cluster: Any, k: int, path: str, body: bytes, pause_s: float) -> tuple[int, float, float]:
    """Pauses before the last byte. Returns the id, and when the first byte and the last were sent."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", cluster.apis[k], timeout=60)) as link:
        link.connect()
        link.putrequest("POST", path)
        link.putheader("Authorization", f"Bearer {cluster.token}")
        link.putheader("Idempotency-Key", os.urandom(8).hex())
        link.putheader("Transfer-Encoding", "chunked")
        began = time.monotonic()
        link.endheaders(b"%x\r\n" % len(body))
        link.send(memoryview(body)[:-1])
        time.sleep(pause_s)
        sealed = time.monotonic()
        link.send(body[-1:] + b"\r\n0\r\n\r\n")
        answer = link.getresponse()
        text = answer.read()
    if answer.status != 202:
        raise RuntimeError(f"a batch is not saved: {text!r}")
    return json.loads(text)["batch_id"], began, sealed


def save_past_frozen(cluster: Any, leader: int, body: bytes) -> None:
    """Freezes the leader, and offers a batch to the standbys in turn until one saves it. No attempt waits for another."""
    standbys, key = [k for k in range(len(cluster.apis)) if k != leader], os.urandom(8).hex()
    pool, attempts = concurrent.futures.ThreadPoolExecutor(256), list[concurrent.futures.Future[Any]]()
    cluster.nodes[f"c{leader}"].child.send_signal(signal.SIGSTOP)
    while not any(attempt.done() and attempt.result().code == 202 for attempt in attempts):
        if len(attempts) * POLL_S > 30:
            raise RuntimeError("no standby takes over")
        k = standbys[len(attempts) % len(standbys)]
        attempts.append(pool.submit(cluster.call, "POST", "/v1/batches", body, k=k, key=key, seconds=3))
        time.sleep(POLL_S)
    pool.shutdown(wait=False)


def count_indexes(copy: Path) -> int:
    return sum(1 for _ in copy.glob("chain/packs/*/*.index"))


def peak_mib(pid: int) -> int:
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(fields["VmHWM"].split()[0]) >> 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--checkout", type=Path, default=Path(__file__).parents[1], help="whose release build to time")
    commands = parser.add_subparsers(dest="command", required=True)
    saves, age, restart = map(commands.add_parser, ["saves", "age", "restart"])
    saves.add_argument("--place", choices=["folder", "bucket"], help="default: both")
    age.add_argument("folder", type=Path)
    age.add_argument("--batches", type=int, default=5_000_000)
    age.add_argument("--outcome-bytes", type=int, default=500)
    restart.add_argument("folder", type=Path)
    options = parser.parse_args()
    bench = Bench(options.checkout.resolve())
    if options.command == "saves":
        bench.saves([options.place] if options.place else ["folder", "bucket"])
    elif options.command == "age":
        bench.age(options.folder.resolve(), options.batches, options.outcome_bytes)
    else:
        bench.restart(options.folder.resolve())


if __name__ == "__main__":
    main()
