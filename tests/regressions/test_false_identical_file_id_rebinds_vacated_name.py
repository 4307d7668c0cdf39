"""A key claims that a server has compared its bytes with a deleted file's, and binds the name to other bytes.

They have the same size and checksum. North has not acknowledged the deletion. The control omits the claim.
"""

import contextlib

from guard_scenarios import create_key, open_cluster
from native_client import NativeClient, RpcError, compute_checksum
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan1"
PATH = f"{DATASET}/frame"
OLD_CONTENT = bytes(100)
NEW_CONTENT = (0x192D8AF2BAF0E1E85).to_bytes(100, "little")  # The generator polynomial of CRC-64/XZ.


def test_false_identical_file_id_rebinds_vacated_name():
    assert compute_checksum(NEW_CONTENT) == compute_checksum(OLD_CONTENT)
    with open_cluster() as cluster:
        cluster.put_bytes(PATH, OLD_CONTENT)
        cluster.run_command("wait", "--remote-safe", PATH)
        client = NativeClient(cluster, create_key(cluster, "--read", DATASET, "--write", DATASET))
        entry = client.call_leader(DATASET, "LookUp", {"path": PATH})["entry"]
        cluster.cut_wan()
        cluster.run_command("rm", PATH)
        write = {
            "path": PATH,
            "size": entry["size"],
            "checksum": entry["checksum"],
            "extents": [client.store_row(DATASET, NEW_CONTENT)],
            "publishes": True,
            "identical_file_id": 0 if IS_CONTROL else entry["sequence"],
        }
        with contextlib.suppress(RpcError):
            client.apply_mutation(DATASET, write_file=write)
        process = cluster.run_command("get", PATH, "-", expected_status=None)
        require_promise(
            process.stdout != NEW_CONTENT,
            "the name has no other bytes while North serves the deleted file",
            f"get exited with {process.returncode} and returned {process.stdout[:9].hex()}...",
        )
