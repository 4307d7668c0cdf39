"""A private directory is removed, created again with mode 0755, and removed again. That overwrites its recorded
access, so `restore` exposes its file. With --control the second directory also has mode 0700.
"""

import os

from local_mount import open_mount
from test_reconciled_file_of_private_directory_is_readable_by_others import OTHER_ID, OWNER_ID, run_as_user
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DIRECTORY = "/b/p/scan/output"
PATH = f"{DIRECTORY}/result"


def test_second_removal_makes_restore_expose_private_file():
    os.umask(0o022)
    with open_cluster("--sites", 1) as (cluster, _):
        with open_mount(cluster) as mount:
            directory = mount.get_path(DIRECTORY)
            directory.mkdir(0o700, parents=True)
            os.chown(directory, OWNER_ID, OWNER_ID)
            mount.get_path(PATH).write_bytes(b"private")
            assert not run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
            mount.get_path(PATH).unlink()
            directory.rmdir()
            directory.mkdir(0o700 if IS_CONTROL else 0o755)
            directory.rmdir()
        cluster.run_command("restore", PATH)
        with open_mount(cluster) as mount:
            content = run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
        require_promise(not content, "another user cannot read the restored file", f"{content=}")
