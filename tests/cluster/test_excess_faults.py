"""More failures than the site tolerates: errors, never wrong bytes, and full recovery when the hardware returns."""

import base64
import contextlib
import json
import os
import subprocess

import pytest

from fault_helpers import (
    assert_all_cells_intact,
    assert_files_intact,
    get_only_shard,
    list_chunks,
    run_etcdctl,
    store_files,
    wait_until_protected,
)
from local_cluster import kill_servers, wait_until

PATH = "/tomo/p1/target/frame"
PARITY_COUNT = 4
SERVER_COUNT = 16


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--sites", 1, "--shards", 1, "--repair-grace", "10m")


@pytest.fixture
def files(cluster):
    content = os.urandom(2_000_000)
    cluster.put_bytes(PATH, content)
    return {PATH: content, **store_files(cluster, "before")}


def choose_chunk_holders(cluster):
    """Return m+1 servers with a chunk of PATH and no replica of the shard, which therefore keeps answering."""
    replica_names = {replica["server"] for replica in get_only_shard(cluster)["replicas"]}
    names = [chunk["server"] for chunk in list_chunks(cluster, PATH) if chunk["server"] not in replica_names]
    return list(map(cluster.get_server, names[: PARITY_COUNT + 1]))


def assert_unreadable(cluster, output_directory):
    wait_until(lambda: PATH.encode() in cluster.run_command("admin", "lost-files").stdout, "the file is listed as lost")
    result = cluster.run_command("get", PATH, output_directory / "frame", expected_status=1)
    assert b"unreadable chunks" in result.stderr and list(output_directory.iterdir()) == []


def assert_recovered(cluster, files):
    wait_until_protected(cluster)
    assert_files_intact(cluster, {**files, **store_files(cluster, "after")})
    assert_all_cells_intact(cluster)
    assert cluster.run_command("admin", "lost-files").stdout == b""


def test_devices_of_too_many_chunks_are_removed_and_return(cluster, files, tmp_path):
    cluster.wait_until_drained()
    servers = choose_chunk_holders(cluster)
    devices = [device for server in servers for device in server.devices]
    kill_servers(servers)
    for device in devices:
        device.rename(device.with_suffix(".removed"))
    cluster.start_cluster()
    assert_unreadable(cluster, tmp_path)

    for device in devices:
        device.with_suffix(".removed").rename(device)
    assert_recovered(cluster, files)


def test_servers_of_too_many_chunks_crash_and_return(cluster, files, tmp_path):
    kill_servers(choose_chunk_holders(cluster))
    assert_unreadable(cluster, tmp_path)
    cluster.start_cluster()
    assert_recovered(cluster, files)


def test_every_replica_and_the_etcd_quorum_crash_and_return(cluster, files, tmp_path):
    kill_servers(cluster.get_server(replica["server"]) for replica in get_only_shard(cluster)["replicas"])
    (tmp_path / "input").write_bytes(content := os.urandom(100_000))
    download = cluster.start_command("get", PATH, tmp_path / "output")
    upload = cluster.start_command("put", tmp_path / "input", f"{PATH}-during")
    with contextlib.suppress(subprocess.TimeoutExpired):
        download.wait(timeout=3)
    assert download.poll() in (None, 1) and upload.poll() in (None, 1)

    cluster.start_cluster()
    assert download.wait() in (0, 1) and upload.wait() in (0, 1)
    assert (tmp_path / "output").exists() == (download.returncode == 0)
    if download.returncode == 0:
        assert (tmp_path / "output").read_bytes() == files[PATH]
    if upload.returncode == 0:
        files[f"{PATH}-during"] = content
    assert_recovered(cluster, files)


def test_cold_start_without_two_log_chunks_waits_for_the_operator(cluster, files):
    chunks = get_only_shard(cluster)["log_segments"][-1]["chunks"][:2]
    absent_names = [chunk["server"] for chunk in chunks]
    declaration = ("admin", "declare-dead", absent_names[0], "--yes", "--device")
    assert b"is not down" in cluster.run_command(*declaration, chunks[0]["device"], expected_status=1).stderr

    kill_servers(cluster.get_servers())
    for server in cluster.get_servers():
        if server.name not in absent_names:
            server.start_process()
    status = cluster.wait_for_status(lambda status: status["servers_up"] == SERVER_COUNT - 2, "the others are up")
    assert status["shards_available"] == 0

    assert b"has no device" in cluster.run_command(*declaration, "0123", expected_status=3).stderr
    cluster.run_command(*declaration, chunks[0]["device"])
    status = cluster.wait_for_status(lambda status: status["shards_available"] == 1, "the shard has recovered")
    assert status["failed_device_count"] == 1
    assert_files_intact(cluster, files)

    cluster.start_cluster()
    assert_recovered(cluster, files)


def read_stored_map(cluster, servers):
    """Return the serialized map, which has the paths of failed devices only, or b"" if etcd does not answer."""
    result = run_etcdctl(cluster, servers, "get", "site/map", check=False)
    return base64.b64decode(json.loads(result.stdout)["kvs"][0]["value"]) if result.returncode == 0 else b""


def test_flash_device_that_was_absent_at_the_last_start_can_be_declared_dead(cluster, files):
    chunks = get_only_shard(cluster)["log_segments"][-1]["chunks"]
    holder_names = [chunk["server"] for chunk in chunks]
    for server in cluster.run_json_command("status", "--devices")["servers"]:
        if server["name"] == holder_names[0]:
            flash_path = next(device["path"] for device in server["devices"] if device["id"] == chunks[0]["device"])
    kill_servers(cluster.get_servers())
    os.unlink(flash_path)

    def start_servers_except(absent_names, failed_device_count):
        servers = [server.start_process() for server in cluster.get_servers() if server.name not in absent_names]
        expected_counts = (SERVER_COUNT - 2, failed_device_count)
        status = cluster.wait_for_status(
            lambda status: (status["servers_up"], status["failed_device_count"]) == expected_counts, "the others are up"
        )
        assert status["shards_available"] == 0
        return servers

    running_servers = start_servers_except(holder_names[1:3], 1)
    wait_until(lambda: flash_path.encode() in read_stored_map(cluster, running_servers), "the map lists the failure")
    kill_servers(running_servers)
    start_servers_except(holder_names[:2], 1)
    declaration = ("admin", "declare-dead", holder_names[0], "--yes")
    assert (
        b"omit --device" in cluster.run_command(*declaration, "--device", chunks[0]["device"], expected_status=3).stderr
    )
    cluster.run_command(*declaration)
    cluster.wait_for_status(lambda status: status["shards_available"] == 1, "the shard has recovered")
    assert_files_intact(cluster, files)
