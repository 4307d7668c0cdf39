"""A file in a private directory is deleted, and the directory above that one is renamed. `restore` makes the old path
again, with the private directory open to other users. With --control the private directory itself is renamed.
"""

import os

from local_mount import open_mount
from test_reconciled_file_of_private_directory_is_readable_by_others import OTHER_ID, OWNER_ID, run_as_user
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

PARENT_DIRECTORY = "/b/p/scan/work"
PRIVATE_DIRECTORY = f"{PARENT_DIRECTORY}/private"
PATH = f"{PRIVATE_DIRECTORY}/result"


def test_restore_below_renamed_directory_exposes_private_file():
    with open_cluster("--sites", 1) as (cluster, _):
        with open_mount(cluster) as mount:
            mount.get_path(PRIVATE_DIRECTORY).mkdir(0o700, parents=True)
            os.chown(mount.get_path(PRIVATE_DIRECTORY), OWNER_ID, OWNER_ID)
            assert run_as_user(OWNER_ID, "sh", "-c", 'echo private > "$0"', mount.get_path(PATH)).returncode == 0
            assert not run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
        cluster.run_command("rm", PATH)
        renamed_directory = PRIVATE_DIRECTORY if IS_CONTROL else PARENT_DIRECTORY
        cluster.run_command("mv", renamed_directory, f"{renamed_directory}.old")
        cluster.run_command("restore", PATH)
        with open_mount(cluster) as mount:
            directory = os.stat(mount.get_path(PRIVATE_DIRECTORY))
            content = run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
        require_promise(
            not content,
            "another user cannot read the restored file",
            f"{content=}; its directory has mode={directory.st_mode:o} and uid={directory.st_uid}",
        )
