"""A staged file with many small dirty rows fails for good when larger writes evict those rows.

A program writes a short header into each of 10,000 slots of 1 MiB, calls `fsync`, and then fills some slots. The
eviction stores every small row again, so that one version has over 8,192 extents, and the shard refuses it.
--control closes and reopens the file between the two passes.
"""

import os

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

SLOT_BYTES = 1 << 20
SLOT_COUNT = 10_000
FILLED_SLOT_COUNT = 400


def test_evicted_rows_exceed_extent_limit_of_staged_version():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, "-o", "threads=2") as mount:
        cluster.run_command("stage", "/mx1/p1/work")
        path = mount.get_path("/mx1/p1/work/slots.dat")
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        for index in range(SLOT_COUNT):
            os.pwrite(descriptor, b"header", index * SLOT_BYTES)
        os.fsync(descriptor)
        if IS_CONTROL:
            os.close(descriptor)
            descriptor = os.open(path, os.O_WRONLY)
        errors = []
        try:
            for index in range(SLOT_COUNT, SLOT_COUNT + FILLED_SLOT_COUNT):
                os.pwrite(descriptor, b"data", (index + 1) * SLOT_BYTES - 4096)
        except OSError as error:
            errors.append(error)
        try:
            os.close(descriptor)
        except OSError as error:
            errors.append(error)
        require_promise(
            not errors, "every write and the close succeed", f"{errors} {mount.read_log().splitlines()[1:2]}"
        )
