"""After `finish --aborted`, the `close` of a mapped file returns 0 if an earlier `close` has reserved its name.

No call reports that the name never appears. With --control there is no earlier `close`.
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


def test_close_of_reserved_file_hides_aborted_dataset():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        path = mount.create_dataset() / "frame"
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        size = ctypes.c_size_t(os.write(descriptor, CONTENT))
        os.fsync(descriptor)
        address = LIBC.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        if not IS_CONTROL:
            os.close(os.dup(descriptor))
        cluster.run_command("finish", "--aborted", mount.get_store_path(path.parent))
        close_result = LIBC.close(descriptor)
        assert LIBC.munmap(ctypes.c_void_p(address), size) == 0
        time.sleep(PUBLICATION_DELAY_S)
        read = cluster.run_command("get", mount.get_store_path(path), "-", expected_status=None)
        require_promise(
            close_result != 0 or read.stdout == CONTENT,
            "close fails, or the name has the bytes of the mount",
            f"close returned {close_result}; get has exit status {read.returncode}",
        )
