"""One name that is deleted and created again with other bytes, while every interface reads it at both sites (I10)."""

from __future__ import annotations

import itertools
import random
import threading

from .history import COMMAND_LINE, EXIT_NOT_FOUND, PRIMARY, SITES
from .recorder import Recorder

# Equal sizes, so that a cache cannot tell the versions apart by size.
VERSION_BYTES = 70_001
# The polynomial of CRC-64/XZ with its leading term, in the bit order of the data.
CRC_POLYNOMIAL = 0xC96C5795D7870F42 << 1 | 1
CRC_POLYNOMIAL_BYTES = 9


def make_colliding_content(content: bytes, offset: int) -> bytes:
    """Return other bytes with the size and the CRC-64/XZ of `content`, by adding the polynomial at `offset`."""
    return (int.from_bytes(content, "little") ^ CRC_POLYNOMIAL << 8 * offset).to_bytes(len(content), "little")


def rebind_name(
    recorder: Recorder, path: str, generator: random.Random, interval_s: float, is_stopping: threading.Event
) -> None:
    """The writes use the command line: a gateway could execute an abandoned request after a later one."""
    content = generator.randbytes(VERSION_BYTES)
    while not is_stopping.wait(interval_s):
        colliding_content = make_colliding_content(content, generator.randrange(VERSION_BYTES - CRC_POLYNOMIAL_BYTES))
        content = generator.choice([colliding_content, generator.randbytes(VERSION_BYTES)])
        while recorder.record_put(COMMAND_LINE, path, content, kind="rebind").exit_status != 0:
            if is_stopping.wait(1):
                return
        # North comes first, because it is the site that may lag.
        for site, interface in itertools.product(reversed(SITES), recorder.transfer_interfaces):
            recorder.record_get(interface, site, path).kind = "reread"
        while recorder.record_command("unbind", PRIMARY, path, "rm", path).exit_status not in (0, EXIT_NOT_FOUND):
            if is_stopping.wait(1):
                return
