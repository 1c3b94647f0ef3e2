"""The live records in a ledger member's database, which is a bbolt file. It knows no key of the ledger's by name."""

import re
import struct
from dataclasses import dataclass

PAGE_BYTES, HEADER_BYTES, ELEMENT_BYTES = 4096, 16, 16
BRANCH = 1
REVISION_BYTES = 17  # One more marks a deletion.
KEY_FIELD, VALUE_FIELD = 1, 5


@dataclass
class Entry:
    """One version of one key. Each of `parts` is a range of the file."""

    key: bytes
    value: bytes
    parts: dict

    @property
    def kind(self):
        """The key without its numbers and hashes."""
        return re.sub(r"[0-9a-f]{8,}", "*", self.key.decode(errors="replace"))


def live_entries(file):
    """The latest version of each key that has not been deleted. `file` is the database's bytes."""
    _, root = max((number(file, page + 64, "Q"), number(file, page + 32, "Q")) for page in (0, PAGE_BYTES))
    [bucket] = [value for _, name, value in leaves(file, root * PAGE_BYTES) if file[name.start : name.stop] == b"key"]
    page = number(file, bucket.start, "Q") * PAGE_BYTES or bucket.start + HEADER_BYTES
    entries = {}
    for element, revision, record in leaves(file, page):
        fields = protobuf_fields(file, record)
        key = fields[KEY_FIELD]
        name = file[key.start : key.stop]
        if len(revision) > REVISION_BYTES:
            entries.pop(name, None)
            continue
        value = fields[VALUE_FIELD]
        parts = {
            "value": value,
            "key": key,
            "counters": range(key.stop, value.start),
            "revision": range(revision.start, key.start),
            "element": element,
        }
        entries[name] = Entry(name, file[value.start : value.stop], parts)
    return list(entries.values())


def leaves(file, page):
    """Where each element of a tree lies, and its key and its value."""
    kind, count = struct.unpack_from("=HH", file, page + 8)
    for index in range(count):
        at = page + HEADER_BYTES + index * ELEMENT_BYTES
        if kind == BRANCH:
            yield from leaves(file, number(file, at + 8, "Q") * PAGE_BYTES)
        else:
            _, offset, key_bytes, value_bytes = struct.unpack_from("=IIII", file, at)
            key = range(at + offset, at + offset + key_bytes)
            yield range(at, at + ELEMENT_BYTES), key, range(key.stop, key.stop + value_bytes)


def protobuf_fields(file, record):
    """Where the fields that hold bytes lie."""
    fields, at = {}, record.start
    while at < record.stop:
        tag, at = varint(file, at)
        length, at = varint(file, at)
        if tag & 7 == 2:
            fields[tag >> 3] = range(at, at + length)
            at += length
    return fields


def varint(file, at):
    value = shift = 0
    while True:
        value |= (file[at] & 0x7F) << shift
        at, shift = at + 1, shift + 7
        if file[at - 1] < 0x80:
            return value, at


def number(file, at, form):
    return struct.unpack_from("=" + form, file, at)[0]
