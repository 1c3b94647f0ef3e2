"""Batches for keys with blobs, and a stranger who rebuilds the state from the blobs of the proven ones.

See docs/building/blobs.md.
"""

import json
import shutil
import struct
from pathlib import Path

import record
from checksums import without_checksum

ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001  # Of BLS12-381's scalar field.
POINT_BYTES = 32


def public_inputs(body, payment_offsets):
    """The point, the value there of the payments' polynomial, and their count."""
    payments = [struct.unpack_from(">IIQ", body, at) for at in payment_offsets]
    records = [sender + (receiver << 24) + (amount << 48) + (1 << 126) for sender, receiver, amount in payments]
    words = [low + (high << 127) for low, high in zip(records[::2], [*records[1::2], 0])]
    point = int.from_bytes(body[-POINT_BYTES:], "big")
    value = sum(word * pow(point, power, ORDER) for power, word in enumerate(words)) % ORDER
    return [f"0x{number:064x}" for number in (point, value, len(records))]


class Stranger:
    """Has the first state and each batch's blobs, and nothing else of the packer's."""

    def __init__(self, cluster, folder, keys):
        self.cluster, self.folder, self.state = cluster, Path(folder), f"--state={folder}/stranger.state"
        self.places = {}  # For each payments hash, the place of the batch that ends with it.
        cluster.command("generate", f"--dir={folder}", f"--keys={keys}", "--seed=0", "--fill=0", f"--out={folder}/empty")
        shutil.copy(self.folder / "generator.state", self.folder / "stranger.state")

    def keep_blobs(self, bodies):
        for place, body in enumerate(bodies):
            for suffix in ("blobs", "blobs.json"):
                (self.folder / f"next-batch.{suffix}").rename(self.folder / f"{place}.{suffix}")
            self.places["0x" + without_checksum(body)[-POINT_BYTES - 36 : -POINT_BYTES - 4].hex()] = place
            yield body

    def follow(self, queue_record):
        """Takes the state through every proof in the record. Where a client has rewound, it first goes there too."""
        events = (event for event in record.read(queue_record.whole.file.name) if event.get("queue") == queue_record.queue)
        outcomes = {event["outcome"]["batch_id"]: event["outcome"] for event in events if event["event"] == "outcome"}
        applied = 0
        for batch_id, outcome in sorted(outcomes.items()):
            inputs = outcome.get("public_inputs")
            if not inputs or not int(inputs[-1], 16):  # It failed, or is empty and has no blobs.
                continue
            place = self.places[inputs[3]]
            if place < applied:
                self.cluster.command("payments", "rewind", self.state, f"--back={applied - place}")
            files = [self.folder / f"{each}.blobs" for each in range(min(applied, place), place + 1)]
            root = json.loads(self.cluster.command("payments", "rebuild", self.state, *map(str, files)))["root"]
            applied = place + 1
            openings = json.loads((self.folder / f"{place}.blobs.json").read_text())["blobs"]
            hashes, values = ([blob[field] for blob in openings] for field in ("versioned_hash", "value"))
            queue_record.write("rebuilt", batch_id=batch_id, root=root, versioned_hashes=hashes, values=values)
