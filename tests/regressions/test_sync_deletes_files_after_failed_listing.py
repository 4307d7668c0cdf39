"""`sync --delete` deletes files of its destination although the listing of its source fails."""

import os

import pytest

from client_scenarios import open_cluster, read_tree
from s3_scenarios import create_reader_key, run_client
from verdict import IS_CONTROL, known_issue, require_promise

pytestmark = pytest.mark.needs_current_clients

DATASET = "/mx1/p1/scan"


def test_s5cmd_sync_empties_destination_after_failed_listing():
    """The key has another secret. --control uses the right one."""
    with open_cluster("--sites=1") as (cluster, mirror_directory):
        cluster.put_bytes(f"{DATASET}/frame", b"frame")
        (mirror_directory / "frame").write_bytes(b"frame")
        key = {**create_reader_key(cluster), **({} if IS_CONTROL else {"secret_key": "outdated"})}
        sync = run_client(cluster, "s5cmd", "sync", "--delete", f"s3:/{DATASET}/*", f"{mirror_directory}/", key=key)
        tree = read_tree(mirror_directory)
        require_promise(tree == {"frame": b"frame"}, "the mirror is unchanged", f"{tree}; {sync.stderr}")
        assert (sync.returncode == 0) == IS_CONTROL


def test_aws_sync_deletes_file_before_it_fails_at_escaped_keys():
    """The first page ends among escaped keys, and a later page has a key that sorts before them. --control has none."""
    with open_cluster("--sites=1") as (cluster, work_directory):
        source_directory, mirror_directory = work_directory / "source", work_directory / "mirror"
        for directory in (source_directory, mirror_directory):
            directory.mkdir()
            (directory / "µ").write_bytes(b"frame")
        for index in range(0 if IS_CONTROL else 5):
            (source_directory / os.fsdecode(b"\xb5%d" % index)).write_bytes(b"frame")
        cluster.run_command("put", "-r", source_directory, DATASET)
        sync = run_client(cluster, "aws", "s3", "sync", "--delete", "--page-size=2", f"s3:/{DATASET}", mirror_directory)
        require_promise((mirror_directory / "µ").exists(), "the stored file's copy remains", sync.stdout + sync.stderr)


@known_issue
def test_s5cmd_sync_empties_destination_without_gateway():
    """The site is down. --control adds --exit-on-error."""
    with open_cluster("--sites=1") as (cluster, mirror_directory):
        cluster.put_bytes(f"{DATASET}/frame", b"frame")
        (mirror_directory / "frame").write_bytes(b"frame")
        cluster.kill_site("primary")
        options = ["--delete", *(["--exit-on-error"] if IS_CONTROL else [])]
        sync = run_client(cluster, "s5cmd", "-r=0", "sync", *options, f"s3:/{DATASET}/*", f"{mirror_directory}/")
        require_promise((mirror_directory / "frame").exists(), "the mirror is unchanged", sync.stdout + sync.stderr)
