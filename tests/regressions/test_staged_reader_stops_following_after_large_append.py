"""A reader at the end of a staged file gets end-of-file, and no error, after another host has appended over 64 MiB.

With --control the append has 1 MiB.
"""

import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx1/p1/analysis/job.log"
APPEND_BYTES = (1 if IS_CONTROL else 70) << 20
POLL_COUNT = 10
POLL_INTERVAL_S = 0.5


def poll_file(file):
    """Return "data", "error" or "end-of-file"."""
    for _ in range(POLL_COUNT):
        try:
            if file.read(1):
                return "data"
        except OSError:
            return "error"
        time.sleep(POLL_INTERVAL_S)
    return "end-of-file"


def test_staged_reader_stops_following_after_large_append():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", "/mx1/p1/analysis")
        cluster.put_bytes(FILE_PATH, b"first line\n")
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            with open(mount.get_path(FILE_PATH), "rb", buffering=0) as reader:
                reader.read()
                with open(other_mount.get_path(FILE_PATH), "ab") as writer:
                    writer.write(b"x" * APPEND_BYTES)
                outcome = poll_file(reader)
        require_promise(outcome != "end-of-file", "the appended bytes, or an error", outcome)
