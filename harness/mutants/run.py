#!/usr/bin/env python3
"""Shows that the harness can fail: builds HEAD with one defence removed at a time, and runs the harness on each.

usage: run.py [MUTANT...]     Exits 0 only if each is caught, or survives, as expected. All is kept in target/mutants.
"""

import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
SCRATCH = ROOT / "target/mutants"
LEADERS = ["--faults", "leader-depose*", "--batches", "0", "0", "80"]
LIARS = ["--faults", "workers-all-stale", "--batches", "0", "0", "20"]
CALM = ["--faults", "none", "--trials=1"]
STREAMS = ["--streams", "--slices=4", "--faults", "open-*", "--batches", "20", "0", "0"]
DISKS = ["--faults", "ledger-outvote-old", "--batches", "0", "0", "0"]

# The patches, the faults, and the promises of which one must be seen broken. None: another defence hides the loss.
MUTANTS = {
    "fencing": (["epoch-check", "other-fences"], LEADERS, {"P1", "P3", "fencing"}),
    "epoch-check-alone": (["epoch-check"], LEADERS, {"P1", "fencing", "stale"}),
    "verification": (["combiner-check", "receipt-check"], LIARS, {"P2"}),
    "combiner-check-alone": (["combiner-check"], LIARS, {"P2", "P8"}),
    "receipt-check-alone": (["receipt-check"], LIARS, None),
    "chain": (["chain"], CALM, {"chain"}),
    "cancel": (["cancel"], CALM, {"cancel"}),
    "stale-work": (["stale-work"], STREAMS, {"P2", "blame"}),
    "guard": (["guard"], DISKS, {"P1"}),
}


def main(names):
    tree, surprises = SCRATCH / "tree", 0
    shutil.rmtree(tree, ignore_errors=True)
    SCRATCH.mkdir(parents=True, exist_ok=True)
    subprocess.run(["git", "clone", "--quiet", ROOT, tree], check=True)
    with ThreadPoolExecutor(max(1, os.cpu_count() // 4)) as pool:
        verdicts = {
            name: pool.submit(judge, name, build(name, tree, MUTANTS[name][0]), MUTANTS[name][1]) for name in names
        }
    for name, verdict in verdicts.items():
        broken, expected = verdict.result(), MUTANTS[name][2]
        surprises += not (broken & expected if expected else not broken)
        print(f"{name}: {f'caught, by {sorted(broken)}' if broken else 'survived'} (expected: {expected})", flush=True)
    return 1 if surprises else 0


def build(name, tree, patches):
    subprocess.run(["git", "checkout", "--quiet", "."], cwd=tree, check=True)
    subprocess.run(["git", "apply", *(HERE / f"{patch}.patch" for patch in patches)], cwd=tree, check=True)
    cargo = ["cargo", "build", "--quiet", "--release", "--locked", f"--target-dir={SCRATCH / 'target'}"]
    if (built := subprocess.run(cargo, cwd=tree, capture_output=True, text=True)).returncode:
        sys.exit(built.stderr)
    return shutil.copy(SCRATCH / "target/release/tutti", SCRATCH / f"tutti-{name}")


def judge(name, tutti, faults):
    """The promises that the harness saw broken."""
    out, log = SCRATCH / name, SCRATCH / f"{name}.log"
    shutil.rmtree(out, ignore_errors=True)
    with open(log, "w") as file:
        harness = [sys.executable, HERE.parent / "run.py", "--short", "--trials=0", f"--tutti={tutti}", f"--out={out}"]
        # An archive fences too, and gives back what the guards lose, so it would hide those mutants.
        subprocess.run([*harness, "--no-archive", *faults], stdout=file, stderr=file)
    if not re.search(r"^\d+ violations$", log.read_text(), re.MULTILINE):
        sys.exit(f"the harness gave no verdict: see {log}")
    return set(re.findall(r"^VIOLATION of (\w+)", log.read_text(), re.MULTILINE))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:] or MUTANTS) if set(sys.argv[1:]) <= MUTANTS.keys() else __doc__)
