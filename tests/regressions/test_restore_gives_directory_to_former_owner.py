"""A deletion keeps an outdated private record, with its uid and gid, if the directory's mode has one more bit.

`restore` after a rename of the parent then gives the directory to its former owner or group, who can read a file
that was never accessible to them. --control omits the earlier deletion that makes the record.
"""

import os

from local_mount import open_mount
from test_reconciled_file_of_private_directory_is_readable_by_others import OTHER_ID, OWNER_ID, run_as_user
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

PARENT_DIRECTORY = "/b/p/scan/work"
DIRECTORY = f"{PARENT_DIRECTORY}/output"
PATH = f"{DIRECTORY}/result"


def check_restore(former_uid, former_mode, current_mode):
    os.umask(0o022)
    with open_cluster("--sites", 1) as (cluster, _):
        with open_mount(cluster) as mount:
            directory = mount.get_path(DIRECTORY)
            directory.mkdir(former_mode, parents=True)
            os.chown(directory, former_uid, OTHER_ID)
            (directory / "temporary").write_bytes(b"temporary")
            if not IS_CONTROL:
                (directory / "temporary").unlink()
            os.chown(directory, OWNER_ID, OWNER_ID)
            directory.chmod(current_mode)
            assert run_as_user(OWNER_ID, "sh", "-c", 'echo private > "$0"', mount.get_path(PATH)).returncode == 0
            assert not run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
        cluster.run_command("rm", PATH)
        cluster.run_command("mv", PARENT_DIRECTORY, f"{PARENT_DIRECTORY}.old")
        cluster.run_command("restore", PATH)
        with open_mount(cluster) as mount:
            status = os.stat(mount.get_path(DIRECTORY))
            readers = [uid for uid in (OWNER_ID, OTHER_ID) if run_as_user(uid, "cat", mount.get_path(PATH)).stdout]
        require_promise(
            readers == [OWNER_ID],
            f"only uid={OWNER_ID} reads the restored file",
            f"{readers=}; its directory has mode={status.st_mode:o}, uid={status.st_uid} and gid={status.st_gid}",
        )


def test_restore_gives_directory_to_former_owner():
    check_restore(OTHER_ID, 0o700, 0o750)


def test_restore_gives_directory_to_former_group():
    check_restore(OWNER_ID, 0o750, 0o770)
