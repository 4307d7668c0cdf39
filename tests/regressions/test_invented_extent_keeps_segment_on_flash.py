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
# The shard's log is on flash too, and grows by about 0.001. The segment with the padding takes 0.008.
MAX_LOG_FRACTION = 0.0025
PADDING_CELL_BYTES = 65_536
PADDING_ROW_COUNT = 7
BASELINE_INTERVAL_S = 3


def fetch_baseline_status(cluster):
    """Return a status in which the shards' logs, which a new site is still creating, have stopped growing."""
    status = cluster.get_status()
    for _ in range(30):
        time.sleep(BASELINE_INTERVAL_S)
        previous_status, status = status, cluster.get_status()
        if status["flash_used_fraction"] == previous_status["flash_used_fraction"]:
            return status
    raise TimeoutError("flash_used_fraction of the empty site keeps changing")


def measure_flash(cluster, empty_status):
    """Return undrained_bytes, and the increase of flash_used_fraction since `empty_status`."""
    status = cluster.get_status()
    return status["undrained_bytes"], status["flash_used_fraction"] - empty_status["flash_used_fraction"]


def is_drained(undrained_bytes, added_fraction):
    return undrained_bytes == 0 and added_fraction <= MAX_LOG_FRACTION


def publish_extent(client, index, extent):
    write = {"path": f"{DATASET}/frame{index}", "extents": [extent], "size": extent["length"], "publishes": True}
    client.apply_mutation(DATASET, write_file={**write, "checksum": extent["data_checksum"]})


def test_invented_extent_keeps_segment_on_flash():
    with open_cluster("--sites=1", "--flash-size=32MiB") as cluster:
        cluster.run_command("mkdir", "-p", DATASET)
        client = NativeClient(cluster, create_key(cluster, "--write", "/bl/p1"))
        empty_status = fetch_baseline_status(cluster)
        empty_fraction = empty_status["capacity_used_fraction"]
        padding_row = client.prepare_row(os.urandom(client.data_count * PADDING_CELL_BYTES))
        first_row, second_row = (client.prepare_row(os.urandom(ROW_BYTES)) for _ in range(2))
        location = client.open_segment(DATASET, minimum_length=(PADDING_ROW_COUNT + 1) * PADDING_CELL_BYTES)
        # Each publication restarts the segment's idle timeout.
        for index in range(PADDING_ROW_COUNT):
            publish_extent(client, index, client.append_row(location, padding_row))
        first_extent = client.append_row(location, first_row)
        publish_extent(client, PADDING_ROW_COUNT, first_extent)
        if IS_CONTROL:
            second_extent = client.append_row(location, second_row)
        else:
            second_extent = {**first_extent, "chunk_offset": first_extent["chunk_offset"] + first_extent["cell_size"]}
        publish_extent(client, PADDING_ROW_COUNT + 1, second_extent)
        # The segment may drain between two samples.
        cluster.wait_for_status(
            lambda status: status["undrained_bytes"] > 0 or status["capacity_used_fraction"] > empty_fraction,
            "the segment is counted",
        )
        deadline = time.monotonic() + DRAIN_TIMEOUT_S
        while not is_drained(*(usage := measure_flash(cluster, empty_status))) and time.monotonic() < deadline:
            time.sleep(0.5)
        expected = f"undrained_bytes=0 and the flash_used_fraction of the empty site within {DRAIN_TIMEOUT_S} s"
        require_promise(is_drained(*usage), expected, f"undrained_bytes={usage[0]} added_fraction={usage[1]}")
