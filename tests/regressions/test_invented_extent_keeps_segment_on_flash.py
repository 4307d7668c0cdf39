"""A segment with an extent that its writer never appended counts as damaged, and never drains from flash.

With --control the second extent is appended too.
"""

import os
import time

from guard_scenarios import create_key, open_cluster
from native_client import NativeClient
from verdict import IS_CONTROL, require_promise

DATASET = "/bl/p1/scan1"
ROW_BYTES = 4000
DRAIN_TIMEOUT_S = 30


def test_invented_extent_keeps_segment_on_flash():
    with open_cluster("--sites=1", "--flash-size=32MiB") as cluster:
        cluster.run_command("mkdir", "-p", DATASET)
        client = NativeClient(cluster, create_key(cluster, "--write", "/bl/p1"))
        empty_fraction = cluster.get_status()["capacity_used_fraction"]
        location = client.open_segment(DATASET)
        first_extent = client.append_row(location, os.urandom(ROW_BYTES))
        if IS_CONTROL:
            second_extent = client.append_row(location, os.urandom(ROW_BYTES))
        else:
            second_extent = {**first_extent, "chunk_offset": first_extent["cell_size"]}
        for name, extent in (("first", first_extent), ("second", second_extent)):
            write = {"path": f"{DATASET}/{name}", "extents": [extent], "size": ROW_BYTES, "publishes": True}
            client.apply_mutation(DATASET, write_file={**write, "checksum": extent["data_checksum"]})
        # The segment may drain between two samples.
        cluster.wait_for_status(
            lambda status: status["undrained_bytes"] > 0 or status["capacity_used_fraction"] > empty_fraction,
            "the segment is counted",
        )
        deadline = time.monotonic() + DRAIN_TIMEOUT_S
        while (undrained_bytes := cluster.get_status()["undrained_bytes"]) != 0 and time.monotonic() < deadline:
            time.sleep(0.5)
        expected = f"undrained_bytes=0 within {DRAIN_TIMEOUT_S} s"
        require_promise(undrained_bytes == 0, expected, f"undrained_bytes={undrained_bytes}")
