#!/usr/bin/env python3
"""Draws each batch's wait from the seal, from what `tutti bench --scenario FILE --out DIR` wrote. Needs matplotlib."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt

# The folders of each kind of queue, with its label, colour and marker.
QUEUES = [
    ("default", "the largest rollup", "#aa3377", "o"),
    ("medium-*", "three, in every slot", "#4477aa", "."),
    ("small-*", "twelve, once a minute", "#228833", "+"),
]
ZONE_FAULTS = {
    "slow-zone": ("a zone is slow", "#eedd88"),
    "lose-zone": ("a zone is cut off", "#cccccc"),
    "lose-other-zone": ("a zone is cut off", "#cccccc"),
}
DEADLINE = 10


def draw(run: Path, picture: Path) -> None:
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": ""})
    figure, axes = plt.subplots(figsize=(8, 3.2))
    axes.spines[["top", "right"]].set_visible(False)
    plan = json.loads((run / "faults.json").read_text())
    for folders, label, colour, marker in QUEUES:
        lines = [line for file in sorted(run.glob(f"{folders}/batches.jsonl")) for line in file.read_text().splitlines()]
        batches = [json.loads(line) for line in lines]
        seals = [batch["started_unix_ms"] / 1e3 - plan["start_unix_s"] for batch in batches]
        axes.plot(seals, [batch["wait_ms"] / 1e3 for batch in batches], marker, color=colour, markersize=4, label=label)
    for fault in plan["faults"]:
        if fault["fault"] == "kill-leader":
            axes.axvline(fault["begins"], color="black", linewidth=0.6, label="the leader is killed")
        elif fault["fault"] in ZONE_FAULTS:
            label, colour = ZONE_FAULTS[fault["fault"]]
            axes.axvspan(fault["begins"], fault["ends"], color=colour, linewidth=0, label=label)
    axes.axhline(DEADLINE, color="black", linewidth=0.6, linestyle="--")
    handles, labels = axes.get_legend_handles_labels()
    by_label = dict(zip(labels, handles, strict=True))
    axes.legend(by_label.values(), by_label.keys(), frameon=False, ncols=2, loc="lower left", bbox_to_anchor=(0, 1))
    axes.set(xlabel="the seal, in seconds from the start", ylabel="wait from the seal, s", ylim=(0, None))
    figure.savefig(picture, bbox_inches="tight", facecolor="white", metadata={"Date": None})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, help="the folder that the benchmark wrote")
    parser.add_argument("picture", type=Path)
    options = parser.parse_args()
    draw(options.run, options.picture)
