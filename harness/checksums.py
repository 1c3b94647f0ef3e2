"""A batch's file ends with a checksum, which hides where its last field is. See docs/internals/batch-file.md."""

MAGIC, MAGIC_WITHOUT_CHECKSUM, CHECKSUM_BYTES = b"tutti/b2", b"tutti/b1", 32


def without_checksum(body: bytes) -> bytes:
    """The same batch in the form whose bytes can be changed."""
    return MAGIC_WITHOUT_CHECKSUM + body[len(MAGIC) : -CHECKSUM_BYTES] if body.startswith(MAGIC) else body
