"""One bad bit amid other faults: in a ledger member's database, or in the leader's memory. See also `bits.py`."""

import os
import re
import signal
from contextlib import suppress
from pathlib import Path

import database
from batches import Batch
from clients import RECOVERY_S_MAX
from cluster import Node, kill, start

WINDOW_BYTES = 32


def flip_in_database(member, random):
    """Flips one bit in one entry's key or value. Each kind of entry is as likely as any other. Returns the key."""
    member.signal(signal.SIGSTOP)
    with open(member.disk / "etcd/member/snap/db", "r+b", buffering=0) as file:
        content = file.read()
        entries = database.live_entries(content)
        kind = random.choice(sorted({entry.kind for entry in entries}))
        entry = random.choice([entry for entry in entries if entry.kind == kind])
        at = file.seek(random.choice(entry.parts[random.choice(["key", "value"])]))
        file.write(bytes([content[at] ^ 1 << random.randrange(8)]))
    member.signal(signal.SIGCONT)
    return entry.key.decode(errors="replace")


def flip_in_file(path: Path, at: int, bit: int) -> None:
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << bit]), at)


def flip_in_body(member: Node, body: bytes) -> None:
    """Leaves a member with no sound copy of this body."""
    for path in member.chunks_of(body):
        with suppress(FileNotFoundError):  # It was from a try that got no id.
            flip_in_file(path, path.stat().st_size // 2, 0)


def in_ledger(dealer):
    """With the guards awake and no repair, the members are then restarted in any order, at once or after some batches."""
    cluster, random = dealer.cluster, dealer.random
    [member] = dealer.member()
    dealer.strike([member], key=flip_in_database(member, random))
    if random.random() < 0.5:
        dealer.clients.demand_progress("bits", f"with a bad bit on {member.name}")
    for node in random.sample(cluster.ledgers, len(cluster.ledgers)):
        kill([node], signal.SIGTERM)
        node.start()
        dealer.record.demand("bits", "the ledger is whole with no operator", cluster.ledger_is_whole, RECOVERY_S_MAX)


def flip_in_memory(node, text, random):
    """Flips the same bit in each copy of `text`, as if it had flipped before it was copied. Returns how many there are."""
    offset, copies = random.randrange(len(text)), 0
    flipped = bytes([text[offset] ^ 1 << random.randrange(8)])
    node.signal(signal.SIGSTOP)
    with open(f"/proc/{node.pid}/mem", "r+b", buffering=0) as memory:
        maps = Path(f"/proc/{node.pid}/smaps").read_text()
        for begin, end, resident in re.findall(r"^(\w+)-(\w+) rw.*?^Rss: +(\d+)", maps, re.MULTILINE | re.DOTALL):
            if int(resident):
                begin = memory.seek(int(begin, 16))
                for found in re.finditer(re.escape(text), memory.read(int(end, 16) - begin)):
                    memory.seek(begin + found.start() + offset)
                    copies += memory.write(flipped)
    node.signal(signal.SIGCONT)
    return copies


def in_leader(held_batch, dealer, offsets_of=Batch.distinctive_offsets):
    """A bit of a saved batch flips in the leader's memory. The workers restart, so that they get their inputs from there."""
    clients, workers = dealer.clients, dealer.cluster.workers
    with held_batch(dealer) as (batch, batch_id):
        [leader] = dealer.leader()
        at = dealer.random.choice(offsets_of(batch))
        dealer.strike([leader], offset=at, copies=flip_in_memory(leader, batch.body[at : at + WINDOW_BYTES], dealer.random))
        kill(workers)
        start(workers)
    has_ended = lambda: clients.last_finished >= batch_id
    dealer.record.demand("bits", f"batch {batch_id} has its outcome", has_ended, RECOVERY_S_MAX)
