"""A client commits a row with a wrong checksum for one parity cell. Its segment is never compacted.

The other nine files of the segment are purged. With --control the checksum is right.
"""

import contextlib
import os

from guard_scenarios import create_key, open_cluster
from local_cluster import wait_until
from native_client import NativeClient
from verdict import IS_CONTROL, require_promise

DATASET = "/bl/p1/scan"
FILE_COUNT = 10
CELL_BYTES = 16384
COMPACTION_TIMEOUT_S = 25


def write_segment(client):
    """Store the files 0 to FILE_COUNT - 1 in one segment, and seal it."""
    length = FILE_COUNT * CELL_BYTES
    row = client.prepare_row(os.urandom(CELL_BYTES * client.data_count))
    location = client.open_segment(DATASET, minimum_length=length, requested_length=length)
    for index in range(FILE_COUNT):
        extent = client.append_row(location, row)
        if index == 0 and not IS_CONTROL:
            extent["cell_checksums"][-1] ^= 1
        write = {"path": f"{DATASET}/{index}", "size": row.length, "checksum": extent["data_checksum"]}
        client.apply_mutation(DATASET, write_file={**write, "extents": [extent], "publishes": True})
    client.release_segment(DATASET, location, length)


def get_segment_id(cluster):
    return cluster.run_json_lines_command("admin", "locate", f"{DATASET}/0")[0]["segment"]


def test_wrong_parity_checksum_prevents_compaction():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("mkdir", "-p", DATASET)
        write_segment(NativeClient(cluster, create_key(cluster, "--write", DATASET)))
        segment_id = get_segment_id(cluster)
        cluster.run_command("rm", *(f"{DATASET}/{index}" for index in range(1, FILE_COUNT)))
        cluster.run_command("admin", "purge", DATASET, "--yes")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: get_segment_id(cluster) != segment_id, "the row has moved", COMPACTION_TIMEOUT_S)
        is_compacted = get_segment_id(cluster) != segment_id
        require_promise(is_compacted, "the segment is compacted", f"is_compacted={is_compacted}")
