"""After `admin rejoin`, another user of root's mount reads a file of a proposal directory with mode 0700 below
/reconciled. Needs root, and a TMPDIR that other users may pass through."""

import os
import subprocess
import time

from guard_scenarios import open_cluster, promote_north_and_fence_primary
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

OWNER_ID, OTHER_ID = 4001, 4002
PATH = "/bl/p1/work/result"


def run_as_user(user_id, *command):
    options = {"user": user_id, "group": user_id, "extra_groups": [], "umask": 0o022, "cwd": "/"}
    return subprocess.run(command, capture_output=True, timeout=30, **options)


def test_reconciled_file_of_private_directory_is_readable_by_others():
    with open_cluster("--flash-size=32MiB") as cluster:
        cluster.run_command("mkdir", "-p", "/bl/p1")
        cluster.run_command("mkdir" if IS_CONTROL else "stage", "/bl/p1/work")
        with open_mount(cluster) as mount:
            os.chown(mount.get_path("/bl/p1"), OWNER_ID, OWNER_ID)
            os.chmod(mount.get_path("/bl/p1"), 0o700)
            time.sleep(3)
            cluster.cut_wan()
            assert run_as_user(OWNER_ID, "sh", "-c", 'echo confidential > "$0"', mount.get_path(PATH)).returncode == 0
            assert not run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
        promote_north_and_fence_primary(cluster)
        print(cluster.run_command("admin", "rejoin", "--not-restored", "--yes", timeout_s=100).stdout.decode())
        with open_mount(cluster, site="north") as mount:
            paths = [PATH, f"/reconciled{PATH}"]
            assert any(mount.get_path(path).exists() for path in paths)
            readable = [path for path in paths if run_as_user(OTHER_ID, "cat", mount.get_path(path)).stdout]
        require_promise(
            not readable,
            "another user reads nothing that was written below the directory with mode 0700",
            f"it reads {readable}",
        )
