"""S3 clients whose key may delete a link's target. Each docstring names the trigger that --control omits."""

import os
import tempfile
from pathlib import Path

import pytest

from client_scenarios import open_cluster
from s3_scenarios import create_reader_key, run_client
from verdict import IS_CONTROL, known_issue, require_promise

pytestmark = pytest.mark.needs_current_clients

DATASET = "/mx1/p1/scan"
REMOTE = f"store:{DATASET[1:]}"


def put_tree(cluster, entries):
    """A value of `entries` is the content of a file, or as a string the target of a link."""
    with tempfile.TemporaryDirectory() as directory:
        for name, value in entries.items():
            path = Path(directory, name)
            path.parent.mkdir(parents=True, exist_ok=True)
            if isinstance(value, bytes):
                path.write_bytes(value)
            else:
                path.symlink_to(value)
        cluster.run_command("put", "-r", directory, DATASET)


def require_entry(cluster, name, client_result):
    paths = [entry["path"] for entry in cluster.run_json_lines_command("ls", DATASET, "-r")]
    require_promise(f"{DATASET}/{name}" in paths, f"{name} exists", f"{paths}, exit status {client_result.returncode}")


@known_issue
def test_rclone_delete_before_deletes_link_target():
    """With --delete-before, rclone deletes before it lists a directory that only the source has."""
    with open_cluster("--sites=1") as (cluster, _):
        put_tree(cluster, {"raw/frame": b"frame", "selected/sub/best": "../../raw/frame"})
        option = "--delete-after" if IS_CONTROL else "--delete-before"
        sync = run_client(cluster, "rclone", "sync", option, f"{REMOTE}/selected", f"{REMOTE}/raw")
        require_entry(cluster, "raw/frame", sync)


def check_sync_onto_immutable_link(*command):
    """The dataset is immutable, so the upload onto the link fails. The client deletes the target nevertheless."""
    with open_cluster("--sites=1") as (cluster, local_directory):
        if IS_CONTROL:
            cluster.run_command("stage", DATASET)
        put_tree(cluster, {"frame": b"frame", "best": "frame"})
        (local_directory / "best").write_bytes(b"frame")
        sync = run_client(cluster, *command, "--delete", f"{local_directory}/", f"s3:/{DATASET}/")
        require_entry(cluster, "best" if IS_CONTROL else "frame", sync)


def test_sync_deletes_target_of_immutable_link():
    check_sync_onto_immutable_link("aws", "s3", "sync")


@known_issue
def test_s5cmd_sync_deletes_target_of_immutable_link():
    check_sync_onto_immutable_link("s5cmd", "sync")


def test_repeated_aws_sync_deletes_link_and_target():
    with open_cluster("--sites=1") as (cluster, empty_directory):
        put_tree(cluster, {"frame": b"frame", "latest": "frame"})
        for _ in range(2):
            sync = run_client(cluster, "aws", "s3", "sync", "--delete", empty_directory, f"s3:/{DATASET}")
        assert sync.returncode == 0, sync.stderr
        cluster.run_command("stat", f"{DATASET}/frame", expected_status=3)


@known_issue
def test_rclone_update_keeps_stale_copy_of_opaque_link():
    """The key may delete the target, so the link has the time 0."""
    with open_cluster("--sites=1") as (cluster, local_directory):
        put_tree(cluster, {"frame": b"frame", "best": "frame"})
        (local_directory / "best").write_bytes(b"outdated")
        os.utime(local_directory / "best", (1e9, 1e9))
        key = create_reader_key(cluster) if IS_CONTROL else None
        copy = run_client(cluster, "rclone", "copy", "--update", REMOTE, local_directory, key=key)
        content = (local_directory / "best").read_bytes()
        require_promise(copy.returncode != 0 or content == b"frame", "the target's bytes, or an error", content)


@known_issue
def test_sync_deletes_directory_link_with_excluded_keys():
    """`latest` is a link to a directory, so it is also listed as an object, which the pattern does not match."""
    with open_cluster("--sites=1") as (cluster, local_directory):
        put_tree(cluster, {"run/frame": b"frame", **({"latest/frame": b"frame"} if IS_CONTROL else {"latest": "run"})})
        (local_directory / "run").mkdir()
        (local_directory / "run/frame").write_bytes(b"frame")
        sync = run_client(
            cluster, "aws", "s3", "sync", "--delete", "--exclude", "latest/*", local_directory, f"s3:/{DATASET}"
        )
        require_entry(cluster, "latest", sync)


@known_issue
def test_rclone_lists_directory_link_as_one_file():
    """The key may delete in the directory, so HEAD of the link is 200."""
    with open_cluster("--sites=1") as (cluster, _):
        put_tree(cluster, {"run/frame": b"frame", "latest": "run"})
        key = create_reader_key(cluster) if IS_CONTROL else None
        listing = run_client(cluster, "rclone", "lsf", "-R", f"{REMOTE}/latest", key=key)
        names = listing.stdout.split()
        require_promise(listing.returncode != 0 or names == ["frame"], "the directory's files, or an error", names)
