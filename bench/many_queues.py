#!/usr/bin/env python3
"""Times a cluster with many queues, from outside: journal/many-queues.md.

It adds queues in steps. At each it times a lone save and a few reads, and then a seal in many queues at once. At the end it times a
lone save beside idle followers. Any further flags go to `tutti up`, such as `--members 3`.
"""

import argparse
import asyncio
import json
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any

UP = "up --dir . --circuit random --curve bn254 --slices 4 --rows-log2 8 --workers 4 --threads 1 --coordinators 3"
SAMPLES = 15


class Cluster:
    def __init__(self, folder: Path) -> None:
        described = json.loads((folder / "cluster.json").read_text())
        self.ports = [int(url.rsplit(":", 1)[1]) for url in described["urls"]]
        self.pids = [node["pid"] for node in described["processes"] if node["role"] == "coordinator"]
        self.token: str = described["token"]
        self.batch = (folder / "batch").read_bytes()
        self.queues, self.leader = ["default"], 0

    async def call(self, at: int, line: str, body: bytes = b"", ticket: str = "none") -> tuple[int, str, bytes]:
        """The status, the head and the body of the answer, on a new connection."""
        reader, writer = await asyncio.open_connection("127.0.0.1", self.ports[at])
        head = f"Authorization: Bearer {self.token}\r\nTutti-Ticket: {ticket}\r\nContent-Length: {len(body)}"
        writer.write(f"{line} HTTP/1.1\r\nHost: tutti\r\nConnection: close\r\n{head}\r\n\r\n".encode() + body)
        answer, _, content = (await reader.read()).partition(b"\r\n\r\n")
        writer.close()
        return int(answer[9:12] or 0), answer.decode(), content

    async def status(self) -> Any:
        while (answer := await self.call(self.leader, "GET /v1/status"))[0] != 200:
            await asyncio.sleep(0.1)
        status = json.loads(answer[2])
        self.leader = int(status["leader"].rsplit("-", 1)[1])
        return status

    async def add_queue(self) -> None:
        name, ticket = f"q{len(self.queues)}", "none"
        line = f"PUT /v1/queues/{name}?keys=first&cadence=3600&deadline=3600"
        while (answer := await self.call(self.leader, line, ticket=ticket))[0] in (412, 503):
            ticket = answer[1].partition("tutti-ticket: ")[2].split("\r\n")[0] or ticket
        assert answer[0] == 200, answer
        self.queues.append(name)

    async def submit(self, at: int, queue: str = "default") -> int:
        return (await self.call(at, f"POST /v1/queues/{queue}/batches", self.batch))[0]

    async def drain(self) -> None:
        while any(queue["backlog"] for queue in (await self.status())["queues"]):
            await asyncio.sleep(0.2)

    def cpu_s(self, at: int) -> float:
        fields = Path(f"/proc/{self.pids[at]}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


async def median_ms(request: Callable[[], Awaitable[object]], pause_s: float = 0) -> float:
    times = []
    for _ in range(SAMPLES):
        began = time.monotonic()
        await request()
        times.append(time.monotonic() - began)
        await asyncio.sleep(pause_s)
    return round(1000 * statistics.median(times), 1)


async def time_saves(cluster: Cluster, label: str) -> None:
    await cluster.drain()
    began, cpu_s = time.monotonic(), cluster.cpu_s(cluster.leader)
    save_ms = await median_ms(lambda: cluster.submit(cluster.leader), 0.25)
    cores = (cluster.cpu_s(cluster.leader) - cpu_s) / (time.monotonic() - began)
    print(f"{label}: a save takes {save_ms} ms, and the leader {cores:.2f} cores")


async def time_reads(cluster: Cluster) -> None:
    for path in ("/v1/batches/1", "/v1/batches/999999", "/v1/status?alone=true", "/v1/status", "/metrics"):
        read_ms = await median_ms(partial(cluster.call, cluster.leader, f"GET {path}"))
        print(f"  {path} {read_ms} ms", end="")
    print()


async def time_burst(cluster: Cluster, count: int, is_spread: bool) -> None:
    await cluster.drain()
    epoch, began = (await cluster.status())["epoch"], time.monotonic()
    uploads = (
        cluster.submit(k % 3 if is_spread else cluster.leader, it) for k, it in enumerate(cluster.queues[-count:])
    )
    answers = Counter(await asyncio.gather(*uploads))
    saved_s = time.monotonic() - began
    await cluster.drain()
    changes = (await cluster.status())["epoch"] - epoch
    where = "spread" if is_spread else "at the leader"
    print(f"  {count} seals {where}: answered in {saved_s:.2f} s, {dict(answers)}, {changes} changes of leader")


async def measure(cluster: Cluster, options: argparse.Namespace, follow: list[str]) -> None:
    for count in options.queues:
        while len(cluster.queues) < count:
            await cluster.add_queue()
        await time_saves(cluster, f"{count} queues")
        await time_reads(cluster)
        for is_spread in (False, True) * options.bursts * (count >= options.seals):
            await time_burst(cluster, options.seals, is_spread)
    idle = cluster.queues[1:]
    commands = [[*follow, "--queue", idle[k % len(idle)]] for k in range(options.followers)]
    followers = [await asyncio.create_subprocess_exec(*command, stdout=subprocess.DEVNULL) for command in commands]
    try:
        await asyncio.sleep(5)
        await time_saves(cluster, f"{sum(it.returncode is None for it in followers)} idle followers")
    finally:
        for follower in (it for it in followers if it.returncode is None):
            follower.kill()
        await asyncio.gather(*(it.wait() for it in followers))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tutti", type=Path, default=Path("target/release/tutti"))
    parser.add_argument("--queues", type=lambda text: list(map(int, text.split(","))), default=[1, 200, 1000])
    parser.add_argument("--seals", type=int, default=200)
    parser.add_argument("--bursts", type=int, default=2)
    parser.add_argument("--followers", type=int, default=1000)
    options, flags = parser.parse_known_args()
    tutti = str(options.tutti.resolve())
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with (
        tempfile.TemporaryDirectory() as folder,
        subprocess.Popen([tutti, *UP.split(), *flags], cwd=folder, stderr=subprocess.DEVNULL) as up,
    ):
        try:
            while not Path(folder, "cluster.json").exists():
                if up.poll() is not None:
                    sys.exit("`tutti up` has failed")
                time.sleep(0.1)
            subprocess.run(
                [tutti, "generate", "--dir", ".", "--seed", "1", "--out", "batch"],
                cwd=folder,
                check=True,
                capture_output=True,
            )
            asyncio.run(measure(Cluster(Path(folder)), options, [tutti, "outcomes", "--follow", "--dir", folder]))
        finally:
            up.terminate()


if __name__ == "__main__":
    main()
