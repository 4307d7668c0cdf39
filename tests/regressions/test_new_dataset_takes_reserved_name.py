"""A new dataset takes a name that a mount has reserved in a proposal directory.

The file's only `close` returned 0 beside a mapping. After `munmap`, it is stored only as an incomplete recovered file.
With --control the reserved name is inside a dataset, so that the other client needs an ordinary directory.
"""

import ctypes
import mmap
import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

CONTENT = b"bytes of the mount"
PUBLICATION_DELAY_S = 3
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p


def check_reserved_name(missing_level_count):
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        path = (dataset if IS_CONTROL else dataset.parents[missing_level_count - 1]) / "calibration"
        store_path = mount.get_store_path(path)
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        size = ctypes.c_size_t(os.write(descriptor, CONTENT))
        address = LIBC.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        os.close(descriptor)
        write = cluster.run_command("put", "-", store_path + "/frame" * missing_level_count, expected_status=None)
        assert LIBC.munmap(ctypes.c_void_p(address), size) == 0
        time.sleep(PUBLICATION_DELAY_S)
        read = cluster.run_command("get", store_path, "-", expected_status=None)
        require_promise(
            read.stdout == CONTENT,
            "the reserved name has the bytes of the mount",
            f"put has exit status {write.returncode}; get has exit status {read.returncode}: {read.stderr!r}",
        )


def test_new_dataset_takes_reserved_name():
    check_reserved_name(missing_level_count=1)


def test_new_proposal_takes_reserved_name():
    check_reserved_name(missing_level_count=2)
