"""A key that may write a staging dataset, and read only a part of it, reads another key's file outside that part."""

import os
import random

import pytest

from guard_scenarios import create_key, open_cluster, run_with_key
from native_client import DRAFT_KIND_STAGED, NativeClient, RpcError
from verdict import IS_CONTROL, require_promise

DATASET = "/bl/p1/work"


def test_staged_draft_reads_file_outside_grant():
    secret = os.urandom(3000)
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("mkdir", "-p", "/bl/p1")
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(f"{DATASET}/private/result", secret)
        key = create_key(cluster, "--write", DATASET, "--read", f"{DATASET}/public")
        assert run_with_key(cluster, key, "get", f"{DATASET}/private/result", "-").returncode != 0
        client = NativeClient(cluster, key)
        draft_id = random.getrandbits(63) + 1
        with pytest.raises(RpcError, match="needs a read grant"):
            client.apply_mutation(DATASET, open_staged_file={"path": f"{DATASET}/private/result", "draft_id": draft_id})
        # The key gets the lease while the file lies inside its grant.
        cluster.run_command("mv", f"{DATASET}/private", f"{DATASET}/public")
        client.apply_mutation(DATASET, open_staged_file={"path": f"{DATASET}/public/result", "draft_id": draft_id})
        cluster.run_command("mv", f"{DATASET}/public", f"{DATASET}/private")
        draft_path = f"{DATASET}/private/result" if IS_CONTROL else f"{DATASET}/public/x"
        expected = "no byte of private/result, for which the key has no read grant"
        try:
            write = {"path": draft_path, "draft_id": draft_id, "draft_kind": DRAFT_KIND_STAGED, "size": len(secret)}
            client.apply_mutation(DATASET, write_file=write)
            layout = client.call_leader(DATASET, "GetLayout", {"dataset_path": DATASET, "draft_id": draft_id})["layout"]
            content = client.read_layout(layout)
        except RpcError as error:
            require_promise(True, expected, str(error))
            return
        require_promise(content != secret, expected, f"{len(content)} bytes, equal to the file: {content == secret}")
