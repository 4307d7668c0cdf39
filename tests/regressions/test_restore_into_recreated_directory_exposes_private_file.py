"""`restore` puts a file of a private directory into one that another user has created at its path. --control omits
that directory.
"""

import os

from local_mount import open_mount
from test_reconciled_file_of_private_directory_is_readable_by_others import OTHER_ID, OWNER_ID, run_as_user
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DIRECTORIES = ("/b/p/scan/output", "/b/p/dataset")


def test_restore_into_recreated_directory_exposes_private_file():
    os.umask(0o022)
    with open_cluster("--sites", 1) as (cluster, _):
        for directory in DIRECTORIES:
            path = f"{directory}/result"
            with open_mount(cluster) as mount:
                mount.get_path(directory).mkdir(0o700, parents=True)
                os.chown(mount.get_path(directory), OWNER_ID, OWNER_ID)
            cluster.put_bytes(path, b"private")
            cluster.run_command("rm", "-r", directory)
            if not IS_CONTROL:
                with open_mount(cluster) as mount:
                    mount.get_path(directory).mkdir(0o755)
                    os.chown(mount.get_path(directory), OTHER_ID, OTHER_ID)
            cluster.run_command("restore", path)
            with open_mount(cluster) as mount:
                readers = [uid for uid in (OWNER_ID, OTHER_ID) if run_as_user(uid, "cat", mount.get_path(path)).stdout]
            require_promise(readers == [OWNER_ID], f"only uid={OWNER_ID} reads {path}", f"{readers=}")
