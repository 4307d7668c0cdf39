"""Chunks that their shard has no record of are kept and reported, until a record explains them or they are released."""

import shutil
import subprocess

from fault_helpers import assert_files_intact, list_devices, store_files, wait_until_protected
from hardware_helpers import assert_refused
from local_cluster import wait_until

CHUNKS_PER_SEGMENT = 5


def count_disk_chunks(cluster):
    return sum(device["chunk_count"] for device in list_devices(cluster).values() if device["tier"] == "capacity")


def copy_metadata(source_directory, target_directory):
    """Replace the state directory and the flash devices, which hold the shard logs. The disks stay."""
    target_directory.mkdir(parents=True, exist_ok=True)
    shutil.rmtree(target_directory / "state", ignore_errors=True)
    sources = [source_directory / "state", *source_directory.glob("flash-*")]
    subprocess.run(["cp", "-a", "--sparse=always", *sources, target_directory], check=True)


def test_chunks_survive_a_rollback_of_all_metadata(create_cluster, tmp_path):
    cluster = create_cluster("--sites", 1, "--servers", 6, "--code", "2+3", "--shards", 1, "--flash-size", "32MiB")
    directories = [server.state_directory.parent for server in cluster.get_servers()]

    def save_metadata(name):
        cluster.wait_until_drained()
        cluster.stop_cluster()
        for directory in directories:
            copy_metadata(directory, tmp_path / name / directory.name)

    def start_with_metadata(name):
        cluster.stop_cluster()
        for directory in directories:
            copy_metadata(tmp_path / name / directory.name, directory)
        cluster.start_cluster()
        wait_until_protected(cluster)

    def wait_for_quarantine(chunk_count):
        cluster.wait_for_status(
            lambda status: status["quarantined_chunk_count"] == chunk_count, "the count is reported"
        )

    old_files = store_files(cluster, "old", 1)
    save_metadata("old")
    cluster.start_cluster()
    new_files = store_files(cluster, "new", 2)
    save_metadata("new")

    # The shard has forgotten two segments, and creates and removes others.
    start_with_metadata("old")
    for path in store_files(cluster, "temporary", 4):
        cluster.run_command("rm", path)
    cluster.run_command("admin", "purge", "/", "--yes")
    cluster.wait_for_status(lambda status: sum(status["segments_by_margin"].values()) == 1, "the segments are removed")
    cluster.stop_cluster()
    cluster.start_cluster()
    wait_until_protected(cluster)
    assert count_disk_chunks(cluster) >= CHUNKS_PER_SEGMENT * len(old_files | new_files)
    start_with_metadata("new")
    wait_for_quarantine(0)
    assert_files_intact(cluster, old_files | new_files)

    start_with_metadata("old")
    chunks = cluster.run_json_lines_command("admin", "quarantine", "list")
    assert len(chunks) == CHUNKS_PER_SEGMENT * len(new_files)
    wait_for_quarantine(len(chunks))
    assert cluster.get_status()["quarantined_bytes"] == sum(chunk["size_bytes"] for chunk in chunks)
    assert b"quarantined" in cluster.run_command("status").stdout

    # The server's disks may hold the only copy of such a chunk.
    name = chunks[0]["server"]
    cluster.run_command("admin", "server", "evacuate", name)
    wait_until(lambda: not cluster.run_json_command("admin", "server", "show", name)["has_chunks"], "its chunks moved")
    assert_refused(cluster, "server", "remove", name, cause="quarantined chunks")
    assert cluster.run_json_command("admin", "quarantine", "release", "--yes")["released_count"] == len(chunks)
    wait_for_quarantine(0)
    cluster.run_command("admin", "server", "evacuate", name, "--wait", "--timeout", 100)
    assert_files_intact(cluster, old_files)
