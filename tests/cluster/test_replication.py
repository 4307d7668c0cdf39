"""Replication under link cuts and restarts, deletion at both sites, and the loss of a site."""

import json
import time

from cell_damage import overwrite_data_cells
from cli_helpers import read_files, write_files
from fault_helpers import assert_files_intact
from local_cluster import destroy_device, kill_servers, make_key_variables, wait_until
from site_helpers import SMALL_CLUSTER, count_files, erase_site, list_file_sizes, list_files, put_files

BEAMTIME = ("bench", "beamtime", "--rate", "2MB/s", "--size-scale", 0.05, "--json")


def wait_for_more_files(cluster, site, beamtime):
    """Wait until `site` has gained files, which paces the faults by progress instead of time."""
    file_count = count_files(cluster.wait_for_status(lambda status: True, "the site answers", site))
    cluster.wait_for_status(
        lambda status: count_files(status) >= file_count + 10 or beamtime.poll() is not None, "files arrive", site
    )


def list_acknowledged_paths(cluster):
    return {entry["path"] for entry in list_files(cluster) if entry["acknowledged"]}


def declare_primary_lost(cluster):
    datasets = cluster.run_json_lines_command("admin", "declare-primary-lost", "--yes", site="north")
    return {dataset["path"]: dataset["last_sequence"] for dataset in datasets}


def test_readers_at_north_stay_correct_during_cuts_flapping_and_restarts(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    beamtime = cluster.start_command(*BEAMTIME, "--duration", "60s")
    wait_for_more_files(cluster, "north", beamtime)
    cluster.cut_wan("--link", 0)
    wait_for_more_files(cluster, "north", beamtime)
    cluster.cut_wan()
    wait_for_more_files(cluster, "primary", beamtime)
    for index in range(12):
        cluster.heal_wan("--link", index % 2)
        time.sleep(0.1 * index)
        cluster.cut_wan("--link", index % 2)
    cluster.heal_wan()
    for site in ("north", "primary"):
        wait_for_more_files(cluster, "north", beamtime)
        kill_servers(cluster.get_servers(site))
        cluster.start_cluster()

    report = json.loads(beamtime.communicate()[0])
    assert report["violations"] == [] and beamtime.returncode == 0
    assert report["verified_primary_count"] == report["verified_north_count"] == report["file_count"] > 0
    assert list_file_sizes(cluster, "north") == list_file_sizes(cluster)
    assert cluster.get_status()["backlog_bytes"] == 0


def test_backlog_bytes_agrees_with_the_listings_of_both_sites(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--wan-rate", "1MB/s")
    cluster.run_command("bench", "ingest", "--file-size", "300kB", "--max-bytes", "90MB", "--duration", "10m")
    for site in ("north", "primary", None):
        north_count = len(list_file_sizes(cluster, "north"))
        wait_until(lambda count=north_count: len(list_file_sizes(cluster, "north")) > count, "North progresses")
        cluster.cut_wan()
        if site:
            # North answers no reads during a cut after all of its servers have stopped.
            kill_servers(cluster.get_servers(site)[1 if site == "north" else 0 :])
            cluster.start_cluster()
        # An acknowledgement that was in flight may still be recorded, so the listing is taken between two statuses.
        max_backlog_bytes = cluster.get_status()["backlog_bytes"]
        safe_paths = list_acknowledged_paths(cluster)
        unsafe_bytes = sum(size for path, size in list_file_sizes(cluster).items() if path not in safe_paths)
        assert max_backlog_bytes >= unsafe_bytes >= cluster.get_status()["backlog_bytes"] > 0
        assert safe_paths <= list_file_sizes(cluster, "north").keys()
        north_status = cluster.get_status("north")
        assert north_status["backlog_bytes"] is None and north_status["backlog_event_count"] is None
        cluster.heal_wan()

    north_count = len(list_file_sizes(cluster, "north"))
    wait_until(lambda: len(list_file_sizes(cluster, "north")) > north_count, "North progresses")
    cluster.cut_wan()
    kill_servers(cluster.get_servers("north"))
    cluster.start_cluster()
    safe_paths = list_acknowledged_paths(cluster)
    cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
    assert safe_paths and safe_paths <= list_file_sizes(cluster, "north").keys()


def test_remote_safe_files_survive_the_primary_and_failures_at_north(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER, "--wan-rate", "4MB/s")
    beamtime = cluster.start_command("bench", "beamtime", "--rate", "8MB/s", "--size-scale", 0.05, "--duration", "5m")
    checksums = {}

    def record_remote_safe_files():
        checksums.update((entry["path"], entry["checksum"]) for entry in list_files(cluster) if entry["remote_safe"])
        return len(checksums) >= 150

    wait_until(record_remote_safe_files, "150 files are remote-safe")
    erase_site(cluster, "primary")
    beamtime.kill()
    servers = cluster.get_servers("north")
    kill_servers(servers[:1])
    for server in servers[1:3]:
        for device in (*server.flash_devices, server.capacity_devices[0]):
            destroy_device(device)

    cluster.run_command("get", "-r", "--no-redirect", "--replicated-prefix", "/", tmp_path, site="north")
    assert checksums.items() <= {(entry["path"], entry["checksum"]) for entry in list_files(cluster, "north")}
    assert [path for path in checksums if not (tmp_path / path[1:]).is_file()] == []


def test_promoted_north_accepts_writes_and_fences_the_returning_primary(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER)
    files = put_files(cluster, ["/mx1/p1/scan/a", "/mx1/p1/scan/b"])
    cluster.run_command("wait", "/mx1", "--remote-safe")
    cluster.cut_wan()
    unreplicated_files = put_files(cluster, ["/mx1/p1/scan/c", "/mx1/p1/late/d"])
    kill_servers(cluster.get_servers())
    cluster.run_command("admin", "declare-primary-lost", site="north", expected_status=2)
    assert declare_primary_lost(cluster)["/mx1/p1/scan"] == 2

    result = cluster.run_command("get", "/mx1/p1/scan/c", "-", site="north", expected_status=4)
    assert b"primary lost after sequence 2" in result.stderr
    cluster.put_bytes("/mx1/p1/scan/c", b"other bytes", site="north", expected_status=1)
    files |= put_files(cluster, ["/mx1/p1/new/a", "/tomo/p2/new/a"], site="north")
    tree = {"a": b"1", "directory/b": b"2"}
    cluster.run_command("put", "-r", write_files(tmp_path / "tree", tree), "/mx1/p1/", site="north")
    files |= {f"/mx1/p1/tree/{name}": content for name, content in tree.items()}

    cluster.start_cluster()
    cluster.heal_wan()
    cluster.wait_for_status(lambda status: status["role"] == "fenced", "the old primary is fenced")
    cluster.put_bytes("/mx1/p1/scan/e", b"1", expected_status=1)
    cluster.run_command("admin", "export-unreplicated", tmp_path / "export")
    assert read_files(tmp_path / "export") == {path[1:]: content for path, content in unreplicated_files.items()}
    assert list_file_sizes(cluster, "north").keys() == files.keys()
    assert_files_intact(cluster, files, "north")
    cluster.run_command("finish", "/mx1/p1/scan", "--aborted", site="north")
    cluster.run_command("stat", "/mx1/p1/scan/c", site="north", expected_status=3)


def test_empty_site_is_filled_from_the_promoted_survivor(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    files = put_files(cluster, [f"/mx1/p1/scan{index}/file" for index in range(4)])
    cluster.run_command("wait", "/mx1", "--remote-safe")
    erase_site(cluster, "primary")
    declare_primary_lost(cluster)
    files |= put_files(cluster, ["/mx1/p1/promoted/file"], site="north")

    cluster.stop_cluster()
    cluster.replace_setting("primary", "role", "replica")
    cluster.replace_setting("north", "role", "primary")
    cluster.start_cluster()
    cluster.wait_for_status(lambda status: status["role"] == "primary", "North is the primary", "north")
    files |= put_files(cluster, ["/mx1/p1/reversed/file"], site="north")
    wait_until(lambda: list_file_sizes(cluster).keys() == files.keys(), "the new site is filled")
    cluster.run_command("wait", "/mx1", "--remote-safe", site="north")
    assert_files_intact(cluster, files)


def test_files_beyond_repair_are_restored_from_the_peer(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    files = put_files(cluster, [f"/mx1/p1/scan{index}/file" for index in range(4)])
    cluster.run_command("wait", "/mx1", "--remote-safe")
    sequences = {path: cluster.run_json_command("stat", path)["sequence"] for path in files}
    cluster.wait_until_drained()
    overwrite_data_cells(cluster, files.values())

    def are_files_readable():
        results = {path: cluster.run_command("get", path, "-", expected_status=None) for path in files}
        assert all(result.returncode != 0 or result.stdout == files[path] for path, result in results.items())
        return all(result.returncode == 0 for result in results.values())

    wait_until(are_files_readable, "the files are restored")
    assert {path: cluster.run_json_command("stat", path)["sequence"] for path in files} == sequences
    cluster.wait_for_status(lambda status: status["degraded_segment_count"] == 0, "full protection")


def get_capacity_fraction(cluster, site):
    return cluster.wait_until_drained(site)["capacity_used_fraction"]


def test_deletion_restore_and_purge_return_space_at_both_sites(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--disk-size", "64MiB")
    files = put_files(cluster, ["/mx1/p1/scan/a", "/mx1/p2/scan/a", "/mx1/p2/scan/b", "/mx1/note"], 2 << 20)
    cluster.run_command("wait", "/", "--remote-safe")
    assert get_capacity_fraction(cluster, "primary") > 0 and get_capacity_fraction(cluster, "north") > 0
    key = cluster.run_json_command("key", "create", "--read", "/", "--write", "/")
    environment = make_key_variables(key)
    cluster.run_command("rm", "/mx1/p1/scan/a", environment=environment, expected_status=1)

    cluster.run_command("rm", "-r", "/mx1")
    wait_until(lambda: list_file_sizes(cluster, "north") == {}, "North has applied the deletions")
    cluster.run_command("restore", "/mx1/p1/scan/a")
    cluster.run_command("wait", "/mx1/p1/scan/a", "--remote-safe")
    for site in ("primary", "north"):
        assert cluster.get_bytes("/mx1/p1/scan/a", site=site) == files["/mx1/p1/scan/a"]

    assert cluster.run_json_command("admin", "purge", "/mx1/p2", "--yes")["purged_count"] == 2
    cluster.run_command("restore", "/mx1/p2/scan/a", expected_status=3)
    cluster.run_command("rm", "/mx1/p1/scan/a")
    assert cluster.run_json_command("admin", "purge", "/", "--yes")["purged_count"] == 2
    for site in ("primary", "north"):
        cluster.wait_for_status(lambda status: status["capacity_used_fraction"] == 0, "the space is returned", site)


def test_end_of_retention_returns_space_at_both_sites(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--disk-size", "64MiB", "--retention", "2s")
    put_files(cluster, ["/mx1/p1/scan/a"], 2 << 20)
    cluster.run_command("wait", "/mx1", "--remote-safe")
    assert get_capacity_fraction(cluster, "primary") > 0 and get_capacity_fraction(cluster, "north") > 0
    cluster.run_command("rm", "/mx1/p1/scan/a")
    for site in ("primary", "north"):
        cluster.wait_for_status(lambda status: status["capacity_used_fraction"] == 0, "the space is returned", site)
    cluster.run_command("restore", "/mx1/p1/scan/a", expected_status=3)
