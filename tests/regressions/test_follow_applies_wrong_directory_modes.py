"""`follow --output-directory` and `get -r` give local directories other permissions than their users need.

Each test describes its --control.
"""

import contextlib
import os
import shutil
import stat
import subprocess
import tempfile
from pathlib import Path

from guard_scenarios import open_cluster
from local_cluster import PALDERA, wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

USER_ID, OTHER_USER_ID, PROJECT_GROUP_ID = 1000, 1001, 2000


@contextlib.contextmanager
def open_scenario():
    os.umask(0o022)
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        with tempfile.TemporaryDirectory() as output:
            os.chmod(output, 0o755)
            yield cluster, mount, Path(output)


def read_as_other_user(directory, relative_path, group_id=OTHER_USER_ID):
    identity = {"user": OTHER_USER_ID, "group": group_id, "extra_groups": []}
    return subprocess.run(["cat", relative_path], cwd=directory, capture_output=True, timeout=60, **identity).stdout


def test_mirror_keeps_temporary_mode_of_copied_dataset():
    """`cp -a` creates a directory with mode 0700, and sets its mode last. With --control, `follow` starts later."""
    with open_scenario() as (cluster, mount, output):
        dataset = mount.create_dataset().with_name("copied")
        store_path = mount.get_store_path(dataset)
        (output / "source").mkdir()
        for index in range(1000):
            (output / f"source/frame{index}").write_bytes(b"frame")
        arguments = ("follow", store_path, "--output-directory", output / "mirror")
        if not IS_CONTROL:
            follower = cluster.start_command(*arguments)
            wait_until((output / "mirror").exists, "the follower has started")
        subprocess.run(["cp", "-a", output / "source", dataset], check=True)
        cluster.run_command("finish", store_path)
        if not IS_CONTROL:
            follower.communicate(timeout=120)
            assert follower.returncode == 0
        cluster.run_command(*arguments)
        modes = [oct(stat.S_IMODE(path.stat().st_mode)) for path in (dataset, output / "mirror")]
        require_promise(modes[0] == modes[1], *modes)


def test_follow_widens_directory_despite_umask():
    """Only the proposal's mode protects the stored dataset. With --control the output directory exists."""
    with open_scenario() as (cluster, mount, output):
        dataset = mount.create_dataset()
        dataset.parent.chmod(0o700)
        (dataset / "table").write_bytes(b"private")
        cluster.run_command("finish", mount.get_store_path(dataset))
        if IS_CONTROL:
            (output / "mirror").mkdir(0o700)
        arguments = ("follow", mount.get_store_path(dataset), "--output-directory", output / "mirror")
        assert cluster.start_command(*arguments, umask=0o077).wait(60) == 0
        content = read_as_other_user(output, "mirror/table")
        require_promise(content == b"", "another user cannot read the copy", content)


def check_download_inherits_group(command):
    """The output directory's owner is no member of its group. With --control the owner is a member."""
    with open_scenario() as (cluster, mount, output):
        dataset = mount.create_dataset()
        store_path = mount.get_store_path(dataset)
        (dataset / "results").mkdir()
        (dataset / "results/table").write_bytes(b"shared")
        (dataset / "results/table").chmod(0o640)
        cluster.run_command("finish", store_path)
        config_path = shutil.copy(cluster.get_client_config(), output)
        os.chown(config_path, USER_ID, USER_ID)
        project = output / "project"
        project.mkdir()
        os.chown(project, USER_ID, PROJECT_GROUP_ID)
        project.chmod(0o2750)
        option = "--output-directory" if command == "follow" else "-r"
        identity = {"user": USER_ID, "group": USER_ID, "extra_groups": [PROJECT_GROUP_ID] if IS_CONTROL else []}
        arguments = ("--config", Path(config_path).name, command, store_path, option, project.name)
        subprocess.run([PALDERA, *arguments], cwd=output, check=True, **identity)
        content = read_as_other_user(project, "results/table", PROJECT_GROUP_ID)
        group_id = (project / "results/table").stat().st_gid
        require_promise(content == b"shared", "the project's group reads the copy", f"{content=}, {group_id=}")


def test_follow_clears_set_group_id_bit():
    check_download_inherits_group("follow")


def test_get_clears_set_group_id_bit():
    check_download_inherits_group("get")


def test_follow_exposes_superseded_file_of_private_directory():
    """With --control the file is not deleted."""
    with open_scenario() as (cluster, mount, output):
        dataset = mount.create_dataset()
        (dataset / "private").mkdir(0o700)
        (dataset / "private/table").write_bytes(b"private")
        if not IS_CONTROL:
            (dataset / "private/table").unlink()
        cluster.run_command("finish", mount.get_store_path(dataset))
        cluster.run_command("follow", mount.get_store_path(dataset), "--output-directory", output / "mirror")
        (path,) = output.rglob("table")
        content = read_as_other_user(output, path.relative_to(output))
        require_promise(content == b"", f"another user cannot read {path}", content)


def test_follow_from_exposes_file_of_private_directory():
    """With --control the events start with the directory's creation."""
    with open_scenario() as (cluster, mount, output):
        dataset = mount.create_dataset()
        store_path = mount.get_store_path(dataset)
        (dataset / "private").mkdir(0o700)
        (dataset / "private/table").write_bytes(b"private")
        cluster.run_command("finish", store_path)
        cluster.run_command(
            "follow", store_path, "--any-history", "--from", 1 if IS_CONTROL else 2, "--output-directory", output / "m"
        )
        assert (output / "m/private/table").exists()
        content = read_as_other_user(output, "m/private/table")
        require_promise(content == b"", "another user cannot read the copy", content)


def test_follow_from_exposes_file_of_renamed_directory():
    """The directories precede --from, and lose their paths afterwards. With --control they keep them."""
    modes = {"private": 0o700, "removed": 0o700, "public": 0o755}
    with open_scenario() as (cluster, mount, output):
        dataset = mount.create_dataset()
        store_path = mount.get_store_path(dataset)
        for name, mode in modes.items():
            (dataset / name).mkdir(mode)
        for name in modes:
            (dataset / name / "table").write_text(name)
        if not IS_CONTROL:
            (dataset / "private").rename(dataset / "renamed")
            (dataset / "public").rename(dataset / "private")
            (dataset / "removed/table").unlink()
            (dataset / "removed").rmdir()
        cluster.run_command("finish", store_path)
        cluster.run_command(
            "follow", store_path, "--any-history", "--from", len(modes) + 1, "--output-directory", output / "mirror"
        )
        contents = {
            path.read_text(): read_as_other_user(output, path.relative_to(output)) for path in output.rglob("table")
        }
        expected = {"private": b"", "removed": b"", "public": b"public"}
        require_promise(contents == expected, expected, contents)
