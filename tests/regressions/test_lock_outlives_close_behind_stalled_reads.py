"""The last close of a descriptor ends its lock, also while the read-ahead of another file is stalled.

The kernel queues RELEASE behind 64 background requests. --control stalls only 8.
"""

import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

from guard_scenarios import open_cluster
from local_cluster import pause_servers
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATA_PATH = "/mx1/p1/scan/frames.h5"
LOCK_PATH = "/mx1/p1/scan/lock"
READ_SIZE = 1 << 16
READ_COUNT = 8 if IS_CONTROL else 64
STALL_DURATION_S = 3


def test_lock_outlives_close_behind_stalled_reads():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.put_bytes(DATA_PATH, os.urandom(24 << 20))
        cluster.put_bytes(LOCK_PATH, b"")
        lock_path = mount.get_path(LOCK_PATH)
        with open(lock_path, "rb") as holder, open(lock_path, "rb") as other, ThreadPoolExecutor(1) as pool:
            fcntl.flock(holder, fcntl.LOCK_EX)
            with open(mount.get_path(DATA_PATH), "rb") as reader:
                with pause_servers(cluster.get_servers()):
                    for index in range(READ_COUNT):
                        offset = (16 << 20) + index * READ_SIZE
                        os.posix_fadvise(reader.fileno(), offset, READ_SIZE, os.POSIX_FADV_WILLNEED)
                    holder.close()
                    request = pool.submit(fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    time.sleep(STALL_DURATION_S)
                lock_error = request.exception(timeout=60)
        require_promise(lock_error is None, "the lock, after its only holder's close", lock_error)
