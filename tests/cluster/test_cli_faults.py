"""Exit statuses while the WAN is cut, the backlog is full or data is unavailable."""

import os

from cell_damage import overwrite_data_cells
from cli_helpers import list_paths
from local_cluster import wait_until

DATASET = "/mx1/p1/scan"
SMALL_CLUSTER = ("--servers", 8, "--code", "4+3")


def make_unreadable(cluster, path, content):
    """Damage the file beyond repair, and wait until the segment table says so."""
    overwrite_data_cells(cluster, [content])
    cluster.run_command("verify", path, expected_status=1)
    wait_until(lambda: cluster.run_json_command("stat", path)["margin"] < 0, "the damage is recorded")


def test_north_cannot_know_while_wan_is_cut(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--backlog-limit", "16MiB")
    cluster.put_bytes(f"{DATASET}/old", b"old")
    cluster.run_command("wait", DATASET, "--remote-safe")
    cluster.cut_wan()
    cluster.put_bytes(f"{DATASET}/new", b"new")
    assert cluster.run_json_command("stat", f"{DATASET}/old")["acknowledged"]
    cluster.run_command("wait", DATASET, "--remote-safe", "--timeout", 0.5, expected_status=4)
    entry = cluster.run_json_command("stat", f"{DATASET}/new")
    assert entry["remote_safe"] is False and entry["acknowledged"] is False
    assert list_paths(cluster, DATASET, site="north") == [f"{DATASET}/old"]
    assert cluster.get_bytes(f"{DATASET}/old", site="north") == b"old"
    cluster.run_command("get", f"{DATASET}/new", "-", site="north", expected_status=4)
    cluster.run_command("stat", f"{DATASET}/never", site="north", expected_status=4)

    def put_until_refused():
        path = f"{DATASET}/{os.urandom(8).hex()}"
        result = cluster.run_command("put", "-", path, stdin=os.urandom(4 << 20), expected_status=None)
        return result if result.returncode != 0 else None

    refusal = wait_until(put_until_refused, "the backlog is full")
    assert refusal.returncode == 5 and b"backlog" in refusal.stderr

    cluster.heal_wan()
    cluster.run_command("wait", DATASET, "--remote-safe")
    assert cluster.get_bytes(f"{DATASET}/new", site="north") == b"new"


def test_north_redirects_read_of_unreplicated_file(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--wan-rate", "1MB/s")
    # North publishes in order, so the second file waits for minutes behind the first.
    cluster.put_bytes(f"{DATASET}/large", os.urandom(128 << 20))
    cluster.put_bytes(f"{DATASET}/small", b"content")
    cluster.get_bytes(f"{DATASET}/small", site="north", expected_status=4)
    cluster.run_command("stat", f"{DATASET}/small", site="north", expected_status=4)
    assert cluster.run_command("get", f"{DATASET}/small", "-", site="north").stdout == b"content"


def test_unreadable_file_fails_and_can_be_recorded_as_lost(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER, "--sites", 1)
    path = f"{DATASET}/file"
    content = os.urandom(1 << 20)
    cluster.put_bytes(path, content)
    assert b"readable" in cluster.run_command("admin", "record-lost", path, "--yes", expected_status=1).stderr
    assert cluster.run_command("admin", "lost-files").stdout == b""

    overwrite_data_cells(cluster, [content])
    cluster.run_command("get", path, tmp_path / "file", expected_status=1)
    assert list(tmp_path.iterdir()) == []
    assert cluster.run_json_command("verify", DATASET, expected_status=1)["error_count"] == 1
    lost_files = wait_until(lambda: cluster.run_json_lines_command("admin", "lost-files"), "the file is listed")
    assert [entry["path"] for entry in lost_files] == [path]
    cluster.run_command("admin", "record-lost", path, "--yes")
    assert cluster.run_json_command("stat", path)["lost"] is True


def test_deleted_unreadable_file_can_be_recorded_as_lost(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.cut_wan()
    path = f"{DATASET}/deleted"
    content = os.urandom(1 << 20)
    cluster.put_bytes(path, content)
    make_unreadable(cluster, path, content)
    cluster.run_command("rm", path)
    cluster.run_command("admin", "record-lost", path, "--yes")
    cluster.put_bytes(f"{DATASET}/intact", b"intact")
    cluster.heal_wan()
    cluster.run_command("wait", f"{DATASET}/intact", "--remote-safe")


def test_repeated_put_replaces_bytes_that_are_beyond_repair(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--sites", 1)
    path = f"{DATASET}/file"
    content = os.urandom(1 << 20)
    cluster.put_bytes(path, content)
    make_unreadable(cluster, path, content)
    cluster.run_command("put", "-", path, stdin=b"other", expected_status=1)
    cluster.put_bytes(path, content)
    assert cluster.get_bytes(path) == content
    assert cluster.run_json_command("stat", path)["sequence"] == 1


def test_file_lost_before_replication_never_becomes_remote_safe(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.cut_wan()
    content = os.urandom(1 << 20)
    cluster.put_bytes(f"{DATASET}/lost", content)
    make_unreadable(cluster, f"{DATASET}/lost", content)
    cluster.run_command("admin", "record-lost", f"{DATASET}/lost", "--yes")
    cluster.put_bytes(f"{DATASET}/directory/intact", b"intact")
    cluster.heal_wan()
    for path in (f"{DATASET}/directory/intact", f"{DATASET}/directory"):
        cluster.run_command("wait", path, "--remote-safe")
    for path in (f"{DATASET}/lost", DATASET, "/"):
        assert b"recorded as lost" in cluster.run_command("wait", path, "--remote-safe", expected_status=1).stderr
    cluster.run_command("wait", f"{DATASET}/lost", "--remote-safe", site="north", expected_status=1)
    assert cluster.run_json_command("stat", f"{DATASET}/lost", site="north")["remote_safe"] is False


def test_names_that_changed_only_at_the_primary_are_not_known_at_north(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    for name in ("replaced", "renamed", "directory/file", "unchanged"):
        cluster.put_bytes(f"{DATASET}/{name}", b"content")
    cluster.run_command("wait", DATASET, "--remote-safe")
    cluster.cut_wan()
    cluster.run_command("rm", f"{DATASET}/replaced")
    # North's mount would answer ENOTDIR for the new file.
    refusal = cluster.run_command("put", "-", f"{DATASET}/replaced/file", stdin=b"new", expected_status=1)
    assert b"until the replica site acknowledges" in refusal.stderr
    for command in ("stat", "ls"):
        cluster.run_command(command, f"{DATASET}/replaced/file", site="north", expected_status=4)
    cluster.get_bytes(f"{DATASET}/replaced/file", site="north", expected_status=4)

    cluster.run_command("mv", f"{DATASET}/renamed", f"{DATASET}/new name")
    cluster.run_command("mv", f"{DATASET}/directory", f"{DATASET}/new directory")
    new_paths = (f"{DATASET}/new name", f"{DATASET}/new directory/file")
    for path in new_paths:
        cluster.run_command("wait", path, "--remote-safe", "--timeout", 0, expected_status=4)
        assert not cluster.run_json_command("stat", path)["acknowledged"]
    assert cluster.run_json_command("stat", f"{DATASET}/unchanged")["acknowledged"]
    cluster.heal_wan()
    for path in new_paths:
        cluster.run_command("wait", path, "--remote-safe")
        assert cluster.get_bytes(path, site="north") == b"content"
    cluster.put_bytes(f"{DATASET}/replaced/file", b"new")
    cluster.run_command("wait", f"{DATASET}/replaced/file", "--remote-safe")
    assert cluster.get_bytes(f"{DATASET}/replaced/file", site="north") == b"new"
