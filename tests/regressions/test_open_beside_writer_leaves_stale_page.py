"""Processes of one mount see the writes to an open file in their order, as on a local disk.

The only writer increments a counter in a file's header with pread() and pwrite(). Viewers open the file read-only, map
it and read one byte. The writer's pread() returns the bytes from before its own pwrite(), so the closed file has a
wrong count. --control makes each viewer open the file only once.
"""

import mmap
import multiprocessing
import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/scan7/frames.raw"
DURATION_S = 8
VIEWER_COUNT = 3


def view_file(path, deadline):
    while time.monotonic() < deadline:
        with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            mapping.read_byte()
            while IS_CONTROL and time.monotonic() < deadline:
                mapping.seek(0)
                mapping.read_byte()


def test_open_beside_writer_leaves_stale_page():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, "-o", "threads=4") as mount:
        path = mount.get_path(PATH)
        path.parent.mkdir(parents=True)
        write_count = 0
        with open(path, "w+b", buffering=0) as file:
            file.write(bytes(4096))
            deadline = time.monotonic() + DURATION_S
            viewers = [multiprocessing.Process(target=view_file, args=(path, deadline)) for _ in range(VIEWER_COUNT)]
            for viewer in viewers:
                viewer.start()
            time.sleep(0.5)
            while time.monotonic() < deadline:
                counter = int.from_bytes(os.pread(file.fileno(), 8, 0), "big")
                os.pwrite(file.fileno(), (counter + 1).to_bytes(8, "big"), 0)
                write_count += 1
            for viewer in viewers:
                viewer.join()
        stored_count = int.from_bytes(cluster.get_bytes(PATH)[:8], "big")
        require_promise(stored_count == write_count, f"a stored counter of {write_count}", stored_count)
