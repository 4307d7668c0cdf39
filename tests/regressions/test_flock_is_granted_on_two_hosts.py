"""Two mounts hold conflicting `flock` locks of one staged file, because each keeps its own locks.

With --control both descriptors are on one mount.
"""

import contextlib
import fcntl

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, known_issue, require_promise

FILE_PATH = "/mx1/p1/analysis/lock"


def try_lock(file, operation):
    with contextlib.suppress(OSError):
        fcntl.flock(file, operation | fcntl.LOCK_NB)
        return True
    return False


def check_second_lock_is_refused(operation):
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", "/mx1/p1/analysis")
        cluster.put_bytes(FILE_PATH, b"")
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            second_path = (mount if IS_CONTROL else other_mount).get_path(FILE_PATH)
            with open(mount.get_path(FILE_PATH), "rb") as first_file, open(second_path, "rb") as second_file:
                holder_count = try_lock(first_file, fcntl.LOCK_EX) + try_lock(second_file, operation)
        require_promise(holder_count == 1, "only the holder of the exclusive lock", f"holder_count={holder_count}")


def test_flock_is_granted_on_two_hosts():
    check_second_lock_is_refused(fcntl.LOCK_EX)


@known_issue
def test_shared_flock_ignores_another_host():
    check_second_lock_is_refused(fcntl.LOCK_SH)
