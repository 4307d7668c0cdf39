"""Silent corruption, and hardware that comes back unchanged, empty, with old contents or at another path."""

import os
import shutil
import subprocess

import pytest

from cell_damage import overwrite_stored_bytes
from fault_helpers import (
    assert_all_cells_intact,
    assert_files_intact,
    empty_device,
    list_chunks,
    store_files,
    swap_paths,
    wait_until_protected,
)
from ingest_load import IngestLoad
from local_cluster import copy_sparse, kill_servers, wait_until

# Every server holds a chunk of every segment.
SMALL_SITE = ("--sites", 1, "--servers", 7, "--code", "4+3", "--disks-per-server", 2)
PATH = "/tomo/p1/target/frame"
CELL_SIZE = 256 << 10


def wait_until_rebuilt(cluster, path, chunk_count):
    def count_rebuilt_chunks():
        return sum(chunk["generation"] > 0 and not chunk["damaged"] for chunk in list_chunks(cluster, path))

    wait_until(lambda: count_rebuilt_chunks() >= chunk_count, f"{chunk_count} chunks of {path} are rebuilt")


@pytest.mark.parametrize("damaged_chunk_count", [1, 4])
def test_scrub_repairs_corruption_that_nobody_reads(create_cluster, damaged_chunk_count):
    cluster = create_cluster(*SMALL_SITE, "--scrub-period", "10s")
    content = os.urandom(16 * CELL_SIZE)
    cluster.put_bytes(PATH, content)
    cluster.wait_until_drained()
    # Cell i of row i: more than m chunks may be damaged, but each row has only one wrong cell.
    overwrite_stored_bytes(cluster, content, [5 * CELL_SIZE * index + 1000 for index in range(damaged_chunk_count)])
    wait_until_rebuilt(cluster, PATH, damaged_chunk_count)
    wait_until_protected(cluster)
    assert_all_cells_intact(cluster)
    assert cluster.get_bytes(PATH) == content


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "stopped"])
def test_emptied_and_rolled_back_devices_are_rebuilt(create_cluster, tmp_path, is_running):
    cluster = create_cluster(*SMALL_SITE)
    files = store_files(cluster, "before")
    emptied_server, rolled_back_server = cluster.get_servers()[:2]
    kill_servers([rolled_back_server])
    for device in rolled_back_server.devices:
        copy_sparse(device, tmp_path / device.name)
    cluster.start_cluster()
    files[PATH] = os.urandom(1_000_000)
    cluster.put_bytes(PATH, files[PATH])
    cluster.wait_until_drained()

    if not is_running:
        kill_servers(cluster.get_servers()[:2])
    for device in emptied_server.devices:
        empty_device(device)
    for device in rolled_back_server.devices:
        copy_sparse(tmp_path / device.name, device.with_name("restoring"))
        device.with_name("restoring").rename(device)
    cluster.start_cluster()
    assert_files_intact(cluster, files)
    wait_until_rebuilt(cluster, PATH, 2)
    wait_until_protected(cluster)
    assert_all_cells_intact(cluster)


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "stopped"])
def test_devices_swapped_between_servers_fail_until_they_are_swapped_back(create_cluster, is_running):
    cluster = create_cluster(*SMALL_SITE)
    files = store_files(cluster, "before", file_count=8)
    cluster.wait_until_drained()
    first, second = cluster.get_servers()[:2]
    pairs = [(first.flash_devices[0], second.flash_devices[0]), (first.capacity_devices[0], second.capacity_devices[0])]

    if not is_running:
        kill_servers([first, second])
    for pair in pairs:
        swap_paths(*pair)
    cluster.start_cluster()
    wait_until_protected(cluster, failed_device_count=4)
    files.update(store_files(cluster, "between"))
    assert_all_cells_intact(cluster)

    for pair in pairs:
        swap_paths(*pair)
    wait_until_protected(cluster)
    assert_files_intact(cluster, files)
    assert_all_cells_intact(cluster)


def test_disks_swapped_within_a_server_keep_their_chunks(create_cluster):
    cluster = create_cluster(*SMALL_SITE)
    files = store_files(cluster, "before")
    cluster.wait_until_drained()
    server = cluster.get_servers()[0]
    kill_servers([server])
    swap_paths(*server.capacity_devices)
    swap_paths(*server.flash_devices)
    cluster.start_cluster()
    wait_until_protected(cluster)
    assert_files_intact(cluster, files)
    assert_all_cells_intact(cluster)
    assert cluster.list_repair_starts() == []


@pytest.mark.parametrize("is_cold_start", [False, True], ids=["restart", "cold_start"])
def test_state_directories_swapped_between_servers_lose_nothing(create_cluster, is_cold_start):
    cluster = create_cluster("--sites", 1, "--servers", 8, "--code", "4+3")
    files = store_files(cluster, "before", file_count=8)
    servers = cluster.get_servers()
    kill_servers(servers if is_cold_start else servers[:2])
    swap_paths(servers[0].state_directory, servers[1].state_directory)
    cluster.start_cluster()
    files.update(store_files(cluster, "between"))

    # The two servers' replicas must be complete enough to replace others.
    cluster.kill_site("primary")
    for server in servers[2:4]:
        shutil.rmtree(server.state_directory)
    cluster.start_cluster()
    assert_files_intact(cluster, files)


def test_state_directory_of_another_cluster_is_refused_by_a_running_server(create_cluster):
    other_cluster = create_cluster(*SMALL_SITE)
    store_files(other_cluster, "other", file_count=16)
    other_cluster.stop_cluster()
    cluster = create_cluster(*SMALL_SITE)
    files = store_files(cluster, "before")
    server = cluster.get_servers()[1]
    swap_paths(server.state_directory, other_cluster.get_servers()[1].state_directory)
    wait_until(lambda: "metadata belongs to" in server.read_log(), f"{server.name} has refused the store")
    files.update(store_files(cluster, "between"))

    cluster.stop_cluster()
    shutil.rmtree(server.state_directory)
    cluster.start_cluster()
    assert_files_intact(cluster, files)


def test_short_restart_under_load_starts_no_rebuild(create_cluster):
    cluster = create_cluster("--sites", 1, "--servers", 8, "--code", "4+3", "--repair-grace", "10m")
    files = store_files(cluster, "drained")
    cluster.wait_until_drained()
    with IngestLoad(cluster) as load:
        load.wait_for_more_files()
        kill_servers([cluster.get_server(list_chunks(cluster, next(iter(files)))[0]["server"])])
        cluster.wait_for_status(
            lambda status: status["servers_up"] == 7 and "2" in status["segments_by_margin"], "segments are degraded"
        )
        load.wait_for_more_files()
        cluster.start_cluster()
        load.wait_for_more_files()
    wait_until_protected(cluster)
    assert load.errors == [] and cluster.list_repair_starts() == []
    assert_files_intact(cluster, {**files, **load.acknowledged_files})
    assert_all_cells_intact(cluster)


def test_changing_the_modes_of_all_state_directories_loses_nothing(create_cluster):
    cluster = create_cluster(*SMALL_SITE)
    files = store_files(cluster, "before")
    for server in cluster.get_servers():
        # chmod fails for a file that the running server deletes meanwhile.
        subprocess.run(["chmod", "-R", "-f", "go-rwx", server.state_directory / "metadata"], check=False)
    for server in cluster.get_servers():
        wait_until(lambda: "is reopened" in server.read_log(), f"{server.name} has noticed the change")
    assert_files_intact(cluster, {**files, **store_files(cluster, "after")})
    assert not any("is set aside" in server.read_log() for server in cluster.get_servers())
