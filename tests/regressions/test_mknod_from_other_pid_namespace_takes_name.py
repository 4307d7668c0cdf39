"""mknod() succeeds for a process outside the mount's PID namespace, which may not open the file for writing.

The name then gets an empty file that cannot be replaced. --control calls open() instead.
"""

import errno
import os
import subprocess
from pathlib import Path

from guard_scenarios import open_cluster
from local_cluster import PALDERA, wait_until
from local_mount import create_mount_point
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise


def test_mknod_from_other_pid_namespace_takes_name():
    with open_cluster("--sites=1") as cluster, create_mount_point() as root:
        cluster.run_command("mkdir", "-p", "/mx1/p1/scan")
        command = [PALDERA, "--config", cluster.get_client_config("primary"), "mount", root, *MOUNT_ARGUMENTS]
        error_number = 0
        with subprocess.Popen(["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", *command]) as process:
            path = Path(f"/proc/{process.pid}/root{root}/mx1/p1/scan/frame")
            try:
                wait_until(path.parent.exists, "the mount is ready")
                os.open(path, os.O_WRONLY | os.O_CREAT) if IS_CONTROL else os.mknod(path)
            except PermissionError as error:
                error_number = error.errno
            finally:
                process.kill()
        require_promise(error_number == errno.EPERM, errno.EPERM, error_number)
