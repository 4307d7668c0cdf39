"""A private directory is removed and created again with mode 0755. A deletion in the new directory overwrites the
recorded access of the old one, so `restore` exposes the private file after a rename of the parent. --control omits
that deletion.
"""

import os

from local_mount import open_mount
from test_reconciled_file_of_private_directory_is_readable_by_others import OTHER_ID, OWNER_ID, run_as_user
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

PARENT_DIRECTORY = "/b/p/scan/work"
DIRECTORY = f"{PARENT_DIRECTORY}/output"
PATH = f"{DIRECTORY}/result"


def test_later_deletion_makes_restore_expose_private_file():
    os.umask(0o022)
    with open_cluster("--sites", 1) as (cluster, _):
        with open_mount(cluster) as mount:
            directory = mount.get_path(DIRECTORY)
            directory.mkdir(0o700, parents=True)
            os.chown(directory, OWNER_ID, OWNER_ID)
            assert run_as_user(OWNER_ID, "sh", "-c", 'echo private > "$0"', mount.get_path(PATH)).returncode == 0
            assert not run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
        cluster.run_command("rm", "-r", DIRECTORY)
        with open_mount(cluster) as mount:
            mount.get_path(DIRECTORY).mkdir(0o755)
        cluster.put_bytes(f"{DIRECTORY}/temporary", b"public")
        if not IS_CONTROL:
            cluster.run_command("rm", f"{DIRECTORY}/temporary")
        cluster.run_command("mv", PARENT_DIRECTORY, f"{PARENT_DIRECTORY}.old")
        cluster.run_command("restore", PATH)
        with open_mount(cluster) as mount:
            status = os.stat(mount.get_path(DIRECTORY))
            content = run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
        require_promise(
            not content,
            "another user cannot read the restored file",
            f"{content=}; its directory has mode={status.st_mode:o} and uid={status.st_uid}",
        )
