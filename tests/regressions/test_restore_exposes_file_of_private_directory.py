"""`restore -r` makes a removed 0700 directory again without its owner and mode, so other users read its files.

--control deletes only the file, and keeps the directory.
"""

import os
import subprocess
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

DIRECTORY = "/mx1/p1/scan/private"
OWNER_ID, OTHER_ID = 1001, 1002


def can_read_file(user_id, mount, path):
    """The working directory is the mount point, so that the modes of its ancestors do not matter."""
    options = {"user": user_id, "group": user_id, "extra_groups": [], "cwd": mount.root, "capture_output": True}
    return subprocess.run(["cat", path[1:]], **options).returncode == 0


def test_restore_exposes_file_of_private_directory():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, "-o", "threads=2") as mount:
        directory, path = mount.get_path(DIRECTORY), f"{DIRECTORY}/notes.txt"
        directory.mkdir(0o700, parents=True)
        mount.get_path(path).write_text("private")
        os.chmod(mount.get_path(path), 0o644)
        for entry in (directory, mount.get_path(path)):
            os.chown(entry, OWNER_ID, OWNER_ID)
        if can_read_file(OTHER_ID, mount, path) or not can_read_file(OWNER_ID, mount, path):
            raise RuntimeError(f"before the deletion, not only user {OWNER_ID} reads {path}")
        cluster.run_command("rm", "-r", path if IS_CONTROL else DIRECTORY)
        cluster.run_command("restore", "-r", DIRECTORY)
        time.sleep(1.5)
        is_exposed, status = can_read_file(OTHER_ID, mount, path), directory.stat()
        got = f"is_exposed={is_exposed}, directory owner {status.st_uid} and mode {status.st_mode & 0o7777:04o}"
        require_promise(not is_exposed, f"user {OTHER_ID} cannot read the file", got)
