"""Only a read-only mount has the file handles that an NFS server needs."""

import ctypes
import errno
import os
import struct

from local_mount import open_mount
from mount_helpers import expect_error, requires_fuse, requires_root

pytestmark = [requires_fuse, requires_root]

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
MAX_HANDLE_BYTES = 128


def check_result(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def get_file_handle(path):
    handle = ctypes.create_string_buffer(struct.pack("Ii", MAX_HANDLE_BYTES, 0), 8 + MAX_HANDLE_BYTES)
    check_result(LIBC.name_to_handle_at(AT_FDCWD, bytes(path), handle, ctypes.byref(ctypes.c_int()), 0))
    return handle


def read_by_file_handle(mount, handle):
    root_descriptor = os.open(mount.root, os.O_RDONLY)
    try:
        with open(check_result(LIBC.open_by_handle_at(root_descriptor, handle, os.O_RDONLY)), "rb") as file:
            return file.read()
    finally:
        os.close(root_descriptor)


def test_writable_mount_has_no_file_handles(shared_cluster):
    with open_mount(shared_cluster) as mount:
        dataset = mount.create_dataset()
        for path in (mount.root, dataset):
            with expect_error(errno.EOPNOTSUPP):
                get_file_handle(path)


def test_file_handle_of_an_earlier_mount_is_stale(shared_cluster):
    with open_mount(shared_cluster) as mount:
        dataset_path = mount.get_store_path(mount.create_dataset())
    for name in ("first", "second"):
        shared_cluster.put_bytes(f"{dataset_path}/{name}", name.encode())
    # Each open file keeps its inode in the kernel's cache, and both get the same node id.
    with open_mount(shared_cluster, "-o", "ro") as mount, open(mount.get_path(f"{dataset_path}/first")) as file:
        handle = get_file_handle(os.fsencode(file.name))
        assert read_by_file_handle(mount, handle) == b"first"
    with open_mount(shared_cluster, "-o", "ro") as mount, open(mount.get_path(f"{dataset_path}/second")):
        with expect_error(errno.ESTALE):
            read_by_file_handle(mount, handle)
