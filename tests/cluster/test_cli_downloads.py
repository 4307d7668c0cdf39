"""`get`, `follow` and `restore` never report success for a tree that differs from the stored one."""

import os
import shutil
import subprocess

import pytest

from cli_helpers import list_paths, make_dataset_path, read_files, write_files
from local_cluster import make_key_variables, wait_until
from local_mount import create_mount_point, is_mounted, open_mount
from mount_helpers import requires_fuse
from prerequisites import mark_prerequisite

TIMEOUT_S = 120


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def dataset():
    return make_dataset_path()


def read_mirror(directory):
    return {name: content for name, content in read_files(directory).items() if ".paldera-superseded" not in name}


def test_get_appends_to_a_redirected_standard_output(cluster, dataset, tmp_path):
    cluster.put_bytes(f"{dataset}/file", b"stored")
    log_path = write_files(tmp_path, {"log": b"earlier "}) / "log"
    with open(log_path, "ab") as log:
        assert cluster.start_command("get", "--json", f"{dataset}/file", "/dev/stdout", stdout=log).wait(TIMEOUT_S) == 0
    assert log_path.read_bytes() == b"earlier stored"


@requires_fuse
@mark_prerequisite(shutil.which("rclone"), "rclone provides the file system that ignores case")
@pytest.mark.parametrize("names", [("Frame", "frame"), ("Raw/frame", "raw/frame")])
def test_get_reports_names_that_the_target_does_not_distinguish(cluster, dataset, tmp_path, names):
    for name in names:
        cluster.put_bytes(f"{dataset}/{name}", name.encode())
    (tmp_path / "backing").mkdir()
    options = ["--vfs-case-insensitive", "--vfs-cache-mode=writes", "--cache-dir", tmp_path / "cache", "--config="]
    with create_mount_point() as mount_point:
        with subprocess.Popen(["rclone", "mount", *options, tmp_path / "backing", mount_point]) as rclone:
            try:
                wait_until(lambda: is_mounted(mount_point), "rclone has mounted", TIMEOUT_S)
                result = cluster.run_command("get", "-r", dataset, mount_point / "copy", expected_status=1)
                files = read_files(mount_point / "copy")
            finally:
                rclone.terminate()
    assert b"does not distinguish this name" in result.stderr
    assert files in [{name: name.encode()} for name in names]


@requires_fuse
def test_tree_with_a_staged_file_that_was_never_closed_is_incomplete(cluster, dataset, tmp_path):
    cluster.run_command("stage", dataset)
    cluster.put_bytes(f"{dataset}/closed", b"closed")
    with open_mount(cluster) as mount, open(mount.get_path(f"{dataset}/open"), "wb", buffering=0) as file:
        file.write(b"synced")
        os.fsync(file.fileno())
        for command in (["get", "-r", dataset, tmp_path / "copy"], ["verify", dataset]):
            assert not cluster.run_json_command(*command, expected_status=4)["complete"]
            cluster.run_command(*command, "--replicated-prefix")
        (tmp_path / "manifest").write_bytes(
            cluster.run_command("manifest", "export", dataset, expected_status=4).stdout
        )
    assert read_files(tmp_path / "copy") == {"closed": b"closed"}
    cluster.run_command("manifest", "verify", tmp_path / "manifest", tmp_path / "copy", expected_status=4)


def test_mirror_applies_renames_of_directories_across_the_grant(cluster, dataset, tmp_path):
    for name in ("run/public/old", "next/public/new", "next/secret", "incoming/deep/file"):
        cluster.put_bytes(f"{dataset}/{name}", name.encode())
    key = make_key_variables(cluster.run_json_command("key", "create", "--read", f"{dataset}/run/public"))
    follower = cluster.start_command("follow", dataset, "--output-directory", tmp_path, env={**os.environ, **key})
    wait_until((tmp_path / "run/public/old").exists, "the first file is mirrored", TIMEOUT_S)
    for old_name, new_name in (("run", "previous"), ("next", "run"), ("incoming", "run/public/moved")):
        cluster.run_command("mv", f"{dataset}/{old_name}", f"{dataset}/{new_name}")
    cluster.run_command("finish", dataset)
    follower.communicate(timeout=TIMEOUT_S)
    expected = {"run/public/new": b"next/public/new", "run/public/moved/deep/file": b"incoming/deep/file"}
    assert (follower.returncode, read_mirror(tmp_path)) == (0, expected)
    (tmp_path / "run/public/new").unlink()
    cluster.run_command("follow", dataset, "--output-directory", tmp_path, environment=key)
    assert read_mirror(tmp_path) == expected


def test_follower_of_a_finished_proposal_sees_new_and_removed_datasets(cluster, dataset, tmp_path):
    proposal = dataset.rpartition("/")[0]
    cluster.put_bytes(f"{dataset}/first", b"first")
    cluster.run_command("finish", proposal)
    follower = cluster.start_command("follow", proposal, "--output-directory", tmp_path)
    wait_until((tmp_path / "scan/first").exists, "the first dataset is mirrored", TIMEOUT_S)
    cluster.put_bytes(f"{proposal}/later/second", b"second")
    cluster.run_command("finish", f"{proposal}/later")
    cluster.run_command("rm", "-r", dataset)
    follower.communicate(timeout=TIMEOUT_S)
    assert (follower.returncode, read_mirror(tmp_path)) == (0, {"later/second": b"second"})


def test_restore_of_a_tree_prefers_the_entry_that_was_deleted_last(cluster, dataset):
    for name in ("a", "a/file", "b/file", "b"):
        cluster.put_bytes(f"{dataset}/{name}", name.encode())
        cluster.run_command("rm", "-r", f"{dataset}/{name[0]}")
        cluster.run_command("wait", "--remote-safe", dataset)
    assert cluster.run_json_command("restore", "-r", dataset)["skipped_file_count"] == 2
    assert list_paths(cluster, "-r", dataset) == [f"{dataset}/{name}" for name in ("a", "a/file", "b")]


def test_put_replaces_a_staged_file_with_a_link_by_a_rename(cluster, dataset, tmp_path):
    cluster.run_command("stage", dataset)
    cluster.put_bytes(f"{dataset}/latest", b"file")
    (tmp_path / "latest").symlink_to("target")
    # A deletion before the link's creation would need the delete grant.
    key = make_key_variables(cluster.run_json_command("key", "create", "--write", dataset))
    cluster.run_command("put", "-r", tmp_path, dataset, environment=key)
    assert [entry.get("target") for entry in cluster.run_json_lines_command("ls", dataset)] == ["target"]
