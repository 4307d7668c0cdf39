"""A key for /bl/p1 publishes an unreadable file in the dataset /bl, after which no new proposal of /bl replicates."""

import os
import random

from guard_scenarios import create_key, open_cluster, run_with_key
from native_client import DRAFT_KIND_ACKNOWLEDGED, NativeClient, RpcError
from verdict import IS_CONTROL, require_promise


def test_draft_of_one_proposal_stops_replication_of_beamline():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "-p", "/bl/p1")
        client = NativeClient(cluster, create_key(cluster, "--write", "/bl/p1"))
        # The entry of /bl/p1 is in the dataset /bl, which all proposals share.
        dataset_path, path = ("/bl/p1", "/bl/p1/file") if IS_CONTROL else ("/bl", "/bl/p1")
        draft_id = random.getrandbits(63) + 1
        try:
            extent = client.store_row(dataset_path, os.urandom(1000))
            if not IS_CONTROL:
                extent["data_checksum"] ^= 1
            write = {"path": path, "draft_id": draft_id, "creates_draft": True, "draft_kind": DRAFT_KIND_ACKNOWLEDGED}
            client.apply_mutation(dataset_path, write_file={**write, "extents": [extent], "size": 1000})
            client.call_leader(dataset_path, "RenewDrafts", {"draft_ids": [draft_id], "ends_leases": True})
        except RpcError as error:
            print(f"refused: {error}")
        names = [entry["path"] for entry in cluster.run_json_lines_command("ls", "/bl")]
        foreign_names = [name for name in names if name != "/bl/p1"]
        other_key = create_key(cluster, "--write", "/bl/p2", "--read", "/bl/p2")
        run_with_key(cluster, other_key, "put", "-", "/bl/p2/scan1/frame", stdin=b"frame", expected_status=0)
        wait = run_with_key(cluster, other_key, "wait", "--remote-safe", "--timeout", "40s", "/bl/p2/scan1/frame")
        print(
            wait.stderr.decode(),
            cluster.run_command("status").stdout.decode(),
            cluster.run_command("status", site="north").stdout.decode(),
        )
        require_promise(
            not foreign_names and wait.returncode == 0,
            "no entry in /bl besides p1, and the file of proposal p2 becomes remote-safe",
            f"additional entries {foreign_names}; `wait --timeout 40s` for the file of p2 exits with {wait.returncode}",
        )
