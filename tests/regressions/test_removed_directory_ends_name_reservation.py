"""A name that a successful `close` has reserved goes to another client once its directory was removed.

Deleting the directory's only other object through S3 removes it. The bytes of the mount go to `.recovered/`, and no
call reports that. --control leaves out the deletion.
"""

import ctypes
import mmap
import os

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"
PATH = f"{DATASET}/frames/frame"
CONTENT = b"bytes of the mount"
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p


def test_removed_directory_ends_name_reservation():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.put_bytes(f"{DATASET}/frames/old", b"old")
        descriptor = os.open(mount.get_path(PATH), os.O_RDWR | os.O_CREAT)
        size = ctypes.c_size_t(os.write(descriptor, CONTENT))
        address = LIBC.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        os.close(descriptor)
        if not IS_CONTROL:
            create_s3_client(cluster).delete_object(Bucket="mx1", Key="p1/scan/frames/old")
        put = cluster.run_command("put", "-", PATH, stdin=b"other bytes", expected_status=None)
        assert LIBC.munmap(ctypes.c_void_p(address), size) == 0
        wait_until(lambda: cluster.run_command("stat", PATH, expected_status=None).returncode == 0, "PATH exists", 30)
        content = cluster.get_bytes(PATH)
        require_promise(content == CONTENT, f"put fails, and {CONTENT}", f"exit status {put.returncode}, and {content}")
