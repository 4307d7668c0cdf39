"""An NFS server opens a directory anew for each part of a listing. The mount applies its offset to another snapshot.

With --control no file is deleted meanwhile.
"""

import ctypes
import errno
import os
import struct

from client_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

# Over one page of the site's listing.
NAMES = [f"frame{index:04}" for index in range(1100)]
DELETED_COUNT = 20
LIBC = ctypes.CDLL(None, use_errno=True)


def read_entries(directory, offset):
    """Return the names and next offsets of one request."""
    descriptor, buffer = os.open(directory, os.O_RDONLY), ctypes.create_string_buffer(8192)
    try:
        os.lseek(descriptor, offset, os.SEEK_SET)
        size = LIBC.getdents64(descriptor, buffer, ctypes.c_size_t(len(buffer)))
        if size < 0:
            raise OSError(ctypes.get_errno(), "getdents64 failed")
    finally:
        os.close(descriptor)
    entries, position, data = [], 0, buffer.raw
    while position < size:
        _, next_offset, length = struct.unpack_from("QqH", data, position)
        entries.append((data[position + 19 : position + length].split(b"\0")[0].decode(), next_offset))
        position += length
    return entries


def list_during_deletions(cluster, mount, dataset):
    names, offset, deleted_names = [], 0, NAMES[:DELETED_COUNT]
    while entries := read_entries(mount.get_path(dataset), offset):
        used_entries = entries[: max(1, len(entries) - 3)]  # The server's reply has less room than its buffer.
        names += [name for name, _ in used_entries]
        offset = used_entries[-1][1]
        if deleted_names and not IS_CONTROL:
            cluster.run_command("rm", f"{dataset}/{deleted_names.pop()}")
    return names


def test_nfs_listing_omits_unchanged_files():
    with open_cluster("--sites=1") as (cluster, source), open_mount(cluster, "-o", "ro,threads=2") as mount:
        for name in NAMES:
            (source / name).touch()
        cluster.run_command("stage", "/mx1/p1/staged")
        for dataset in ("/mx1/p1/scan", "/mx1/p1/staged"):
            cluster.run_command("put", "-r", source, dataset)
            first_entries = read_entries(mount.get_path(dataset), 0)
            offset = first_entries[-1][1]
            while entries := read_entries(mount.get_path(dataset), offset):
                offset = entries[-1][1]
            repeated_name = read_entries(mount.get_path(dataset), first_entries[2][1])[0][0]
            require_promise(repeated_name == NAMES[1], "a return to the first page", repeated_name)
            names = list_during_deletions(cluster, mount, dataset)
            require_promise(names == [".", "..", *NAMES], "each name once", f"{len(names) - 2} of {len(NAMES)}")
        try:
            outcome = read_entries(mount.get_path("/mx1/p1/scan"), 100)
        except OSError as error:
            outcome = error.errno
        require_promise(outcome == errno.ESTALE, "ESTALE for the offset of no listing", outcome)
