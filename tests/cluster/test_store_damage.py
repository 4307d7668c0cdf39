"""One flipped bit in a metadata store costs no data and gives no wrong answer."""

import os
import shutil

import pytest
from cli_helpers import list_paths
from fault_helpers import get_only_shard
from local_cluster import kill_servers, wait_until
from local_mount import open_mount
from mount_helpers import generate_bytes
from status_helpers import wait_for_document
from table_files import split_table_files

SITE = ("--sites", 1, "--servers", 7, "--code", "2+3", "--shards", 1)
FILE_COUNT = 4000
DATASET = "/bl01/run/scan-0001"
ENTRY_TABLE, EXTENT_TABLE = b"N", b"X"

pytestmark = pytest.mark.timeout(400)


def stop_with_trimmed_log(cluster):
    """Afterwards only the stores hold the metadata. Return the servers of the replicas, the leader first."""
    cluster.stop_cluster()
    cluster.start_cluster()
    wait_until(lambda: get_only_shard(cluster)["log_segments"][0]["begin_position"] > 0, "the log is trimmed")
    servers = [cluster.get_server(replica["server"]) for replica in get_only_shard(cluster)["replicas"]]
    cluster.stop_cluster()
    return servers


def damage_table(server, table, fraction=0.5):
    all_files = split_table_files(server, 4096)
    files = [file for file in all_files if file.begins_in_table(table)]
    assert len(files) > 1, [file.smallest_key[:4] for file in all_files]
    files[int(len(files) * fraction)].flip_bit_in_first_block()


def start_with_damaged_leader(cluster, leader):
    cluster.start_cluster()
    wait_until(lambda: get_only_shard(cluster)["leader"] == leader.name, f"{leader.name} leads")


def assert_all_files_listed(cluster):
    assert len(list_paths(cluster, DATASET)) == FILE_COUNT


def wait_until_replaced(servers):
    for server in servers:
        wait_until(lambda: "has replaced its damaged" in server.read_log(), f"{server.name} has a new store", 90)
        assert list(server.state_directory.glob("metadata.damaged-*")) == []


@pytest.fixture
def filled_cluster(create_cluster):
    cluster = create_cluster(*SITE)
    cluster.run_command("bench", "fill", "run", "--files", FILE_COUNT, "--datasets", 1, "--writers", 64, "--threads", 1)
    return cluster


def test_damaged_extent_list_is_not_read_as_a_hole(create_cluster):
    cluster = create_cluster(*SITE)
    path = "/tomo/p1/scan/large.bin"
    # Each piece between two holes is an extent.
    pieces = {index << 24: generate_bytes(4096, seed=index) for index in range(400)}
    with open_mount(cluster) as mount:
        mount.get_path(path).parent.mkdir(parents=True)
        with open(mount.get_path(path), "wb", buffering=0) as file:
            for offset, piece in pieces.items():
                os.pwrite(file.fileno(), piece, offset)
    leader, *_ = stop_with_trimmed_log(cluster)
    damage_table(leader, EXTENT_TABLE)
    start_with_damaged_leader(cluster, leader)
    with open_mount(cluster) as mount, open(mount.get_path(path), "rb", buffering=0) as file:
        assert [offset for offset, piece in pieces.items() if os.pread(file.fileno(), 4096, offset) != piece] == []
    wait_until_replaced([leader])


def test_damaged_entries_do_not_shorten_a_listing(filled_cluster):
    leader, *_ = stop_with_trimmed_log(filled_cluster)
    damage_table(leader, ENTRY_TABLE)
    start_with_damaged_leader(filled_cluster, leader)
    assert_all_files_listed(filled_cluster)
    wait_until_replaced([leader])
    wait_for_document(
        leader,
        "/metrics",
        'paldera_store_damage_events{site="primary"} 1',
        'paldera_set_aside_stores{site="primary"} 0',
    )
    servers = filled_cluster.get_status()["servers"]
    assert [server["name"] for server in servers if server["store_damage_count"] > 0] == [leader.name]


def test_truncated_snapshot_is_not_accepted(filled_cluster):
    leader, successor, *sources = stop_with_trimmed_log(filled_cluster)
    # The successor is seeded from either follower.
    for source in sources:
        damage_table(source, ENTRY_TABLE)
    shutil.rmtree(successor.state_directory / "metadata")
    filled_cluster.start_cluster()
    wait_until(lambda: "has seeded" in successor.read_log(), f"{successor.name} is seeded")
    kill_servers([filled_cluster.get_server(leader.name)])
    assert_all_files_listed(filled_cluster)
    wait_until_replaced(sources)


def test_fsck_survives_a_different_bad_block_in_every_replica(filled_cluster):
    servers = stop_with_trimmed_log(filled_cluster)
    for index, server in enumerate(servers):
        damage_table(server, ENTRY_TABLE, (index + 1) / 5)
    filled_cluster.start_cluster()
    summary = filled_cluster.run_json_lines_command("admin", "fsck")[-1]
    assert (summary["file_count"], summary["error_count"]) == (FILE_COUNT, 0)
    wait_until_replaced(servers)
    assert any("from a set-aside store" in server.read_log() for server in servers)
    assert_all_files_listed(filled_cluster)
