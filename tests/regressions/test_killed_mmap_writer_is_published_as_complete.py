"""If a signal ends a process that has opened and written a file, the file must not pass as complete.

The creator sizes a file and keeps it open. A worker opens the file by its name, writes half of it through a shared
mapping, synchronizes that, and is killed. The creator then closes. --control writes with pwrite() instead.
"""

import os
import subprocess
import sys
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

FILE_BYTES = 4 << 20
WORKER_PROGRAM = f"""
import mmap, os, signal, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
data = b"x" * {FILE_BYTES // 2}
if {IS_CONTROL}:
    os.pwrite(descriptor, data, 0)
else:
    mapping = mmap.mmap(descriptor, 0)
    mapping[:len(data)] = data
os.fsync(descriptor)
os.kill(os.getpid(), signal.SIGKILL)
"""


def write_with_killed_worker(path):
    """Return the state of the file after its last close."""
    with open(path, "w+b") as file:
        file.truncate(FILE_BYTES)
        exit_status = subprocess.run([sys.executable, "-c", WORKER_PROGRAM, path], timeout=60).returncode
        if exit_status != -9:
            raise RuntimeError(f"the worker ended with exit_status={exit_status}, expected -9")
    time.sleep(2)
    if not path.exists():
        return "absent"
    return "incomplete" if os.getxattr(path, "user.paldera.incomplete") == b"true" else "complete"


def test_killed_mmap_writer_is_published_as_complete():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        mount.get_path("/mx1/p1/raw").mkdir(parents=True)
        cluster.run_command("stage", "/mx1/p1/analysis")
        states = {
            kind: write_with_killed_worker(mount.get_path(f"/mx1/p1/{name}/volume.raw"))
            for kind, name in (("ordinary", "raw"), ("staged", "analysis"))
        }
        require_promise("complete" not in states.values(), {"ordinary": "absent", "staged": "incomplete"}, states)
