"""Attributes are cached for 1 s, and the kernel enforces owner and mode.

A process on mount A keeps a staged file with mode 0666 open for writing. Mount B changes the mode to 0600. 3 s later
another user opens the file by its name on A. --control closes the file before the chmod.
"""

import os
import subprocess
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"
OTHER_USER_ID = 1001


def test_chmod_is_ignored_where_staged_file_is_open():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount_a, open_mount(
        cluster, *MOUNT_ARGUMENTS
    ) as mount_b:
        cluster.run_command("stage", DATASET)
        path = mount_a.get_path(DATASET + "/results.log")
        with open(path, "wb", buffering=0) as writer:
            writer.write(b"private")
            os.fchmod(writer.fileno(), 0o666)
            os.fsync(writer.fileno())
            if IS_CONTROL:
                writer.close()
            try:
                os.chmod(mount_b.get_path(DATASET + "/results.log"), 0o600)
            except OSError as error:
                require_promise(True, "the new mode is enforced, or chmod is refused", repr(error))
                return
            time.sleep(3)
            identity = {"user": OTHER_USER_ID, "group": OTHER_USER_ID, "extra_groups": []}
            result = subprocess.run(["cat", path.name], cwd=path.parent, capture_output=True, timeout=60, **identity)
            state = (oct(path.stat().st_mode), result.stdout)
        require_promise(state == ("0o100600", b""), "(mode, bytes read by the other user) = ('0o100600', b'')", state)
