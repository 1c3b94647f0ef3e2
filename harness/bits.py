#!/usr/bin/env python3
"""Flips one bit in one ledger member's database or bodies, sends more batches, and restarts the members, many times over.

Each cluster's clients are recorded, and the record is judged against every promise. Exits 0 only if all hold.
"""

import argparse
import os
import re
import shutil
import signal
import statistics
import struct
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
import database
import faults
import network
import operations
import promises
import record
from api import Api
from clients import RECOVERY_S_MAX, Clients
from cluster import CHECKSUM_BYTES, Cluster, Node, kill, start
from history import History

ROOT = Path(__file__).resolve().parent.parent
BACKLOG_MAX, KEEP_OUTCOMES, BATCH_EVERY_S = 8, 15, 2.5
FLAGS = [
    *("--slices=2", "--rows-log2=15", "--workers=2", "--threads=1", "--coordinators=3"),
    f"--coordinator-flag=--backlog-max={BACKLOG_MAX}",
    f"--coordinator-flag=--keep-outcomes={KEEP_OUTCOMES}",
    "--coordinator-flag=--no-archive",  # A replay would hide a write that the guards have lost.
]
PARTS = {"value": 4, "key": 2, "counters": 1, "revision": 1, "element": 1}
CHUNK_PARTS = ["bytes", "bytes", "checksum", "name"]
CHUNK_SHARE = 0.2
# "guard asleep" lets the damage act for longer: until the restarts begin.
MOMENTS = {"running": 3, "guard asleep": 2, "all stopped": 1}
RESTARTS = {"when all work": 2, "hastily": 1, "together": 1}
# The frozen verifier takes seconds for each proof, so it gets only the last few of each cluster.
PROOFS_VERIFIED = 3
FINDING = re.compile(r"copy is damaged|(holds|replaced) a damaged copy")
COLUMNS = "trial kind part member moment leader_killed restarts order found_s passed".split()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=1000)
    parser.add_argument("--first", type=int, default=0, help="the first trial's number, which is its seed")
    parser.add_argument("--each", type=int, default=25, help="trials on one cluster")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="clusters at once")
    parser.add_argument("--chunk-share", type=float, default=CHUNK_SHARE, help="the share of flips that hit a body's file")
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
        flags.append(f"--chunk-share={options.chunk_share}")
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
        found = Counter(trial[column] for trial in trials if trial["found_s"] is not None)
        for value, count in sorted(Counter(trial[column] for trial in trials).items()):
            print(f"{column} {value}: {count} trials, and a guard named the damage in {found[value]}")
    if times := [trial["found_s"] for trial in trials if trial["moment"] == "running" and trial["found_s"] is not None]:
        print(f"A running guard took {statistics.median(times):.1f} s at the median, and {max(times):.1f} s at most")


def run_cluster(options):
    network.isolate()  # Where that is allowed, no other cluster can take a port while its node restarts.
    notes = record.Record(options.out / "record.jsonl")
    cluster = Cluster(options.tutti, options.out / "cluster", FLAGS, notes, isolated=False)
    try:
        cluster.adopt(members=3)
        exercise(cluster, range(options.first, options.first + options.trials), options.chunk_share)
    finally:
        cluster.stop()
    history = History(record.read(options.out / "record.jsonl"))
    violations = [violation for promise in promises.CHECKS for violation in promise(history)]
    for node in cluster.coordinators:
        if "the ledger has gone back" in node.log.read_text(errors="replace"):
            violations.append(("P8", history.run, f"{node.name} took the ledger for one that has gone back"))
    history.events["outcome"] = history.events["outcome"][-PROOFS_VERIFIED:]
    violations += check.bad_proofs(history)
    for promise, event, text in violations:
        print(f"VIOLATION of {promise}, line {event['line']}, at {event['at']:.1f} s: {text}")
    return 1 if violations else 0


def exercise(cluster, numbers, chunk_share):
    notes, keys, seed = cluster.record, cluster.folder / "keys", numbers[0]
    notes.write(
        "run", seed=seed, urls=cluster.urls, key=(keys / "verifying-key.hex").read_text().strip(), local=True,
        backlog_max=BACKLOG_MAX, short=True, keep_outcomes=KEEP_OUTCOMES,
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
            trial(dealer, number, chunk_share)
    notes.enter("healed")
    clients.finish()


def write_rare_records(dealer):
    """Has the ledger hold what batches alone would not put there: a revocation, and a second set of keys."""
    operations.ask_until(dealer, "revocation", "/v1/workers/a-stranger/revoke?force=true", 200)
    operations.make_key_sets(dealer.cluster, dealer.clients.status()["circuit"]["params"])
    operations.ask_until(dealer, "keys", "/v1/keys/smaller/add", 204)


def trial(dealer, number, chunk_share):
    cluster, clients, random = dealer.cluster, dealer.clients, dealer.random
    draw = lambda weights: random.choices(list(weights), list(weights.values()))[0]
    member, order = random.choice(cluster.ledgers), random.sample(cluster.ledgers, len(cluster.ledgers))
    part, moment, restarts = draw(PARTS), draw(MOMENTS), draw(RESTARTS)
    leader_killed, batches_first = random.random() < 0.3, random.randrange(3)

    with faults.held_batch(dealer) as (batch, _):
        is_in_chunk = faults.demand_copies(dealer, batch.body) and random.random() < chunk_share
        time.sleep(0.3)  # etcd writes its database a tenth of a second after its log.
        if moment == "all stopped":
            kill(cluster.ledgers)
        member.signal(signal.SIGSTOP)
        if is_in_chunk:
            kind, part = "chunk file", random.choice(CHUNK_PARTS)
            damage = flip_in_chunk(member, batch.body, part, random)
        else:
            kind, damage = flip(member, number, part, random)
        finding = Finding(member, clients)
        member.signal(signal.SIGCONT)
        if moment == "guard asleep":
            os.kill(member.pid, signal.SIGSTOP)
        dealer.strike([member], kind=kind, part=part, moment=moment, restarts=restarts)
        if leader_killed:
            leader = dealer.leader() if moment != "all stopped" else dealer.coordinator()
            kill(leader)
            start(leader)
        start(cluster.ledgers)
        if is_in_chunk and moment != "guard asleep":  # Once the batch is proven its files go, mended or not.
            is_mended = lambda: member.chunks_of(batch.body) and damage not in member.chunks().items()
            dealer.record.demand("copies", f"the chunk is replaced in {dealer.name}", is_mended, RECOVERY_S_MAX)
    for _ in range(batches_first):
        clients.demand_progress("P8", f"after the flip of {dealer.name}")
    member.signal(signal.SIGCONT)
    restart(dealer, order, restarts)

    demand = lambda what, condition: dealer.record.demand("copies", f"{what} after {dealer.name}", condition, RECOVERY_S_MAX)
    demand("the ledger is whole", cluster.ledger_is_whole)
    demand("no member holds the damage", lambda: not any(holds(node, damage) for node in cluster.ledgers))
    clients.demand_progress("P8", f"after {dealer.name}")
    dealer.record.write(
        "bit", trial=number, kind=kind, part=part, member=member.flag("member"), moment=moment, restarts=restarts,
        leader_killed=leader_killed, order="".join(node.flag("member") for node in order), found_s=finding.end(),
    )  # fmt: skip


def flip(member, number, part, random):
    """Flips a bit in an entry of the kind whose turn it is. Returns the kind, and the key and value if they have changed."""
    with open(database_of(member), "r+b", buffering=0) as file:
        content = file.read()
        entries = database.live_entries(content)
        kinds = sorted({entry.kind for entry in entries})
        kind = kinds[number % len(kinds)]
        entry = random.choice([entry for entry in entries if entry.kind == kind])
        at = random.choice(entry.parts[part])
        damaged = bytearray(content)
        damaged[at] ^= 1 << random.randrange(8)
        # etcd may be moving the page just now, so each copy of the record gets the flip.
        whole = range(entry.parts["revision"].start, entry.parts["value"].stop)
        copies = re.finditer(re.escape(content[whole.start : whole.stop]), content)
        for offset in [found.start() + at - whole.start for found in copies] if at in whole else [at]:
            os.pwrite(file.fileno(), damaged[at : at + 1], offset)
    key, value = (bytes(damaged[entry.parts[name].start : entry.parts[name].stop]) for name in ("key", "value"))
    return kind, (key, value) if part in ("key", "value") else None


def flip_in_chunk(member: Node, body: bytes, part: str, random: Random) -> tuple[Path, bytes] | None:
    """Flips a bit in one of a body's files, or in its name. Returns the file and its content, if that has changed."""
    paths = member.chunks_of(body)
    path = random.choice([path for path in paths if path.stem == paths[-1].stem])  # Earlier tries got no id.
    if part == "name":
        name = os.fsencode(path.name)
        flips = (name[:at] + bytes([name[at] ^ 1 << bit]) + name[at + 1 :] for at in range(len(name)) for bit in range(8))
        path.rename(path.with_name(os.fsdecode(random.choice([flip for flip in flips if b"/" not in flip]))))
        return None
    places = range(CHECKSUM_BYTES) if part == "checksum" else range(CHECKSUM_BYTES, path.stat().st_size)
    bad_bits.flip_in_file(path, random.choice(places), random.randrange(8))
    return path, path.read_bytes()


def holds(member, damage):
    """Whether a member has this damage among its live entries or its chunks, or cannot be read now."""
    member.signal(signal.SIGSTOP)
    try:
        entries = database.live_entries(database_of(member).read_bytes())
        return any((entry.key, entry.value) == damage for entry in entries) or damage in member.chunks().items()
    except (OSError, ValueError, LookupError, struct.error):
        return True
    finally:
        member.signal(signal.SIGCONT)


def database_of(member):
    return member.disk / "etcd/member/snap/db"


def restart(dealer, order, how):
    if how == "together":
        kill(order)
    for member in order:
        if how == "when all work":  # As the chart does.
            all_work = lambda: dealer.cluster.ledger("status", "--quick").returncode == 0
            dealer.record.demand("P8", f"every member works in {dealer.name}", all_work, RECOVERY_S_MAX)
            kill([member], signal.SIGTERM)
        else:
            time.sleep(dealer.random.uniform(0, 1.5))
            kill([member])
        member.start()


class Finding:
    """Times how long a guard takes, from now, to log that its copy is damaged."""

    def __init__(self, member, clients):
        self.log, self.offset, self.began = member.log, member.log.stat().st_size, time.monotonic()
        self.found_s, self.is_over = None, False
        self.thread = clients.spawn(self.watch)

    def watch(self):
        with open(self.log, errors="replace") as log:
            log.seek(self.offset)
            while self.found_s is None and not self.is_over:
                time.sleep(0.1)
                if FINDING.search(log.read()):
                    self.found_s = round(time.monotonic() - self.began, 1)

    def end(self):
        self.is_over = True
        self.thread.join()
        return self.found_s


if __name__ == "__main__":
    sys.exit(main())
