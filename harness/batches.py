"""Batches of payments, good and bad. The offsets are those of docs/payments.md, "The batch file"."""

import itertools
import queue
import struct
import subprocess
import threading
from dataclasses import dataclass
from pathlib import Path

COUNT_AT, CHECKPOINT_AT, CHECKPOINT_BYTES, PAYMENT_BYTES = 32, 36, 64, 116
POISON_LETTERS = {"abort": ord("a"), "loop": ord("l")}
LOWEST_BYTE_OF = {"amount": 15, "nonce": 19, "signature": 115}


@dataclass
class Batch:
    name: str
    body: bytes

    @property
    def start(self):
        return self.body[CHECKPOINT_AT : CHECKPOINT_AT + CHECKPOINT_BYTES]

    @property
    def end(self):
        return self.body[-CHECKPOINT_BYTES:]


def generated(tutti, folder, keys, seed):
    """Fresh batches for ever, each following on from the last. `folder` keeps the generator's state."""
    out = Path(folder) / "next-batch"
    for n in itertools.count():
        flags = [f"--dir={folder}", f"--keys={keys}", f"--seed={seed * 1_000_000 + n}", f"--out={out}"]
        made = subprocess.run([tutti, "generate", *flags], capture_output=True, text=True, start_new_session=True)
        if made.returncode:
            raise RuntimeError(f"tutti generate failed: {made.stderr}")
        yield out.read_bytes()


def stored(folder):
    """The files of a folder, in the order that they were made in: 1, 2, … 10."""
    return (path.read_bytes() for path in sorted(Path(folder).iterdir(), key=lambda p: (len(p.name), p.name)))


class Supply:
    """Makes batches ahead of need, and tells the record what each is before anyone sends it."""

    def __init__(self, bodies, record):
        self.record, self.ready, self.serial, self.last = record, queue.Queue(16), itertools.count(), None
        threading.Thread(target=self.fill, args=(bodies,), daemon=True).start()

    def fill(self, bodies):
        try:
            for n, body in enumerate(bodies):
                self.ready.put(self.describe(body, "valid", place=n, public_inputs=public_inputs(body)))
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
        return self.describe(body, "valid", public_inputs=public_inputs(body))

    def invalid(self, random, original=None):
        """Well formed, with one bit of one payment changed. By default it is a copy of the last valid batch."""
        body = bytearray((original or self.last).body)
        payment, at = random.choice(list(enumerate(payment_offsets(body))))
        flaw = random.choice(list(LOWEST_BYTE_OF))
        body[at + LOWEST_BYTE_OF[flaw]] ^= 1
        return self.describe(body, "invalid", payment=payment, flaw=flaw, public_inputs=public_inputs(body))

    def poisoned(self, how, random):
        """The last valid batch, with the marker at which `tutti-poisoned` goes wrong in one of the first two slices."""
        victim = random.randrange(2)
        body = self.last.body + b"POISON" + bytes([POISON_LETTERS[how], victim])
        return self.describe(body, "poisoned", flaw=how, slice=victim, public_inputs=public_inputs(self.last.body))

    def refusable(self, random):
        """A batch that must not be saved, and the length to claim for it."""
        body = self.last.body
        kind, flaw, body, length = random.choice([
            ("malformed", "empty", b"", None),
            ("malformed", "noise", random.randbytes(random.randrange(1, len(body))), None),
            ("malformed", "cut short", body[: random.randrange(1, len(body))], None),
            ("malformed", "trailing bytes", body + b"\0", None),
            ("malformed", "a root outside the field", body[:CHECKPOINT_AT] + b"\xff" + body[CHECKPOINT_AT + 1 :], None),
            ("foreign", "another circuit", body[:8] + b"random".ljust(16, b"\0") + body[24:], None),
            ("foreign", "another chain", body[:24] + random.randbytes(8) + body[32:], None),
            ("oversized", "a terabyte", body[:4096], 1 << 40),
            ("miscounted", "2^32 - 1 payments", body[:COUNT_AT] + b"\xff" * 4 + body[CHECKPOINT_AT:], None),
        ])  # fmt: skip
        return self.describe(body, kind, flaw=flaw), length

    def describe(self, body, kind, **facts):
        batch = Batch(f"{kind}-{next(self.serial)}", bytes(body))
        if "public_inputs" in facts:
            [facts["payments"]] = struct.unpack_from(">I", body, COUNT_AT)
        self.record.write("batch", name=batch.name, kind=kind, bytes=len(body), **facts)
        return batch


def public_inputs(body):
    batch = Batch("", bytes(body))
    return ["0x" + (batch.start + batch.end)[at : at + 32].hex() for at in range(0, 128, 32)]


def payment_offsets(body):
    at = CHECKPOINT_AT + CHECKPOINT_BYTES
    while at < len(body):
        payments, body_bytes, words = struct.unpack_from(">III", body, at)
        at += 12
        yield from range(at, at + payments * PAYMENT_BYTES, PAYMENT_BYTES)
        at += body_bytes
        bitmap_bytes = (words + 7) // 8
        repeats = sum(byte.bit_count() for byte in body[at : at + bitmap_bytes])
        at += bitmap_bytes + 4 * repeats + 32 * (words - repeats) + CHECKPOINT_BYTES
