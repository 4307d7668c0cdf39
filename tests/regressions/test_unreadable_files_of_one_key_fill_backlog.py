"""A key commits files whose rows it never appended. They stay in the backlog, which then refuses every beamline.

The key deletes each file, so the quota of its proposal does not stop it. The control commits holes instead of rows.
"""

import os
import time

from guard_scenarios import create_key, open_cluster
from native_client import NativeClient, RpcError
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan1"
CELL_BYTES = 65_536
STALL_TIMEOUT_S = 5  # A full backlog refuses files once it has not shrunk for this long.
MAX_FILE_COUNT = 300  # Each has one row of 4 cells, so together they exceed the backlog limit.


def commit_and_delete_unappended_file(client, path):
    location = client.open_segment(DATASET, minimum_length=CELL_BYTES)
    extent = {
        "length": client.data_count * CELL_BYTES,
        "segment_id": location["segment"]["segment_id"],
        "cell_size": CELL_BYTES,
        "cell_checksums": [0] * (client.data_count + client.parity_count),
    }
    write = {"path": path, "size": extent["length"], "extents": [] if IS_CONTROL else [extent], "publishes": True}
    client.apply_mutation(DATASET, write_file=write)
    client.release_segment(DATASET, location, CELL_BYTES)
    client.apply_mutation(DATASET, delete_file={"path": path})


def test_unreadable_files_of_one_key_fill_backlog():
    with open_cluster("--backlog-limit=50MB") as cluster:
        cluster.run_command("mkdir", "-p", DATASET)
        cluster.run_command("admin", "proposal", "quota", "/mx1/p1", "5MB")
        client = NativeClient(cluster, create_key(cluster, "--write", "/mx1/p1", "--delete", "/mx1/p1"))
        try:
            for index in range(MAX_FILE_COUNT):
                commit_and_delete_unappended_file(client, f"{DATASET}/frame{index}")
        except RpcError as error:
            print(f"file {index} was refused: {error}")
        time.sleep(STALL_TIMEOUT_S + 3)
        process = cluster.run_command(
            "put", "-", "/mx2/p2/scan1/frame", stdin=os.urandom(400_000), expected_status=None
        )
        require_promise(
            process.returncode == 0,
            "another beamline stores a file",
            f"put exited with {process.returncode}: {process.stderr}",
        )
