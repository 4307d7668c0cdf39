"""One Mutate request of a read-only key commits a command that no replica of the shard can parse, also after a restart.
"""

import contextlib
import itertools
import subprocess
import time

from guard_scenarios import create_key, open_cluster
from local_cluster import run_paldera
from native_client import NativeClient, RpcError, encode_message, encode_varint
from site_checks import list_exited_servers
from verdict import IS_CONTROL, require_promise

DATASET = "/bl/p1/scan1"
# Protocol Buffers parses 100 levels. A Mutation is at level 1 of the request, but at level 3 of the shard's command.
NESTING_DEPTH = 97 if IS_CONTROL else 99
UNKNOWN_FIELD_NUMBER = 1000


def test_nested_unknown_fields_halt_shard():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("mkdir", "-p", DATASET)
        key = create_key(cluster, "--read", "/bl/p1")
        client = NativeClient(cluster, key)
        shard_id = client.get_shard_id(DATASET)
        other_path = next(
            f"{path}/frame"
            for index in itertools.count()
            if client.get_shard_id(path := f"/other/p2/scan{index}") == shard_id
        )
        cluster.put_bytes(other_path, b"frame")
        mutation = encode_message(
            "Mutation", {"client_id": 1, "dataset_path": DATASET, "discard_draft": {"draft_id": 1}}
        )
        mutation += encode_varint(UNKNOWN_FIELD_NUMBER << 3 | 3) * NESTING_DEPTH  # Start of a group.
        mutation += encode_varint(UNKNOWN_FIELD_NUMBER << 3 | 4) * NESTING_DEPTH  # End of a group.
        client.call_leader(DATASET, "RenewDrafts", {})  # Finds the leader.
        try:
            print(client.call_leader(DATASET, "Mutate", {"mutations": [mutation]}, retry_duration_s=0))
        except (RpcError, OSError) as error:
            print(f"Mutate: {error!r}")
        exited_counts = []
        for attempt in range(3):
            time.sleep(10)
            exited_servers = list_exited_servers(cluster)
            exited_counts.append(len(exited_servers))
            for server in exited_servers:
                print(server.name, server.read_log().splitlines()[-1])
            if not exited_servers or attempt == 2:
                break
            with contextlib.suppress(subprocess.TimeoutExpired):
                run_paldera("cluster", "up", cluster.directory, expected_status=None, timeout_s=30)
        try:
            is_readable = cluster.get_bytes(other_path, expected_status=None, timeout_s=20) == b"frame"
        except subprocess.TimeoutExpired:
            is_readable = False
        require_promise(
            not any(exited_counts) and is_readable,
            "no server exits, and the file of another beamline stays readable",
            (
                f"exited servers of {len(client.addresses)}, after the request and after each `cluster up`:"
                f" {exited_counts}; readable: {is_readable}"
            ),
        )
