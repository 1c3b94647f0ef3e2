"""Batches of payments, good and bad. The offsets are those of docs/internals/batch-file.md, "The batch file"."""

import itertools
import queue
import struct
import subprocess
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from random import Random

import blobs
from checksums import without_checksum

CHECKPOINT_AT, CHECKPOINT_BYTES, COUNT_AT, PAYMENT_BYTES, END_BYTES = 32, 64, 96, 116, 4
NOTE = bytes.fromhex("fffffffe")
POISON_LETTERS = {"abort": ord("a"), "loop": ord("l")}
LOWEST_BYTE_OF = {"amount": 15, "nonce": 19, "signature": 115}


@dataclass
class Batch:
    name: str
    body: bytes
    has_blobs: bool = False

    @property
    def start(self):
        return self.body[CHECKPOINT_AT : CHECKPOINT_AT + CHECKPOINT_BYTES]

    @property
    def end(self):
        at = self.end_of_checkpoints()
        return self.body[at - CHECKPOINT_BYTES : at]

    def end_of_checkpoints(self) -> int:
        if self.body.startswith(NOTE, COUNT_AT):
            return max((end for _, end in sections(self.body)), default=COUNT_AT)
        return len(without_checksum(self.body)) - END_BYTES - (blobs.POINT_BYTES if self.has_blobs else 0)

    def distinctive_offsets(self):
        """Where words lie that no earlier batch has: the signatures, and the last checkpoint."""
        signatures = [at + PAYMENT_BYTES - 32 for at in payment_offsets(self.body)]
        end = len(without_checksum(self.body)) - END_BYTES
        return [*signatures[:2], end - 64, end - 32]


def generated(tutti, folder, keys, seed, fills=()):
    """Fresh batches for ever, each following on from the last. `folder` keeps the generator's state.

    Each batch is full, unless there are `fills` to draw its count of payments from.
    """
    out, random = Path(folder) / "next-batch", Random(seed)
    for n in itertools.count():
        flags = [f"--dir={folder}", f"--keys={keys}", f"--seed={seed * 1_000_000 + n}", f"--out={out}"]
        if fills:
            flags.append(f"--fill={random.choice(fills)}")
        made = subprocess.run([tutti, "generate", *flags], capture_output=True, text=True, start_new_session=True)
        if made.returncode:
            raise RuntimeError(f"tutti generate failed: {made.stderr}")
        yield out.read_bytes()


def stored(folder):
    """The files of a folder, in the order that they were made in: 1, 2, … 10."""
    return (path.read_bytes() for path in sorted(Path(folder).iterdir(), key=lambda p: (len(p.name), p.name)))


class Supply:
    """Makes batches ahead of need, and tells the record what each is before anyone sends it."""

    def __init__(self, bodies, record, has_blobs=False):
        self.has_blobs = has_blobs
        self.slices_min = 2  # A marker for a slice that the keys lack would poison nothing.
        self.record, self.ready, self.serial, self.last = record, queue.Queue(16), itertools.count(), None
        threading.Thread(target=self.fill, args=(bodies,), daemon=True).start()

    def fill(self, bodies):
        try:
            for n, body in enumerate(bodies):
                self.ready.put(self.describe(body, "valid", place=n, public_inputs=self.public_inputs(body)))
        finally:
            while True:
                self.ready.put(None)

    def valid(self):
        """The next batch, or None once there are no more."""
        batch = self.ready.get()
        self.last = batch or self.last
        return batch

    def aside(self, body):
        """A valid batch from another chain of states."""
        return self.describe(body, "valid", public_inputs=self.public_inputs(body))

    def empty(self, checkpoint, random):
        """A valid batch of no payments, which starts and ends at any checkpoint."""
        point = random.randrange(blobs.ORDER).to_bytes(blobs.POINT_BYTES, "big") if self.has_blobs else b""
        return self.aside(without_checksum(self.last.body)[:CHECKPOINT_AT] + checkpoint + bytes(END_BYTES) + point)

    def invalid(self, random, original=None):
        """Well formed, with one bit of one payment changed. By default it is a copy of the last valid batch."""
        body = bytearray(without_checksum((original or self.last).body))
        payment, at = random.choice(list(enumerate(payment_offsets(body))))
        flaw = random.choice(list(LOWEST_BYTE_OF))
        body[at + LOWEST_BYTE_OF[flaw]] ^= 1
        return self.describe(body, "invalid", payment=payment, flaw=flaw, public_inputs=self.public_inputs(body))

    def poisoned(self, how, random):
        """The last valid batch, with the marker at which `tutti-poisoned` goes wrong in one of the first two slices."""
        victim = random.randrange(min(2, self.slices_min))
        body = self.last.body + b"POISON" + bytes([POISON_LETTERS[how], victim])
        return self.describe(body, "poisoned", flaw=how, slice=victim, public_inputs=self.public_inputs(self.last.body))

    def refusable(self, random):
        """A batch that must not be saved, and the length to claim for it."""
        body = self.last.body
        count = 2**32 - (3 if body.startswith(NOTE, COUNT_AT) else 2)  # A batch with a note has 2^32 - 2 there already.
        kind, flaw, body, length = random.choice([
            ("malformed", "empty", b"", None),
            ("malformed", "noise", random.randbytes(random.randrange(1, len(body))), None),
            ("malformed", "cut short", body[: random.randrange(1, len(body))], None),
            ("malformed", "trailing bytes", body + b"\0", None),
            ("malformed", "a root outside the field", body[:CHECKPOINT_AT] + b"\xff" + body[CHECKPOINT_AT + 1 :], None),
            ("foreign", "another circuit", body[:8] + b"random".ljust(16, b"\0") + body[24:], None),
            ("foreign", "another chain", body[:24] + random.randbytes(8) + body[32:], None),
            ("oversized", "a terabyte", body[:4096], 1 << 40),
            ("miscounted", f"{count} payments", body[:COUNT_AT] + count.to_bytes(4, "big") + body[COUNT_AT + 4 :], None),
        ])  # fmt: skip
        return self.describe(body, kind, flaw=flaw), length

    def describe(self, body, kind, **facts):
        batch = Batch(f"{kind}-{next(self.serial)}", bytes(body), self.has_blobs)
        if "public_inputs" in facts:
            facts["payments"] = len(list(payment_offsets(body)))
        self.record.write("batch", name=batch.name, kind=kind, bytes=len(body), **facts)
        return batch

    def public_inputs(self, body):
        batch = Batch("", bytes(body), self.has_blobs)
        checkpoints = ["0x" + (batch.start + batch.end)[at : at + 32].hex() for at in range(0, 128, 32)]
        return checkpoints + (blobs.public_inputs(without_checksum(body), payment_offsets(body)) if self.has_blobs else [])


def payment_offsets(body):
    return (at for payments, _ in sections(body) for at in payments)


def sections(body: bytes) -> Iterator[tuple[range, int]]:
    """Where each section's payments lie, and where its checkpoint ends, in a batch such as `tutti generate` makes."""
    at = COUNT_AT
    while body[at : at + END_BYTES] != bytes(END_BYTES):
        if body.startswith(NOTE, at):
            at += 8 + int.from_bytes(body[at + 4 : at + 8], "big")
            continue
        payments, body_bytes, words = struct.unpack_from(">III", body, at)
        at += 12
        offsets = range(at, at + payments * PAYMENT_BYTES, PAYMENT_BYTES)
        at += body_bytes
        bitmap_bytes = (words + 7) // 8
        repeats = sum(byte.bit_count() for byte in body[at : at + bitmap_bytes])
        at += bitmap_bytes + 4 * repeats + 32 * (words - repeats) + CHECKPOINT_BYTES
        yield offsets, at
