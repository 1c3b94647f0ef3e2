"""Shows where the wait from the seal goes: for each round, when the machines ended it, what they did, and why some were last.

It reads a benchmark's batches.jsonl, and the nodes' logs. hosts/README.md says how to record those.
"""

import argparse
import csv
import json
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median
from typing import Any

ROUNDS = ("wires", "product", "quotient", "values", "opening")
# What a worker's time is put down to. While tasks run, each has an even share of that worker.
OWN, OTHER, BEFORE, BETWEEN, AFTER = USES = (
    "This batch",
    "Other batches",
    "Idle, before its first task",
    "Idle, between its tasks",
    "Idle, waiting for other machines",
)
CAUSES = ("A slower machine", "More work", "More of other batches", "A late start or a gap")
CORES = {"Program": ("user", "nice"), "Kernel": ("system", "irq", "softirq"), "Disk": ("iowait",), "Stolen": ("steal",), "Idle": ("idle",)}

Row = dict[str, float]


@dataclass
class Task:
    job: int
    round: str
    name: str
    start: float
    end: float
    # The task's share of its worker, in seconds.
    share: float = 0


@dataclass
class Worker:
    tasks: list[Task]
    counters: list[Row] = field(default_factory=list)

    def during(self, start: float, end: float) -> list[Task]:
        return [task for task in self.tasks if task.start < end and task.end > start]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("batches", type=Path, help="one queue's batches.jsonl")
    parser.add_argument("logs", type=Path, help="a folder with worker*.log and coordinator*.log, at any depth")
    parser.add_argument("--queue", default="default")
    parser.add_argument("--ids", type=int, nargs="+", help="the batches to take the mean of [default: all]")
    options = parser.parse_args()

    workers = [read_worker(path) for path in sorted(options.logs.rglob("worker*.log"))]
    said = [line for path in options.logs.rglob("coordinator*.log") for line in read_log(path) if line.get("queue") == options.queue]
    batches = [json.loads(line) for line in options.batches.read_text().splitlines()]
    batches = [batch for batch in batches if batch["batch_id"] in (options.ids or [batch["batch_id"]])]
    rows: dict[str, list[Row]] = defaultdict(list)
    for batch in batches:
        lines = [line for line in said if line.get("batch") == batch["batch_id"]]
        job = next(line["job"] for line in lines if line["message"] == "saved")
        bounds = round_bounds(batch["stats"], lines)
        for name, (start, end) in zip(ROUNDS, pairwise(bounds)):
            rows[name].append(measure(workers, job, name, bounds[0], start, end))

    waits = [batch["wait_ms"] / 1e3 for batch in batches]
    print(f"The mean of {len(batches)} batches on {len(workers)} workers. The client waited {fmean(waits):.2f} s from the seal.")
    times = ("Began", "Half had ended", "90%", "The last", "Next round", "With no idle core and no other batch")
    table("Seconds from the seal", rows, times, "{:.2f}")
    table("Workers' time up to the 90%", rows, ("Workers", *USES), "{:.0f}")
    table("Cores' time up to the 90%", rows, (*CORES, "Received, MB/s", "Sent, MB/s", "Disk busy"), "{:.1f}")
    table("Milliseconds by which the last tenth trailed the median worker", rows, CAUSES, "{:.0f}")


def read_log(path: Path) -> Iterator[dict[str, Any]]:
    for text in path.read_text().splitlines():
        if text.startswith("{") and text.endswith("}"):  # A killed node may leave half a line.
            line = json.loads(text)
            yield line | {"at": datetime.fromisoformat(line["timestamp"]).timestamp()}


def read_worker(path: Path) -> Worker:
    worker = Worker([])
    for line in read_log(path):
        if line["message"] == "computed":
            start = line["at"] - max(int(line["ms"]), 0.5) / 1e3
            worker.tasks.append(Task(line["span"]["job"], line["span"]["round"].lower(), line["task"], start, line["at"]))
    for start, end, running in stretches(worker.tasks, -math.inf, math.inf):
        for task in running:
            task.share += (end - start) / len(running)
    if (counters := path.with_name("counters.log")).exists():
        rows = csv.DictReader(counters.read_text().splitlines()[:-1], delimiter="\t")
        worker.counters = [{name: float(count) for name, count in row.items()} for row in rows]
    return worker


def stretches(tasks: list[Task], start: float, end: float) -> Iterator[tuple[float, float, list[Task]]]:
    """Cuts a span of time wherever a task starts or ends."""
    moments = [(max(task.start, start), True, n) for n, task in enumerate(tasks)]
    moments += [(min(task.end, end), False, n) for n, task in enumerate(tasks)]
    running: set[int] = set()
    for moment, starts, n in sorted(moments):
        yield start, moment, [tasks[n] for n in running]
        running = running | {n} if starts else running - {n}
        start = moment
    yield start, end, []


def round_bounds(stats: dict[str, Any], lines: list[dict[str, Any]]) -> list[float]:
    """The seal, the start of each later round under the last leader, and the outcome."""
    ended = stats["ended_unix_ms"] / 1e3
    starts = [max(line["at"] for line in lines if line["message"] == "round started" and name in line["round"]) for name in ROUNDS[1:]]
    return [ended - stats["from_seal_ms"] / 1e3, *starts, ended]


def measure(workers: list[Worker], job: int, name: str, seal: float, start: float, end: float) -> Row:
    """One round of one batch. A task that outlasts the round was not needed, so it ends no worker's round."""
    needed = [[task for task in worker.during(start, end) if (task.job, task.round) == (job, name) and task.end <= end] for worker in workers]
    ends = {n: max(task.end for task in tasks) for n, tasks in enumerate(needed) if tasks}
    order = sorted(ends, key=ends.__getitem__)
    half, ninety, last = (ends[order[math.ceil(len(order) * part) - 1]] if order else start for part in (0.5, 0.9, 1))
    alive = [worker for worker in workers if worker.during(seal, end + 1)]
    row = {"Began": start - seal, "Half had ended": half - seal, "90%": ninety - seal, "The last": last - seal, "Next round": end - seal}
    row["With no idle core and no other batch"] = fmean(uses(worker, job, start, end)[OWN] for worker in alive)
    if not order:
        return row
    row["Workers"] = len(order)
    used = [uses(worker, job, start, ninety) for worker in alive]
    row |= {use: 100 * fmean(seconds[use] for seconds in used) / (ninety - start) for use in USES}
    row |= core_shares([worker for worker in alive if worker.counters], start, ninety)

    own = {n: [task for task in workers[n].during(start, ends[n]) if task.job == job] for n in order}
    shares = defaultdict(list)
    for task in (task for tasks in own.values() for task in tasks):
        shares[task.name].append(task.share)
    typical = {task: fmean(seconds) for task, seconds in shares.items()}

    def causes(n: int) -> list[float]:
        """They add up to the time that the worker took for the round."""
        seconds = uses(workers[n], job, start, ends[n])
        work = seconds[OWN] * sum(typical[task.name] for task in own[n]) / sum(task.share for task in own[n])
        return [seconds[OWN] - work, work, seconds[OTHER], seconds[BEFORE] + seconds[BETWEEN]]

    by_cause = list(zip(*map(causes, order)))
    tenth = math.ceil(len(order) / 10)
    return row | {cause: 1e3 * (fmean(seconds[-tenth:]) - median(seconds)) for cause, seconds in zip(CAUSES, by_cause)}


def uses(worker: Worker, job: int, start: float, end: float) -> dict[str, float]:
    tasks = worker.during(start, end)
    own = [task for task in tasks if task.job == job]
    first, last = min((task.start for task in own), default=start), max((task.end for task in own), default=start)
    seconds = dict.fromkeys(USES, 0.0)
    for begins, ends, running in stretches(tasks, start, end):
        for task in running:
            seconds[OWN if task.job == job else OTHER] += (ends - begins) / len(running)
        if not running:
            seconds[AFTER if begins >= last else BEFORE if ends <= first else BETWEEN] += ends - begins
    return seconds


def core_shares(workers: list[Worker], start: float, end: float) -> Row:
    """From the kernel's counters, in percent, and for the mean worker."""
    total: Counter[str] = Counter()
    for worker in workers:
        low, high = (bisect_left(worker.counters, moment, key=lambda row: row["time"]) for moment in (start, end))
        if low < high < len(worker.counters):
            total.update({name: count - worker.counters[low][name] for name, count in worker.counters[high].items()})
    ticks = {name: sum(total[counter] for counter in counters) for name, counters in CORES.items()}
    if not sum(ticks.values()):
        return {}
    rates = {"Received, MB/s": total["received"] / 1e6, "Sent, MB/s": total["sent"] / 1e6, "Disk busy": total["disk_ms"] / 10}
    shares = {name: 100 * count / sum(ticks.values()) for name, count in ticks.items()}
    return shares | {name: count / total["time"] for name, count in rates.items()}


def table(title: str, rows: dict[str, list[Row]], columns: tuple[str, ...], form: str) -> None:
    print(f"\n| {title} | {' | '.join(columns)} |\n|{'---|' * (1 + len(columns))}")
    for name, measured in rows.items():
        values = ([row[column] for row in measured if column in row] for column in columns)
        print(f"| {name.capitalize()} | {' | '.join(form.format(fmean(some)) if some else '' for some in values)} |")


if __name__ == "__main__":
    main()
