"""A staged file of p1 with the inode_number of a staged file of p2 becomes that file in a mount that serves both."""

import os

from guard_scenarios import create_key, open_cluster
from local_mount import open_mount
from native_client import NativeClient, RpcError, compute_checksum
from verdict import IS_CONTROL, require_promise


def test_inode_number_aliases_staged_file_of_other_proposal():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("mkdir", "-p", "/bl/p1", "/bl/p2")
        cluster.run_command("stage", "/bl/p1/work")
        cluster.run_command("stage", "/bl/p2/work")
        client = NativeClient(cluster, create_key(cluster, "--write", "/bl/p1"))
        with open_mount(cluster) as mount, open(mount.get_path("/bl/p2/work/log"), "wb", buffering=0) as log:
            log.write(b"bytes of p2\n")
            os.fsync(log.fileno())
            content = b"bytes of p1\n"
            write = {
                "path": "/bl/p1/work/log",
                "extents": [client.store_row("/bl/p1/work", content)],
                "size": len(content),
                "checksum": compute_checksum(content),
                "publishes": True,
                "inode_number": os.fstat(log.fileno()).st_ino + (1 if IS_CONTROL else 0),
            }
            try:
                client.apply_mutation("/bl/p1/work", write_file=write)
            except RpcError as error:
                require_promise(True, "separate files", str(error))
                return
            mounted_content = mount.get_path("/bl/p1/work/log").read_bytes()
            mount.get_path("/bl/p1/work/log").write_bytes(b"new bytes of p1\n")
        got = (mounted_content, cluster.get_bytes("/bl/p1/work/log"), cluster.get_bytes("/bl/p2/work/log"))
        expected = (content, b"new bytes of p1\n", b"bytes of p2\n")
        require_promise(got == expected, f"(read of p1, then stored p1, stored p2) = {expected}", got)
