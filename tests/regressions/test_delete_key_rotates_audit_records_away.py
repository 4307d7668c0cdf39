"""Failed deletions by a key of one proposal push another key's record out of all audit files. Writes 1.2 GB."""

import itertools
import time

from guard_scenarios import create_key, open_cluster
from native_client import NativeClient
from verdict import IS_CONTROL, require_promise

DATASET = "/bl/p1/scan1"


def test_delete_key_rotates_audit_records_away():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("mkdir", "-p", DATASET)
        client = NativeClient(cluster, create_key(cluster, "--delete", "/bl/p1"))
        shard_id = client.get_shard_id(DATASET)
        other_path = next(
            f"{path}/frame"
            for index in itertools.count()
            if client.get_shard_id(path := f"/other/p2/scan{index}") == shard_id
        )
        cluster.put_bytes(other_path, b"frame")
        cluster.run_command("rm", other_path)
        path = DATASET + ("/" + "\x01" * 250) * 16  # Each byte takes 6 in JSON.
        start_time = time.monotonic()
        for _ in range(1 if IS_CONTROL else 500):
            mutation = {"client_id": client.client_id, "dataset_path": DATASET, "delete_file": {"path": path}}
            mutations = [{**mutation, "request_serial": next(client.request_serials)} for _ in range(100)]
            client.call_leader(DATASET, "Mutate", {"mutations": mutations})
        duration_s = time.monotonic() - start_time
        logs = [log for server in cluster.get_servers() for log in server.state_directory.glob("audit.log*")]
        is_recorded = any(other_path.encode() in log.read_bytes() for log in logs)
        require_promise(
            is_recorded,
            "the deletion in p2 is still recorded",
            f"recorded: {is_recorded}, after {duration_s:.0f} s of failed deletions in p1",
        )
