"""Compares a read of a file that is open on the reader's mount with the states that its writer gives it.

`mount_call.write_file` appends the bytes from `hole_size` on, and then fills the hole. A read consists of several
requests, so each byte may be from another moment.
"""

from __future__ import annotations

from typing import Any

from .mount_call import get_hole_size

BLOCK_BYTES = 4096


def compare_open_file(read_content: bytes, written_content: bytes) -> dict[str, Any]:
    """Return the record of a read for `is_state_of_open_file`."""
    hole_size, wrong_byte_count = get_hole_size(len(written_content)), 0
    for start in range(0, min(len(read_content), len(written_content)), BLOCK_BYTES):
        block, written_block = read_content[start : start + BLOCK_BYTES], written_content[start : start + BLOCK_BYTES]
        if block == written_block or (start + BLOCK_BYTES <= hole_size and block == bytes(BLOCK_BYTES)):
            continue
        wrong_byte_count += sum(
            byte != written_byte and (byte != 0 or offset >= hole_size)
            for offset, (byte, written_byte) in enumerate(zip(block, written_block), start)
        )
    return {
        "is_open": True,
        "size": len(read_content),
        "written_size": len(written_content),
        "wrong_byte_count": wrong_byte_count,
        "has_bytes_in_hole": bool(read_content[:hole_size].strip(b"\0")),
    }


def is_state_of_open_file(record: dict[str, Any]) -> bool:
    """A reader sees the writes in their order, so a byte in the hole implies that the file has its final size."""
    if record.get("wrong_byte_count") != 0:
        return False
    size, written_size = record["size"], record["written_size"]
    if record["has_bytes_in_hole"]:
        return bool(size == written_size)
    return bool(size == 0 or get_hole_size(written_size) < size <= written_size)
