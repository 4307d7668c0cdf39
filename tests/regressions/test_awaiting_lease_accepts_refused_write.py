"""On a mount without a read grant, an append that follows ESTALE from ftruncate() reports success and is discarded.

The open gets a lease that awaits a truncation, and only close() reports EACCES. --control omits the ftruncate().
"""

import contextlib
import errno
import os

import pytest
from guard_scenarios import create_key, open_cluster
from local_cluster import make_environment, make_key_variables
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/job/log"


def test_awaiting_lease_accepts_refused_write():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", "/mx1/p1/job")
        cluster.put_bytes(PATH, b"first version")
        key = create_key(cluster, "--write", "/mx1/p1")
        with open_mount(cluster, *MOUNT_ARGUMENTS, env=make_environment(make_key_variables(key))) as mount:
            with open(mount.get_path(PATH), "ab", buffering=0) as file:
                create_s3_client(cluster).put_object(Bucket="mx1", Key="p1/job/log", Body=b"second version")
                if not IS_CONTROL:
                    with pytest.raises(OSError, match=os.strerror(errno.ESTALE)):
                        file.truncate(0)
            written_bytes = None
            with contextlib.suppress(PermissionError), open(mount.get_path(PATH), "ab", buffering=0) as file:
                written_bytes = file.write(b"line")
            assert cluster.get_bytes(PATH) == b"second version"
            require_promise(written_bytes is None, "write() fails with EACCES", f"{written_bytes=}")
