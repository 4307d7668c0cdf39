"""Local copies of private files are readable by other users. Each test describes its --control."""

import os
import resource
import stat
import time

from local_cluster import wait_until
from test_follow_applies_wrong_directory_modes import open_scenario, read_as_other_user
from verdict import IS_CONTROL, require_promise

IDLE_DURATION_S = 8  # Above ProposalFollower's idle timeout of 5 s.


def check_root_mode(follows_proposal):
    with open_scenario() as (cluster, mount, output):
        dataset = mount.create_dataset()
        root = dataset.parent if follows_proposal else dataset
        (dataset / "first").write_bytes(b"public")
        options = ("--json", "--resume", output / "log", "--output-directory", output / "mirror")
        follower = cluster.start_command("follow", mount.get_store_path(root), *options)
        copy_path = "mirror" / dataset.relative_to(root)
        wait_until((output / copy_path / "first").exists, "the first file is mirrored")
        time.sleep(0 if IS_CONTROL else IDLE_DURATION_S)
        root.chmod(0o700)
        (dataset / "table").write_bytes(b"private")
        wait_until(lambda: stat.S_IMODE((output / "mirror").stat().st_mode) == 0o700, "the mirror has mode 0700", 30)
        for directory in dict.fromkeys([dataset, root]):
            cluster.run_command("finish", mount.get_store_path(directory))
        follower.communicate(timeout=60)
        assert follower.returncode == 0 and (output / copy_path / "table").exists()
        content = read_as_other_user(output, copy_path / "table")
        require_promise(content == b"", "another user cannot read the copy", content)


def test_idle_follower_ignores_mode_of_dataset():
    """The run that created DIR stops following the root's mode after 5 s without events. --control has no pause."""
    check_root_mode(follows_proposal=False)


def test_idle_follower_ignores_mode_of_proposal():
    check_root_mode(follows_proposal=True)


def test_partial_download_of_private_file_is_readable():
    """A file size limit interrupts the download of a file of mode 0600. With --control it is too small to resume."""
    with open_scenario() as (cluster, mount, output):
        path = mount.create_dataset() / "table"
        path.write_bytes(os.urandom((15 if IS_CONTROL else 17) << 20))
        path.chmod(0o600)

        def limit_file_size():
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            resource.setrlimit(resource.RLIMIT_FSIZE, (8 << 20, 8 << 20))

        assert cluster.start_command("get", mount.get_store_path(path), output, preexec_fn=limit_file_size).wait(60)
        byte_count = sum(len(read_as_other_user(output, partial.name)) for partial in output.glob(".paldera-*.partial"))
        require_promise(byte_count == 0, "another user reads no byte of the file", f"{byte_count=}")


def test_follow_from_exposes_file_deleted_before_chmod():
    """The file is deleted before its directory becomes public. With --control the events start at 1."""
    with open_scenario() as (cluster, mount, output):
        dataset = mount.create_dataset()
        store_path = mount.get_store_path(dataset)
        (dataset / "results").mkdir(0o700)
        (dataset / "results/table").write_bytes(b"private")
        (dataset / "results/table").unlink()
        (dataset / "results").chmod(0o755)
        cluster.run_command("finish", store_path)
        cluster.run_command(
            "follow", store_path, "--any-history", "--from", 1 if IS_CONTROL else 2, "--output-directory", output / "m"
        )
        (path,) = output.rglob("table")
        content = read_as_other_user(output, path.relative_to(output))
        require_promise(content == b"", "another user cannot read the superseded copy", content)
        assert stat.S_IMODE((output / "m/results").stat().st_mode) == 0o755
