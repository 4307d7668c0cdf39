"""`umount -f -l` follows a close that was not the last, and the writer then gives up. Its file passes as complete.

With --control the writer closes the file before an ordinary unmount.
"""

import contextlib
import ctypes
import os
import signal

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

MNT_FORCE, MNT_DETACH = 1, 2
LIBC = ctypes.CDLL(None)


def check_file_is_marked(is_mount_stalled):
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        path = mount.create_dataset() / "frame"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"first half")
        thread_ids = set(os.listdir(f"/proc/{mount.process.pid}/task"))
        os.close(descriptor if IS_CONTROL else os.dup(descriptor))
        if is_mount_stalled:
            mount.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, mount.process.pid, os.WSTOPPED | os.WNOWAIT)
        assert LIBC.umount2(bytes(mount.root), MNT_DETACH | (0 if IS_CONTROL else MNT_FORCE)) == 0
        if not IS_CONTROL:
            if not is_mount_stalled:
                wait_until(lambda: has_seen_disconnection(mount, thread_ids), "the mount has seen the disconnection")
            with contextlib.suppress(OSError):
                os.close(descriptor)
        mount.process.send_signal(signal.SIGCONT)
        assert mount.process.wait(60) == 0
        is_marked = cluster.run_json_command("stat", mount.get_store_path(path)).get("incomplete", False)
        require_promise(is_marked != IS_CONTROL, f"incomplete={not IS_CONTROL}", is_marked)


def has_seen_disconnection(mount, thread_ids):
    """A receiver ends when it has. The mount then waits for the end of its superblock."""
    return mount.process.poll() is not None or thread_ids - set(os.listdir(f"/proc/{mount.process.pid}/task"))


def test_forced_unmount_publishes_open_file():
    check_file_is_marked(is_mount_stalled=False)


@intermittent_known_issue
def test_forced_unmount_of_stalled_mount_publishes_open_file():
    check_file_is_marked(is_mount_stalled=True)
