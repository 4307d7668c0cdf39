"""Two descriptors of one mount hold an exclusive `flock` of a staged file that another host changed between the opens.

With --control the other host does not change the file.
"""

import contextlib
import fcntl

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx1/p1/analysis/table"


def try_lock(file):
    with contextlib.suppress(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


def test_flock_does_not_exclude_opener_of_changed_staged_file():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", "/mx1/p1/analysis")
        cluster.put_bytes(FILE_PATH, b"version 1")
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            with open(mount.get_path(FILE_PATH), "rb") as first_file:
                fcntl.flock(first_file, fcntl.LOCK_EX)
                if not IS_CONTROL:
                    with open(other_mount.get_path(FILE_PATH), "r+b") as changed_file:
                        changed_file.write(b"version 2")
                with open(mount.get_path(FILE_PATH), "rb") as second_file:
                    is_locked_twice = try_lock(second_file)
        require_promise(not is_locked_twice, "the second flock fails", f"is_locked_twice={is_locked_twice}")
