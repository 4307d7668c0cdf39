"""A close that creates the removed private directory of its file again makes the file readable by other users.

The directory returns without its owner and mode. --control omits the removal.
"""

import os
import stat
import subprocess
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from request_proxy import open_request_proxy
from verdict import IS_CONTROL, require_promise

OWNER_ID, OTHER_USER_ID = 1000, 1001
NAME_CACHE_EXPIRY_S = 1.2


def read_as_other_user(directory, relative_path):
    identity = {"user": OTHER_USER_ID, "group": OTHER_USER_ID, "extra_groups": []}
    return subprocess.run(["cat", relative_path], cwd=directory, capture_output=True, timeout=60, **identity).stdout


def check_file_stays_private(cluster, mount, directory, reserves_name, is_replaced=False):
    os.umask(0o022)
    (directory.parent / "public").write_bytes(b"public")
    (directory / "results").mkdir(parents=True)
    directory.chmod(0o700)
    os.chown(directory, OWNER_ID, OWNER_ID)
    with open(directory / "results/table", "wb", buffering=0) as file:
        if not IS_CONTROL:
            cluster.run_command("rm", "-r", mount.get_store_path(directory))
        if is_replaced:
            cluster.run_command("mkdir", "-p", mount.get_store_path(directory))
        file.write(b"private")
        if reserves_name:
            os.close(os.dup(file.fileno()))
            time.sleep(NAME_CACHE_EXPIRY_S)
            content = read_as_other_user(directory.parent, f"{directory.name}/results/table")
            require_promise(content == b"", "another user cannot read the open file", content)
    time.sleep(NAME_CACHE_EXPIRY_S)
    assert read_as_other_user(directory.parent, "public") == b"public"
    assert (directory / "results/table").read_bytes() == b"private"
    content = read_as_other_user(directory.parent, f"{directory.name}/results/table")
    require_promise(content == b"", "another user cannot read the file", content)


def test_recreated_directory_exposes_private_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        for reserves_name in (False, True):
            directory = mount.create_dataset() / "private"
            check_file_stays_private(cluster, mount, directory, reserves_name)
            status = directory.stat()
            assert (status.st_uid, status.st_gid, stat.S_IMODE(status.st_mode)) == (OWNER_ID, OWNER_ID, 0o700)
            assert stat.S_IMODE((directory / "results/table").stat().st_mode) == 0o644


def test_recreated_dataset_exposes_private_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        for reserves_name in (False, True):
            check_file_stays_private(cluster, mount, mount.create_dataset(), reserves_name)


def test_directory_of_another_client_exposes_private_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        for directory in (mount.create_dataset(), mount.create_dataset() / "private"):
            check_file_stays_private(cluster, mount, directory, reserves_name=False, is_replaced=True)


def test_file_keeps_its_mode_if_the_private_directory_remains():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        dataset.chmod(0o755)
        dataset.parent.chmod(0o750)
        with open(dataset / "table", "wb", buffering=0) as file:
            os.fchmod(file.fileno(), 0o644)
            cluster.run_command("rm", "-r", mount.get_store_path(dataset))
            file.write(b"shared")
        time.sleep(NAME_CACHE_EXPIRY_S)
        assert stat.S_IMODE((dataset / "table").stat().st_mode) == 0o644


def close_with_change_before_commit(cluster, proxy, mount, directory, change_directory):
    """Remove the private `directory` of an open file, and close the file. Return the file's mode.

    change_directory() runs after the mount has sent the commit, and before the site gets it.
    """
    (directory / "results").mkdir(parents=True)
    directory.chmod(0o700)
    with open(directory / "results/table", "wb", buffering=0) as file:
        os.fchmod(file.fileno(), 0o644)
        file.write(b"private")
        os.fsync(file.fileno())
        cluster.run_command("rm", "-r", mount.get_store_path(directory))
        is_changed = False

        def inspect_request(request):
            nonlocal is_changed
            if b"results/table" in request and not is_changed:
                is_changed = True
                change_directory()

        proxy.inspect_request = inspect_request
    assert is_changed
    time.sleep(NAME_CACHE_EXPIRY_S)
    assert (directory / "results/table").read_bytes() == b"private"
    return stat.S_IMODE((directory / "results/table").stat().st_mode)


def test_directory_created_before_commit_exposes_private_file():
    with open_cluster("--sites=1") as cluster, open_request_proxy(cluster) as proxy:
        with open_mount(cluster, *MOUNT_ARGUMENTS, preexec_fn=proxy.enter_namespace) as mount:
            directory = mount.create_dataset() / "private"

            def create_directory():
                if not IS_CONTROL:
                    cluster.run_command("mkdir", mount.get_store_path(directory))

            close_with_change_before_commit(cluster, proxy, mount, directory, create_directory)
            content = read_as_other_user(directory.parent, "private/results/table")
            require_promise(content == b"", "another user cannot read the file", content)


def test_file_keeps_its_mode_if_equal_directory_is_created_before_commit():
    with open_cluster("--sites=1") as cluster, open_request_proxy(cluster) as proxy:
        with open_mount(cluster, *MOUNT_ARGUMENTS, preexec_fn=proxy.enter_namespace) as mount:
            with open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
                directory = mount.create_dataset() / "private"
                other_path = other_mount.get_path(mount.get_store_path(directory))
                mode = close_with_change_before_commit(
                    cluster, proxy, mount, directory, lambda: other_path.mkdir(0o700)
                )
                require_promise(mode == 0o644, "mode=0o644", oct(mode))


def test_directory_removed_twice_exposes_private_file():
    os.umask(0o022)
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        with open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            directory = mount.create_dataset() / "private"
            directory.mkdir(0o700)
            other_path = other_mount.get_path(mount.get_store_path(directory))
            with open(directory / "table", "wb", buffering=0) as file:
                other_path.rmdir()
                if not IS_CONTROL:
                    other_path.mkdir(0o755)
                    other_path.rmdir()
                file.write(b"private")
            time.sleep(NAME_CACHE_EXPIRY_S)
            assert (directory / "table").read_bytes() == b"private"
            content = read_as_other_user(directory.parent, "private/table")
            require_promise(content == b"", "another user cannot read the file", content)
