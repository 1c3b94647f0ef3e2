"""Damage amid other faults: on the disk of one of the ledger's copies, or in the leader's memory. See also `bits.py`."""

import re
import signal
from pathlib import Path

import copies
from batches import Batch
from clients import RECOVERY_S_MAX
from cluster import kill, start

WINDOW_BYTES = 32


def kind_of(path):
    """A file's path without its numbers and hashes."""
    return re.sub(r"\b[0-9a-f]{8,}\b|\d+", "*", str(path))


def flip_on_disk(folder, choose_kind, random):
    """Flips one bit in a file of the chosen kind. Returns that kind, the file, and what it then holds."""
    files = {path: content for path, content in sorted(copies.contents(folder).items()) if content}
    kind = choose_kind(sorted({kind_of(path.relative_to(folder)) for path in files}))
    path = random.choice([path for path in files if kind_of(path.relative_to(folder)) == kind])
    damaged, at, mask = bytearray(files[path]), random.randrange(len(files[path])), 1 << random.randrange(8)
    damaged[at] ^= mask
    copies.flip(path, at, bytes([mask]))
    return kind, path, bytes(damaged)


def on_disk(group, dealer):
    """Each kind of file is as likely. With no operator, the group is then restarted in any order, at once or later."""
    cluster, random, nodes = dealer.cluster, dealer.random, group(dealer)
    victim = random.choice(nodes)
    dealer.strike([victim], kind=flip_on_disk(victim.disk, random.choice, random)[0])
    if random.random() < 0.5:
        dealer.clients.demand_progress("bits", f"with a bad bit on {victim.name}")
    for node in random.sample(nodes, len(nodes)):
        kill([node], signal.SIGTERM)
        node.start()
        dealer.record.demand("bits", "the ledger is whole with no operator", cluster.ledger_is_whole, RECOVERY_S_MAX)


def demand_copies(dealer, batch):
    """A copy that was not among the first to save a body must get it too. Returns some bytes by which to find the body."""
    at = dealer.random.choice(batch.distinctive_offsets())
    text = batch.body[at : at + WINDOW_BYTES]
    all_have_it = lambda: all(copies.places_of(text, disk) for disk in dealer.cluster.disks())
    dealer.record.demand("copies", "every copy has the waiting body", all_have_it, RECOVERY_S_MAX)
    return text


def in_bodies(held_batch, dealer):
    """A waiting body is ruined in every copy but one, and each copy has a turn. Then one bit flips in them all.

    The coordinators and workers are dead meanwhile, so the body has to be read from a disk. A ruined copy that the next
    leader prefers must not hide the sound one.
    """
    cluster, clients = dealer.cluster, dealer.clients
    dealer.strike(cluster.coordinators + cluster.ledgers)
    for spared in [*cluster.disks(), None]:
        with held_batch(dealer) as (batch, batch_id):
            text = demand_copies(dealer, batch)
            kill(cluster.coordinators + cluster.workers)
            for disk in set(cluster.disks()) - {spared}:
                for path, at in copies.places_of(text, disk):
                    copies.flip(path, at, b"\x5a" * WINDOW_BYTES if spared else b"\x01")
            start(cluster.coordinators + cluster.workers)
            what = f"batch {batch_id} is proven " + (f"from the copy in {spared.name}" if spared else "with a bad bit")
            dealer.record.demand("copies", what, lambda: batch_id in clients.proven, RECOVERY_S_MAX)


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
