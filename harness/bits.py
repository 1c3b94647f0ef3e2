#!/usr/bin/env python3
"""Flips one bit on the disk of one of the ledger's copies, sends more batches, and restarts the nodes, many times over.

Each cluster's clients are recorded, and the record is judged against every promise. Exits 0 only if all hold.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import bad_bits
import batches
import check
import copies
import faults
import network
import operations
import promises
import record
from api import Api
from clients import RECOVERY_S_MAX, Clients
from cluster import Cluster, frozen, kill, start
from history import History

ROOT = Path(__file__).resolve().parent.parent
BACKLOG_MAX, BATCH_EVERY_S = 8, 2.5
FLAGS = [
    *("--slices=2", "--rows-log2=15", "--workers=2", "--threads=1", "--coordinators=3"),
    f"--coordinator-flag=--backlog-max={BACKLOG_MAX}",
]
NAME_SHARE = 0.15
MOMENTS = {"running": 2, "all stopped": 1}
RESTARTS = {"when all work": 2, "hastily": 1, "together": 1}
# The frozen verifier takes seconds for each proof, so it gets only the last few of each cluster.
PROOFS_VERIFIED = 3
COLUMNS = "trial kind part disk moment leader_killed restarts order passed".split()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=1000)
    parser.add_argument("--first", type=int, default=0, help="the first trial's number, which is its seed")
    parser.add_argument("--each", type=int, default=25, help="trials on one cluster")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="clusters at once")
    parser.add_argument("--tutti", type=Path, default=ROOT / "target/release/tutti")
    parser.add_argument("--out", type=Path, help="for trials.tsv, and the records and logs of clusters that fail")
    parser.add_argument("--one-cluster", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    return run_cluster(options) if options.one_cluster else run_all(options)


def run_all(options):
    out = options.out or Path(tempfile.mkdtemp(prefix="tutti-bits-"))
    end = options.first + options.trials

    def run(first):
        folder = out.resolve() / str(first)
        folder.mkdir(parents=True)
        flags = [f"--first={first}", f"--trials={min(options.each, end - first)}", f"--tutti={options.tutti.resolve()}"]
        flags.append(f"--each={options.each}")
        with open(folder / "output", "w") as output:
            command = [sys.executable, __file__, "--one-cluster", f"--out={folder}", *flags]
            has_passed = subprocess.run(command, stdout=output, stderr=output).returncode == 0
        events = record.read(folder / "record.jsonl")
        print(f"Trials from {first}:", "passed" if has_passed else f"FAILED; see {folder}/output", flush=True)
        if has_passed:
            shutil.rmtree(folder)
        proofs = sum(event["event"] == "outcome" and event["outcome"]["state"] == "published" for event in events)
        return [event | {"passed": has_passed} for event in events if event["event"] == "bit"], proofs

    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(run, range(options.first, end, options.each)))
    trials = [trial for some, _ in results for trial in some]
    lines = [COLUMNS, *([trial[column] for column in COLUMNS] for trial in trials)]
    (out / "trials.tsv").write_text("".join("\t".join(map(str, line)) + "\n" for line in lines))
    summarise(trials)
    passed = sum(trial["passed"] for trial in trials)
    print(f"{passed} of {options.trials} trials passed, with {sum(proofs for _, proofs in results)} proofs. See {out}")
    return 0 if passed == options.trials else 1


def summarise(trials):
    for column in ("kind", "part", "moment", "restarts"):
        for value, count in sorted(Counter(trial[column] for trial in trials).items()):
            print(f"{column} {value}: {count} trials")


def run_cluster(options):
    network.isolate()  # Where that is allowed, no other cluster can take a port while its node restarts.
    notes = record.Record(options.out / "record.jsonl")
    flags = FLAGS + ["--members=3"] * (options.first // options.each % 2)  # Every other cluster has a folder.
    cluster = Cluster(options.tutti, options.out / "cluster", flags, notes, isolated=False)
    try:
        cluster.adopt()
        exercise(cluster, range(options.first, options.first + options.trials))
    finally:
        cluster.stop()
    history = History(record.read(options.out / "record.jsonl"))
    violations = [violation for promise in promises.CHECKS for violation in promise(history)]
    history.events["outcome"] = history.events["outcome"][-PROOFS_VERIFIED:]
    violations += check.bad_proofs(history)
    for promise, event, text in violations:
        print(f"VIOLATION of {promise}, line {event['line']}, at {event['at']:.1f} s: {text}")
    return 1 if violations else 0


def exercise(cluster, numbers):
    notes, keys, seed = cluster.record, cluster.folder / "keys", numbers[0]
    notes.write(
        "run", seed=seed, urls=cluster.urls, key=(keys / "verifying-key.hex").read_text().strip(), local=True,
        backlog_max=BACKLOG_MAX, short=True,
    )  # fmt: skip
    supply = batches.Supply(batches.generated(cluster.tutti, cluster.folder, keys, seed), notes)
    clients = Clients(Api(cluster.urls, cluster.token, notes), supply, notes, seed)
    dealer = faults.Dealer(cluster, clients, Random(seed))
    dealer.name = "the start"
    dealer.demand_ready()
    clients.start(BATCH_EVERY_S)
    clients.helpers.append(clients.spawn(clients.reread))
    write_rare_records(dealer)
    notes.enter("trials")
    for number in numbers:
        dealer.name, dealer.random = f"trial {number}", Random(number)
        if not notes.stuck:
            trial(dealer, number)
    notes.enter("healed")
    clients.finish()


def write_rare_records(dealer):
    """Has the ledger hold what batches alone would not put there: a revocation, and a second set of keys."""
    operations.ask_until(dealer, "revocation", "/v1/workers/a-stranger/revoke?force=true", 200)
    operations.make_key_sets(dealer.cluster, dealer.clients.status()["circuit"]["params"])
    operations.ask_until(dealer, "keys", "/v1/keys/smaller/add", 204)


def trial(dealer, number):
    cluster, clients, random = dealer.cluster, dealer.clients, dealer.random
    draw = lambda weights: random.choices(list(weights), list(weights.values()))[0]
    keepers = cluster.coordinators + cluster.ledgers
    disk, order = random.choice(cluster.disks()), random.sample(keepers, len(keepers))
    part, moment, restarts = "name" if random.random() < NAME_SHARE else "bytes", draw(MOMENTS), draw(RESTARTS)
    leader_killed, batches_first = random.random() < 0.3, random.randrange(3)

    with faults.held_batch(dealer) as (batch, _):
        bad_bits.demand_copies(dealer, batch)
        if moment == "all stopped":
            kill(keepers)
        with frozen(keepers):
            kind, path, damaged = bad_bits.flip_on_disk(disk, lambda kinds: kinds[number % len(kinds)], random)
            if part == "name" and not (disk == cluster.archive and path.name == "label"):  # That would need an operator.
                flip_name(path, random)
        dealer.strike([], disk=disk.name, kind=kind, part=part, moment=moment, restarts=restarts)
        if leader_killed and moment == "running":
            kill(dealer.leader())
        start(keepers)
    for _ in range(batches_first):
        clients.demand_progress("P8", f"after the flip of {dealer.name}")
    restart(dealer, order, restarts)

    clients.demand_progress("P8", f"after {dealer.name}")
    cluster.demand_level(f"after {dealer.name}", RECOVERY_S_MAX)
    if kind.startswith("chain/"):  # A member's journal or a cache may keep a bad bit where nothing is stored.
        is_mended = lambda: copies.contents(path.parent).get(path) != damaged
        dealer.record.demand("copies", f"{kind} on {disk.name} is mended after {dealer.name}", is_mended, RECOVERY_S_MAX)
    dealer.record.write(
        "bit", trial=number, kind=kind, part=part, disk=disk.name, moment=moment, restarts=restarts,
        leader_killed=leader_killed, order=" ".join(node.name for node in order),
    )  # fmt: skip


def flip_name(path, random):
    name = os.fsencode(path.name)
    flips = (name[:at] + bytes([name[at] ^ 1 << bit]) + name[at + 1 :] for at in range(len(name)) for bit in range(8))
    others = [path.with_name(os.fsdecode(flip)) for flip in flips if b"/" not in flip and b"\0" not in flip]
    path.rename(random.choice([other for other in others if not other.exists()]))


def restart(dealer, order, how):
    if how == "together":
        kill(order)
    for node in order:
        if how == "when all work":  # As the chart does.
            dealer.record.demand("P8", f"every copy works in {dealer.name}", dealer.cluster.ledger_is_whole, RECOVERY_S_MAX)
            kill([node], signal.SIGTERM)
        else:
            time.sleep(dealer.random.uniform(0, 1.5))
            kill([node])
        node.start()


if __name__ == "__main__":
    sys.exit(main())
