"""A key without any read grant reads a closed file that another process stored with that key."""

import os
import random
import time

from guard_scenarios import create_key, open_cluster, run_with_key
from native_client import NativeClient, RpcError
from verdict import IS_CONTROL, require_promise

DATASET = "/bl/p1/scan1"


def test_write_only_key_reads_closed_files():
    content = os.urandom(4000)
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("mkdir", "-p", "/bl/p1")
        key = create_key(cluster, "--write", "/bl")
        writer_key = create_key(cluster, "--write", "/bl") if IS_CONTROL else key
        run_with_key(cluster, writer_key, "put", "-", f"{DATASET}/frame", stdin=content, expected_status=0)
        assert run_with_key(cluster, key, "get", f"{DATASET}/frame", "-").returncode != 0
        time.sleep(8)  # The segment is sealed after 5 s without a commit.
        client = NativeClient(cluster, key)
        size = client.call_leader(DATASET, "LookUp", {"path": f"{DATASET}/frame"})["entry"]["size"]
        previous_segment_id = (
            client.open_segment(DATASET)["segment"]["segment_id"] - 1
        )  # Serial numbers are consecutive.
        extent = {"length": size, "segment_id": previous_segment_id, "cell_size": -(-size // client.data_count)}
        extent["cell_checksums"] = [0] * (client.data_count + client.parity_count)
        draft_id = random.getrandbits(63) + 1
        expected = "no byte of the closed file, for which the key has no read grant"
        try:
            write = {
                "path": f"{DATASET}/other",
                "draft_id": draft_id,
                "creates_draft": True,
                "extents": [extent],
                "size": size,
            }
            client.apply_mutation(DATASET, write_file=write)
            layout = client.call_leader(DATASET, "GetLayout", {"dataset_path": DATASET, "draft_id": draft_id})["layout"]
            downloaded = client.read_layout(layout)
        except RpcError as error:
            require_promise(True, expected, str(error))
            return
        require_promise(
            downloaded != content, expected, f"{len(downloaded)} bytes, equal to the file: {downloaded == content}"
        )
