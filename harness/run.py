#!/usr/bin/env python3
"""Runs a local cluster through seeded faults under load, records what its clients see, and checks the record."""

import argparse
import json
import math
import os
import resource
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
from fnmatch import fnmatch
from pathlib import Path
from random import Random

import batches
import faults
import meter
import network
import operations
import partial_faults
import queues
import streams
import trials
from api import Api
from clients import RECOVERY_S_MAX, Clients
from cluster import Cluster
from record import Record

ROOT = Path(__file__).resolve().parent.parent
LONG = {
    "payments": 64,
    "workers": 16,
    "worker_memory": 191,
    "backlog_max": 8,
    "members": 3,
    "spot_percent": 50,
    "trials": 5,
    "batches": [40, 110, 150],
    "faults": ["*"],
    "queues": True,
    "streams": True,
}
SHORT = {
    "slices": 2, "rows_log2": 15, "workers": 4, "backlog_max": 3, "trials": 1, "batches": [3, 0, 0],
    "members": 3, "worker_memory": 130, "queues": False, "streams": False, "spot_percent": 0,
    "faults": [
        "worker-empty-disk", "worker-flip", "workers-all-stale", "worker-damaged-keys",
        "leader-depose", "cut-leader-in", "ledger-outvote-old", "ledger-two-old-disks",
        "bodies-damaged", "cut-waiting-leader", "everything-empty-disk", "strangers",
    ],
}  # fmt: skip


def main():
    options = parse()
    isolated = network.isolate()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    out = options.out.resolve() if options.out else Path(tempfile.mkdtemp(prefix="tutti-faults-"))
    out.mkdir(parents=True, exist_ok=True)
    if (out / "cluster").exists():
        sys.exit(f"{out} holds an earlier run: name another folder")
    record = Record(out / "record.jsonl")
    if not isolated:
        record.say("SKIPPING partitions and full disks: they need root, unshare, ip and nft")
    size = ("slices", "rows_log2") if options.slices else ("payments",)  # Given only payments, Tutti picks the shape.
    passed_on = (*size, "sizes", "workers", "worker_memory", "spot_percent")
    flags = [f"--{name.replace('_', '-')}={getattr(options, name)}" for name in passed_on]
    flags += ["--threads=1", "--coordinators=3", f"--coordinator-flag=--backlog-max={options.backlog_max}"]
    # So small a job keeps its cadence on one worker. Without a floor, only the loss of all would bring refusals.
    flags.append(f"--coordinator-flag=--workers-needed={math.ceil(options.workers * 3 / 4)}")
    if options.members:
        flags.append(f"--members={options.members}")
    if bucket := options.bucket and partial_faults.Bucket():
        os.environ.update(bucket.env)
    tutti = options.tutti.resolve()
    poisons = [*faults.POISONS, *(queues.POISONS if options.queues else [])]
    if any(fnmatch(name, pattern) for name in poisons for pattern in options.faults):
        tutti = tutti.with_name(f"{tutti.name}-poisoned")
        flags.append("--coordinator-flag=--check-time=5")
    cluster = Cluster(tutti, out / "cluster", flags, record, isolated)
    cluster.tutti = options.tutti.resolve()  # Only the nodes need the poisoned program, which writes no blobs.
    try:
        cluster.adopt(bucket)
        exercise(cluster, options)
    finally:
        cluster.stop()
        shutil.rmtree(cluster.folder / "data", ignore_errors=True)
    python = ROOT / ".venv/bin/python"
    check = [python if python.exists() else sys.executable, ROOT / "harness/check.py", out / "record.jsonl"]
    verdict = subprocess.run(check + [options.known_issue] * bool(options.known_issue))
    if verdict.returncode or options.out:
        print(f"The record and the nodes' logs are in {out}")
    else:
        shutil.rmtree(out)
    return verdict.returncode


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    # Takes minutes, so that CI can run it. Off, since it tries few faults. Turn it on for a quick check. The time
    # that it saves was not measured: journal/fault-harness.md.
    parser.add_argument("--short", action="store_true", help="a small cluster and a few faults, as in CI")
    parser.add_argument("--known-issue", metavar="REGEX", help="pass only if there are violations, and all match this")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--tutti", type=Path, default=ROOT / "target/release/tutti")
    parser.add_argument("--out", type=Path, help="keep the record and the logs here")
    parser.add_argument("--faults", nargs="+", metavar="PATTERN", help="only these, such as 'cut-*' (see faults.py)")
    parser.add_argument(
        "--batches", nargs=3, type=int, metavar=("CALM", "WORKER_FAULTS", "ALL_FAULTS"), help="at least"
    )
    parser.add_argument(
        "--every", type=float, metavar="SECONDS", help="between batches [default: 1.5 calm waits, or 4 with queues; at least 1]"
    )
    parser.add_argument("--worker-memory", type=int, metavar="MIB", help="tight, so that passing it would show")
    parser.add_argument("--queues", action=argparse.BooleanOptionalAction, help="three more queues (see queues.py)")
    parser.add_argument("--members", type=int, choices=(0, 3, 5), help="with 0, the archive is a folder")
    parser.add_argument("--bucket", action="store_true", help="keep the archive in an S3 server, as 'bucket-*' needs")
    parser.add_argument("--streams", action=argparse.BooleanOptionalAction, help="slow uploads too (see streams.py)")
    parser.add_argument("--spot-percent", type=int, help="of the workers join by token, as 'spot-*' and 'zone-*' need")
    parser.add_argument("--sizes", type=int, default=1, help="of the first keys; with several, batches differ in size")
    for name in ("payments", "slices", "rows-log2", "workers", "backlog-max", "trials"):
        parser.add_argument(f"--{name}", type=int)
    parser.set_defaults(**SHORT if "--short" in sys.argv else LONG)
    options = parser.parse_args()
    if bool(options.slices) != bool(options.rows_log2):
        parser.error("give both --slices and --rows-log2, or neither")
    if options.bucket:
        options.members = 0
    return options


def exercise(cluster, options):
    record, keys = cluster.record, cluster.folder / "keys"
    record.write(
        "run", seed=options.seed, urls=cluster.urls, key=(keys / "verifying-keys.txt").read_text().strip(), local=True,
        backlog_max=options.backlog_max, cores=len(os.sched_getaffinity(0)), argv=sys.argv[1:], short=options.short,
        worker_memory_mib=int(cluster.workers[0].flag("memory")),
        workers_needed=int(cluster.coordinators[0].flag("workers-needed")),
    )  # fmt: skip
    capacity = json.loads((keys / "manifest.json").read_text())["params"]["capacity"]
    fills = range(1, capacity + 1) if options.sizes > 1 else ()
    supply = batches.Supply(batches.generated(cluster.tutti, cluster.folder, keys, options.seed, fills), record)
    if fills:
        supply.slices_min = 1
    clients = Clients(Api(cluster.urls, cluster.token, record), supply, record, options.seed)
    decks = ("workers", "others", "queues")
    dealers = [faults.Dealer(cluster, clients, Random(f"{options.seed}/{deck}")) for deck in decks]
    dealers[0].name = "the start"
    if dealers[0].demand_ready() and record.demand(
        "P8", "the ledger is whole", cluster.ledger_is_whole, RECOVERY_S_MAX
    ):
        if any(name.startswith("keys-") for name in chosen(faults.OTHER_FAULTS | faults.OPERATIONS, cluster, options)):
            slices = operations.make_key_sets(cluster, clients.status()["circuit"]["params"])
            supply.slices_min = min(supply.slices_min, slices)
        clients.start(every_s=1)
        clients.spawn(meter.watch_usage, cluster, clients.stopped)
        clients.helpers.append(clients.spawn(clients.reread))
        run_trials(dealers[0], options)
        if options.queues:
            queues.add_all(dealers[2], clients.status()["circuit"]["params"])
        for each in [clients, *cluster.tenants.values()] if options.streams else []:
            each.helpers.append(each.spawn(streams.keep_streaming, each))
        run_storm(*dealers, options)
    record.enter("healed")
    for node in cluster.nodes:
        node.start()
    for tenant in cluster.tenants.values():
        tenant.sending.clear()
    for each in [*cluster.tenants.values(), clients]:
        each.finish()
    for name, stranger in cluster.strangers.items():
        stranger.follow(cluster.tenants[name].record)


def run_trials(dealer, options):
    dealer.record.enter("trials")
    waits = [trials.metered(dealer, "calm")]
    for _ in range(options.trials):
        waits.append(trials.metered(dealer, "calm"))
        trials.metered(dealer, "kill", waits[-1])
        trials.metered(dealer, "freeze", waits[-1])
    if options.trials:
        trials.metered(dealer, "stall", waits[-1])
        dealer.record.enter("chain")
        trials.chain(dealer)
        dealer.record.enter("overload")
        trials.overload(dealer, options.backlog_max)
        dealer.record.enter("outage")
        trials.outage(dealer)
    calm_waits = 4 if options.queues else 1.5  # The other queues together bring as much work again, and more.
    dealer.clients.every_s = options.every or max(1, calm_waits * statistics.median(waits))
    dealer.record.write("pace", every_s=dealer.clients.every_s)


def chosen(names, cluster, options):
    is_asked = lambda name: any(fnmatch(name, pattern) for pattern in options.faults)
    return [name for name in names if is_asked(name) and faults.can_play(name, cluster)]


def run_storm(worker_dealer, other_dealer, queue_dealer, options):
    cluster, clients = worker_dealer.cluster, worker_dealer.clients
    worker_deck, other_deck = (chosen(deck, cluster, options) for deck in (faults.WORKER_FAULTS, faults.OTHER_FAULTS))
    queue_deck, everyone = chosen(queues.QUEUE_FAULTS, cluster, options), [clients, *cluster.tenants.values()]

    def begin(phase, count):
        for each in everyone:
            each.sending.clear()
        for each in everyone:
            each.quiesce()
        for node in cluster.nodes:  # What "old" disks will hold.
            if node.role != "ledger" or not node.old_disk.exists():
                node.keep_copy_of_disk()
        cluster.record.enter(phase)
        for each in everyone:
            each.sending.set()
        goal = clients.sent + count
        return lambda: clients.sent >= goal

    calm, with_worker_faults, with_all_faults = options.batches
    cluster.record.demand(
        "P1", "the calm batches are sent", begin("calm", calm), RECOVERY_S_MAX + 5 * calm * clients.every_s
    )
    for name in chosen(queues.NEIGHBOURS, cluster, options):
        begin(name, 0)
        if not queue_dealer.play_one(name):
            return
    if chosen(["rolling-restart"], cluster, options):
        begin("rolling restart", 0)
        trials.rolling_restart(worker_dealer)
    if worker_deck and (with_worker_faults or not other_deck):
        if not worker_dealer.play(worker_deck, begin("worker faults", with_worker_faults)):
            return
    if planned := chosen(faults.OPERATIONS, cluster, options):
        begin("operations", 0)
        if not all(map(other_dealer.play_one, planned)):
            return
    if other_deck:
        enough, over = begin("all faults", with_all_faults), []
        decks = [(worker_dealer, worker_deck), (queue_dealer, queue_deck)]
        beside = [clients.spawn(dealer.play, deck, lambda: over) for dealer, deck in decks if deck]
        other_dealer.play(other_deck, enough)
        over.append(True)
        for thread in beside:
            thread.join()


if __name__ == "__main__":
    sys.exit(main())
