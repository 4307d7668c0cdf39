"""The last close of a file returns before its publication if a viewer has a read-only mapping of it.

Another host then gets "not found" for the closed file. With --control the viewer reads without a mapping.
"""

import os
import subprocess
import sys

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

FILE_COUNT = 20
VIEWER_PROGRAM = """
import mmap, sys
file = open(sys.argv[1], "rb")
content = file.read() if sys.argv[2] == "True" else mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
print(flush=True)
sys.stdin.read()
"""


def test_read_only_mapping_delays_publication():
    with open_cluster("--sites=1") as cluster:
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            dataset, absent_count, reordered_count = mount.create_dataset(), 0, 0
            for index in range(FILE_COUNT):
                path, marker_path = dataset / f"frames{index}", dataset / f"done{index}"
                with open(path, "w+b", buffering=0) as file, open(marker_path, "wb") as marker:
                    file.write(b"header")
                    command = [sys.executable, "-c", VIEWER_PROGRAM, path, str(IS_CONTROL)]
                    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as viewer:
                        assert viewer.stdout.readline() == b"\n"
                        file.close()
                        if index % 2 == 0:
                            absent_count += not other_mount.get_path(mount.get_store_path(path)).exists()
                        marker.close()
                sequences = [get_sequence(closed_path) for closed_path in (path, marker_path)]
                reordered_count += sequences != sorted(sequences)
            require_promise(
                absent_count == reordered_count == 0,
                "a file opens on another host after its last close, and precedes a file that is closed later",
                f"absent_count={absent_count} and reordered_count={reordered_count} of {FILE_COUNT // 2} each",
            )


def get_sequence(path):
    wait_until(lambda: os.getxattr(path, "user.paldera.open") == b"false", "the file is published")
    return int(os.getxattr(path, "user.paldera.sequence"))
