"""The last close of a descriptor ends its flock, as on a local disk.

A reader locks the file, starts a read-ahead and closes it while the servers stall. The kernel sends RELEASE
only after the pending READ, so the mount keeps the lock, and a non-blocking request fails although nobody holds one.
--control leaves out the read-ahead.
"""

import fcntl
import os

from guard_scenarios import open_cluster
from local_cluster import pause_servers
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/scan/frames.h5"
MIB = 1 << 20


def test_flock_outlives_close_during_read_ahead():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.put_bytes(PATH, os.urandom(24 * MIB))
        with open(mount.get_path(PATH), "rb") as reader, open(mount.get_path(PATH), "rb") as other_reader:
            fcntl.flock(reader, fcntl.LOCK_EX)
            lock_error = None
            with pause_servers(cluster.get_servers()):
                if not IS_CONTROL:
                    os.posix_fadvise(reader.fileno(), 16 * MIB, 4 * MIB, os.POSIX_FADV_WILLNEED)
                reader.close()
                try:
                    fcntl.flock(other_reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
                except BlockingIOError as error:
                    lock_error = error
        require_promise(lock_error is None, "the lock, after its only holder's close", lock_error)
