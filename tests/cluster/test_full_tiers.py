"""A full tier, backlog or quota refuses new files, stops nothing else, and ends by itself (I12)."""

import os

import pytest

from fault_helpers import assert_files_intact, list_devices, wait_until_protected
from local_cluster import destroy_device, wait_until
from site_helpers import SMALL_CLUSTER, erase_site, list_file_sizes, put_files

FILE_SIZE = 4 << 20
MAX_FILE_COUNT = 512  # Several times the largest tier of these tests. It bounds the memory of a failing test.
TINY_DISKS = ("--disk-size", "32MiB")


def fill_until_refused(cluster, dataset):
    """Return the stored files and the error output of the first `put` that fails, which must be a refusal."""
    files = {}
    for _ in range(MAX_FILE_COUNT):
        path, content = f"{dataset}/{len(files)}", os.urandom(FILE_SIZE)
        result = cluster.run_command("put", "-", path, stdin=content, expected_status=None)
        if result.returncode != 0:
            assert result.returncode == 5, result.stderr
            return files, result.stderr.decode()
        files[path] = content
    raise AssertionError(f"{MAX_FILE_COUNT} files of {FILE_SIZE} bytes were stored in {dataset} without a refusal")


def wait_until_writable(cluster, path):
    def try_put():
        result = cluster.run_command("put", "-", path, stdin=b"resumed", expected_status=None)
        assert result.returncode in (0, 5), result.stderr
        return result.returncode == 0

    wait_until(try_put, "writes resume")


def assert_refusing(cluster, cause):
    status = cluster.get_status()
    assert (status["admission"], status["admission_cause"]) == ("refusing", cause)
    assert cause.encode() in cluster.run_command("put", "-", "/other/p/d/file", stdin=b"1", expected_status=5).stderr


def assert_disk_is_rebuilt(cluster):
    # Flash fails too, since the server would restore the chunks that are cached there without any repair.
    server = cluster.get_servers()[-1]
    devices = [*server.flash_devices, server.capacity_devices[0]]
    for device in devices:
        destroy_device(device)
    wait_until(lambda: any(device["repair_write_bytes"] for device in list_devices(cluster).values()), "repair runs")
    wait_until_protected(cluster, failed_device_count=len(devices))


def delete_and_purge(cluster, path):
    cluster.run_command("rm", "-r", path)
    return cluster.run_json_command("admin", "purge", path, "--yes")["purged_count"]


def test_full_capacity_tier_serves_reads_repair_replication_and_purge(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, *TINY_DISKS)
    cluster.cut_wan()
    kept_files = put_files(cluster, ["/mx1/p1/kept/file"])
    files, message = fill_until_refused(cluster, "/mx1/p1/large")
    assert "capacity" in message
    cluster.wait_until_drained()
    assert_refusing(cluster, "capacity")
    assert_disk_is_rebuilt(cluster)
    assert_files_intact(cluster, files)
    cluster.heal_wan()
    cluster.run_command("wait", "/mx1/p1/kept", "--remote-safe")
    assert_refusing(cluster, "capacity")

    assert delete_and_purge(cluster, "/mx1/p1/large") == len(files)
    wait_until_writable(cluster, "/mx1/p1/kept/resumed")
    cluster.run_command("wait", "/mx1", "--remote-safe")
    assert_files_intact(cluster, kept_files, "north")


def test_full_flash_serves_reads_replication_repair_and_deletion(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--flash-size", "32MiB", "--drain-rate", "100kB/s")
    cluster.stop_cluster()
    cluster.replace_setting("north", "drain_rate", "0B/s")
    cluster.start_cluster()
    files, message = fill_until_refused(cluster, "/mx1/p1/scan")
    assert "flash" in message
    drained_bytes = cluster.get_status()["drained_bytes"]
    assert_files_intact(cluster, files)
    cluster.run_command("wait", "/mx1", "--remote-safe")
    assert_files_intact(cluster, files, "north")
    cluster.wait_for_status(lambda status: status["drained_bytes"] > drained_bytes, "drain continues")
    assert_disk_is_rebuilt(cluster)

    assert delete_and_purge(cluster, "/mx1/p1/scan") == len(files)
    cluster.wait_for_status(lambda status: status["flash_used_fraction"] < 0.5, "the purge frees flash")
    wait_until_writable(cluster, "/mx1/p1/next/resumed")


def test_full_backlog_serves_reads_drain_repair_and_deletion(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--backlog-limit", "32MiB")
    cluster.cut_wan()
    files = {}
    for index in range(8):
        files |= put_files(cluster, [f"/mx1/p1/scan{index}/file"])
    large_files, message = fill_until_refused(cluster, "/mx1/p1/large")
    assert "backlog" in message
    files |= large_files
    assert cluster.get_status()["backlog_bytes"] == sum(map(len, files.values()))
    cluster.wait_until_drained()
    assert_disk_is_rebuilt(cluster)
    assert_files_intact(cluster, files)
    assert delete_and_purge(cluster, "/mx1/p1/scan0") == 1
    del files["/mx1/p1/scan0/file"]
    assert_refusing(cluster, "backlog")

    cluster.heal_wan()
    wait_until_writable(cluster, "/mx1/p1/large/resumed")
    cluster.wait_for_status(lambda status: status["backlog_event_count"] == 0, "North has caught up")
    assert_files_intact(cluster, files, "north")
    assert list_file_sizes(cluster, "north") == list_file_sizes(cluster)


@pytest.mark.parametrize("purged_dataset", ["old", "new"])
def test_full_north_stops_the_primary_through_the_backlog_until_a_purge(create_cluster, purged_dataset):
    cluster = create_cluster(*SMALL_CLUSTER, "--disk-size", "96MiB", "--backlog-limit", "32MiB", "--wan-rate", "10MB/s")
    # North keeps a third of the capacity: blank devices are formatted at the size that they have.
    erase_site(cluster, "north")
    for server in cluster.get_servers("north"):
        for device in server.capacity_devices:
            os.truncate(device, 32 << 20)
    cluster.start_cluster()
    files = {"old": put_files(cluster, [f"/mx1/p1/old/{index}" for index in range(42)], FILE_SIZE)}
    cluster.run_command("wait", "/mx1/p1/old", "--remote-safe")
    files["new"], message = fill_until_refused(cluster, "/mx1/p1/new")
    assert "backlog" in message
    cluster.wait_for_status(lambda status: status["admission_cause"] == "capacity", "North is full", "north")
    status = cluster.wait_for_status(lambda status: status["held_back_datasets"], "the primary shows an alert")
    assert [dataset["path"] for dataset in status["held_back_datasets"]] == ["/mx1/p1/new"]
    assert "capacity" in status["held_back_datasets"][0]["cause"]
    assert b"replication is held back in " in cluster.run_command("status").stdout
    assert cluster.get_bytes("/mx1/p1/old/0", site="north") == files["old"]["/mx1/p1/old/0"]

    # In the dataset that is held back, the purge follows files for which North has no capacity.
    assert delete_and_purge(cluster, f"/mx1/p1/{purged_dataset}") == len(files.pop(purged_dataset))
    wait_until_writable(cluster, "/mx1/p1/next/resumed")
    cluster.wait_for_status(lambda status: status["backlog_event_count"] == 0, "North has caught up")
    assert list_file_sizes(cluster, "north") == list_file_sizes(cluster)
    assert_files_intact(cluster, *files.values(), "north")
    cluster.wait_for_status(lambda status: not status["held_back_datasets"], "the alert has ended")


def test_quota_refuses_only_its_beamline(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--sites", 1)
    cluster.stop_cluster()
    with open(cluster.get_site_config(), "a") as file:
        file.write('\n[[beamlines]]\nname = "mx1"\nquota = "16MiB"\n')
    cluster.start_cluster()
    cluster.wait_for_status(lambda status: status["beamlines"], "the quota is in effect")
    files, message = fill_until_refused(cluster, "/mx1/p1/scan")
    assert "quota" in message and len(files) >= 4
    cluster.put_bytes("/tomo/p1/scan/file", b"content")
    status = cluster.get_status()
    assert {beamline["name"]: beamline["over_quota"] for beamline in status["beamlines"]} == {
        "mx1": True,
        "tomo": False,
    }
    assert status["admission"] == "open"
    assert_files_intact(cluster, files)
    delete_and_purge(cluster, "/mx1/p1")
    wait_until_writable(cluster, "/mx1/p2/scan/resumed")


def test_closed_loop_writers_are_slowed_to_the_drain_and_never_fail(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--sites", 1, "--flash-size", "32MiB", "--drain-rate", "8MB/s")
    options = ("--file-size", "1MiB", "--writers", 32, "--max-bytes", "320MiB", "--duration", "10m")
    report = cluster.run_json_command("bench", "ingest", *options)
    assert (report["file_count"], report["error_count"], report["mismatch_count"]) == (320, 0, 0)
