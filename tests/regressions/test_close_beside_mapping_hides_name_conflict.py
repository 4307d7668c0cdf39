"""Another host has closed the same name, and `close` returns 0 because a mapping of the file remains.

The publication fails after `munmap`, which cannot report it. With --control the mapping ends before the `close`.
"""

import ctypes
import mmap
import os

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

CONTENT = b"bytes of the mount"
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p


def map_file(descriptor):
    """Return the arguments of munmap(). Python's mmap module would keep a duplicate of `descriptor`."""
    size = ctypes.c_size_t(len(CONTENT))
    address = LIBC.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    if address == ctypes.c_void_p(-1).value:
        raise OSError(ctypes.get_errno(), "mmap failed")
    return ctypes.c_void_p(address), size


def test_close_beside_mapping_hides_name_conflict():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        path = mount.create_dataset() / "frame"
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        os.write(descriptor, CONTENT)
        mapping = map_file(descriptor)
        cluster.put_bytes(mount.get_store_path(path), b"bytes of another host")
        if IS_CONTROL:
            LIBC.munmap(*mapping)
        close_result = LIBC.close(descriptor)
        if not IS_CONTROL:
            LIBC.munmap(*mapping)
        content = cluster.get_bytes(mount.get_store_path(path))
        require_promise(
            close_result != 0 or content == CONTENT,
            "close fails, or the name has the bytes of the mount",
            f"close returned {close_result}; content={content!r}",
        )
