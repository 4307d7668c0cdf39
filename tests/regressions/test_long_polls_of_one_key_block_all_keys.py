"""Pending ReadEvents calls of one read-only key take a server's whole request memory, so it answers no other key."""

import contextlib
import itertools
import subprocess
import time

from guard_scenarios import create_key, open_cluster, run_with_key
from native_client import Connection, NativeClient, encode_message
from verdict import IS_CONTROL, require_promise

DATASET = "/bl/p1/scan1"
CONNECTION_COUNT = 3
POLLS_PER_CONNECTION = 1000 if IS_CONTROL else 22000  # Each counts as about 4 KiB, of rpc_memory / 8 = 256 MiB.


def test_long_polls_of_one_key_block_all_keys():
    with open_cluster("--sites=1") as cluster:
        cluster.put_bytes(f"{DATASET}/frame", b"frame")
        key = create_key(cluster, "--read", "/bl/p1")
        client = NativeClient(cluster, key)
        shard_id = client.get_shard_id(DATASET)
        other_path = next(
            f"{path}/frame"
            for index in itertools.count()
            if client.get_shard_id(path := f"/other/p2/scan{index}") == shard_id
        )
        cluster.put_bytes(other_path, b"frame")
        other_key = create_key(cluster, "--read", "/other/p2")
        client.call_leader(DATASET, "RenewDrafts", {})  # Finds the leader.
        poll = {
            "shard_id": shard_id,
            "dataset_path": DATASET,
            "from_sequence": 100,
            "limit": 1,
            "wait_ns": 600 * 10**9,
        }
        request = encode_message("ReadEvents.Request", poll)
        connections = [Connection(client.addresses[client.leader_ids[shard_id]], key) for _ in range(CONNECTION_COUNT)]
        for connection in connections:
            connection.socket.settimeout(5)
            with contextlib.suppress(OSError):
                for _ in range(POLLS_PER_CONNECTION):
                    connection.send_request("ReadEvents", request, timeout_s=700)
        time.sleep(2)

        def download_other_file():
            start_time = time.monotonic()
            try:
                result = run_with_key(cluster, other_key, "get", other_path, "-", timeout_s=80)
            except subprocess.TimeoutExpired:
                return False, "no result after 80 s"
            return (
                result.stdout == b"frame",
                (
                    f"exit status {result.returncode} after {time.monotonic() - start_time:.0f} s"
                    f" {result.stderr.decode().strip()}"
                ),
            )

        holds, outcome = download_other_file()
        if not holds:
            for connection in connections:
                connection.reader.close()
                connection.socket.close()
            revocation = cluster.run_command("key", "revoke", key["access_key"], expected_status=None, timeout_s=80)
            outcome += (
                f"; after the connections are closed and `key revoke` exits with {revocation.returncode}:"
                f" {download_other_file()[1]}"
            )
        require_promise(holds, "a key of another beamline reads its file", outcome)
