"""A directory with mode 0700 is renamed during a WAN cut, and gets a file. `admin rejoin` creates the new name without
the owner and mode, so another user reads that file. With --control the directory keeps its name.
"""

import os

from local_mount import open_mount
from test_reconciled_file_of_private_directory_is_readable_by_others import OTHER_ID, OWNER_ID, run_as_user
from two_site_scenarios import (
    lose_primary,
    open_cluster,
    restart_lost_primary,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

OLD_DIRECTORY = "/b/p/scan/work"
NEW_DIRECTORY = OLD_DIRECTORY if IS_CONTROL else "/b/p/scan/results"
PATH = f"{NEW_DIRECTORY}/result"


def test_rejoin_exposes_file_of_renamed_private_directory():
    with open_cluster() as (cluster, _):
        os.chmod(cluster.directory.parent, 0o755)
        cluster.run_command("mkdir", "-p", OLD_DIRECTORY)
        with open_mount(cluster) as mount:
            os.chown(mount.get_path(OLD_DIRECTORY), OWNER_ID, OWNER_ID)
            os.chmod(mount.get_path(OLD_DIRECTORY), 0o700)
            wait_until_remote_safe(cluster)
            wait_for_contact(cluster)
            cluster.cut_wan()
            os.rename(mount.get_path(OLD_DIRECTORY), mount.get_path(NEW_DIRECTORY))
            assert run_as_user(OWNER_ID, "sh", "-c", 'echo private > "$0"', mount.get_path(PATH)).returncode == 0
            assert not run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
        lose_primary(cluster)
        restart_lost_primary(cluster)
        print(cluster.run_command("admin", "rejoin", "--not-restored", "--yes").stdout.decode())
        with open_mount(cluster, site="north") as mount:
            directory = os.stat(mount.get_path(NEW_DIRECTORY))
            content = run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
        require_promise(
            not content,
            "another user cannot read the file",
            f"{content=}; its directory has mode={directory.st_mode:o} and uid={directory.st_uid}",
        )


def check_file_after_chmod_during_cut(directory):
    path = f"{directory}/result"
    with open_cluster() as (cluster, _):
        os.chmod(cluster.directory.parent, 0o755)
        cluster.run_command("mkdir", "-p", directory)
        with open_mount(cluster) as mount:
            os.chown(mount.get_path(directory), OWNER_ID, OWNER_ID)
            os.chmod(mount.get_path(directory), 0o700 if IS_CONTROL else 0o755)
            wait_until_remote_safe(cluster)
            wait_for_contact(cluster)
            cluster.cut_wan()
            os.chmod(mount.get_path(directory), 0o700)
            assert run_as_user(OWNER_ID, "sh", "-c", 'echo private > "$0"', mount.get_path(path)).returncode == 0
        lose_primary(cluster)
        restart_lost_primary(cluster)
        report = cluster.run_command("admin", "rejoin", "--not-restored", "--yes").stdout.decode()
        with open_mount(cluster, site="north") as mount:
            contents = [run_as_user(user_id, "cat", mount.get_path(path)).stdout for user_id in (OWNER_ID, OTHER_ID)]
            mode = os.stat(mount.get_path(directory)).st_mode & 0o777
        require_promise(contents[0] and not contents[1], "only the owner reads the file", contents)
        require_promise(mode == 0o700, "the directory is private again", f"{mode=:o}, {report=}")


def test_rejoin_exposes_file_of_directory_made_private_during_cut():
    check_file_after_chmod_during_cut(OLD_DIRECTORY)


def test_rejoin_exposes_file_of_dataset_made_private_during_cut():
    check_file_after_chmod_during_cut("/b/p/scan")
