#!/usr/bin/env python3
"""Draws bench/results/*.svg from the archives beside them. Needs matplotlib."""

import gzip
import json
import re
import statistics
import tarfile
from pathlib import Path

import matplotlib.pyplot as plt

RESULTS = Path(__file__).parent / "results"
ROUNDS = {"wires": "#4477aa", "product": "#66ccee", "quotient": "#228833", "values": "#ccbb44", "opening": "#aa3377"}
TIMELINE = "512-hosts/91-faulty", 13, "40,000 payments on 512 machines; 5% of the workers are killed in round 3"

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "axes.spines.top": False, "axes.spines.right": False})


def read(archive, name):
    """One file of a run's archive."""
    with tarfile.open(archive) as files:
        return files.extractfile(f"./{name}").read()


def batches_of(archive):
    return [json.loads(line) for line in read(archive, "batches.jsonl").splitlines()]


def runs(pattern):
    """Each matching run's shape and batches, the smallest first."""
    archives = RESULTS.glob(f"{pattern}.tar.xz")
    found = [(json.loads(read(run, "summary.json"))["shape"], batches_of(run)) for run in archives]
    return sorted(found, key=lambda run: (run[0]["active"], run[0]["rows_log2"]))


def save(axes, name, **labels):
    axes.set(**labels)
    axes.figure.savefig(RESULTS / name, bbox_inches="tight", facecolor="white", dpi=200, metadata={"Date": None})


def wait_against_machines():
    axes = plt.subplots(figsize=(6, 3.2))[1]
    points = [(shape["active"], [batch["wait_ms"] / 1e3 for batch in batches]) for shape, batches in runs("512-hosts/small-*")]
    for machines, waits in points:
        axes.plot([machines] * len(waits), waits, ".", color="#4477aa", alpha=0.4)
    machines = [machines for machines, _ in points]
    axes.plot(machines, [statistics.median(waits) for _, waits in points], "o-", color="black", label="median")
    axes.set_xscale("log", base=2)
    axes.set_xticks(machines, map(str, machines))
    axes.legend(frameon=False)
    save(axes, "wait.svg", xlabel="machines, each with one slice of 2^16 rows", ylabel="wait, s", ylim=0)


def real_batch_against_machines():
    axes = plt.subplots(figsize=(6, 3.4))[1]
    series = (
        ("(?:533a0ed|a7e519f)-", "black", "latest"),
        ("quiet-", "#66bb77", "older, quiet hosts"),
        ("", "#ee8866", "older, crowded hosts"),
    )
    archives = sorted(RESULTS.glob("fleets/*.tar.xz"))
    for prefix, colour, hosts in series:
        for kind, style, label in (("calm", ".", "calm"), ("faulty", "x", "with a fault")):
            found = [(int(name[1]), run) for run in archives if (name := re.match(rf"{prefix}(\d+)-{kind}", run.name))]
            points = [(machines, batch["wait_ms"] / 1e3) for machines, run in found for batch in batches_of(run)]
            axes.plot(*zip(*points), style, color=colour, label=f"{hosts}: {label}")
    axes.axhline(60, color="grey", linestyle=":")
    axes.set_xscale("log")
    axes.set_xticks(ticks := [80, 96, 128, 256, 512], map(str, ticks))
    axes.minorticks_off()
    axes.legend(frameon=False, loc="upper center", bbox_to_anchor=(0.5, -0.18), ncols=3, fontsize="small")
    save(axes, "fleets.svg", title="40,000 payments", xlabel="machines of one core", ylabel="wait, s", ylim=(0, 80))


def bytes_against_rows():
    axes = plt.subplots(figsize=(6, 3.2))[1]
    found = runs("one-host/bytes-*")
    most = [max(batch["stats"]["bytes_per_slice_max"] for batch in batches) for _, batches in found]
    rows = [shape["rows_log2"] for shape, _ in found]
    axes.axhline(4096, color="#cc3311", label="the budget")
    axes.plot(rows, most, "o-", color="black", label="the most that a worker wrote, TLS included")
    axes.axhline(1184, color="grey", linestyle=":", label="the replies alone")
    axes.set_xticks(rows, [f"2^{k}" for k in rows])
    axes.legend(frameon=False, loc=(0.02, 0.6))
    save(axes, "bytes.svg", xlabel="rows in a slice", ylabel="bytes for a slice", ylim=(0, 4400))


def timeline():
    run, batch, title = TIMELINE
    events = json.loads(gzip.decompress(read(RESULTS / f"{run}.tar.xz", f"timelines/{batch}.json.gz")))["events"]
    axes, began = plt.subplots(figsize=(9, 4.5))[1], {}
    axes.set_rasterization_zorder(1.5)
    for event in events:
        at = event["at_ms"] / 1e3
        if event["what"] == "round_started":
            began[event["round"]] = at
        elif event["what"] == "slice_done":
            start = began[event["round"]]
            axes.barh(event["slice"], at - start, left=start, height=1, color=ROUNDS[event["round"]])
    handles = [plt.Rectangle((0, 0), 1, 1, color=colour, label=name) for name, colour in ROUNDS.items()]
    for causes, style, label in ((["slow"], "k.", "help for a slow worker"), (["lost", "silent"], "rx", "stand-in for a lost one")):
        asked = [event for event in events if event.get("cause") in causes]
        handles += axes.plot([e["at_ms"] / 1e3 for e in asked], [e["slice"] for e in asked], style, ms=5, label=label)
    axes.legend(handles=handles, frameon=False, loc="upper left", bbox_to_anchor=(1, 1))
    save(axes, "timeline.svg", title=title, xlabel="seconds", ylabel="slice")


if __name__ == "__main__":
    wait_against_machines()
    real_batch_against_machines()
    bytes_against_rows()
    timeline()
