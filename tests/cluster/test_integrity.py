"""`admin fsck` and checksum manifests. src/fsck/record_rules_test.cpp covers inconsistent records."""

import os
import re
import shutil
import socket

from cli_helpers import make_dataset_path, parse_json_lines, write_files
from fault_helpers import list_chunks
from local_cluster import (
    copy_sparse,
    destroy_device,
    kill_servers,
    make_key_variables,
    pause_servers,
    run_paldera,
    wait_until,
)

SMALL_SITE = ("--servers", 6, "--code", "2+3")


def run_fsck(cluster, *arguments, **options):
    *findings, summary = cluster.run_json_lines_command("admin", "fsck", *arguments, **options)
    return findings, summary


def test_fsck_passes_at_both_sites_during_a_beamtime(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_SITE)
    dataset = make_dataset_path()
    contents = {"empty": b"", "many_rows": os.urandom(40_000_000), "directory/moved": b"1", "restored": b"2"}
    cluster.run_command("put", "-r", write_files(tmp_path / "data", {**contents, "purged/file": b"3"}), f"{dataset}/")
    cluster.put_bytes("/mx1/removed/scan/file", b"4")
    cluster.put_bytes("/mx1/shallow_file", b"5")
    cluster.run_command("mv", f"{dataset}/data/directory", f"{dataset}/renamed")
    cluster.run_command("rm", "-r", f"{dataset}/data/restored", f"{dataset}/data/purged", "/mx1/removed")
    cluster.run_command("restore", f"{dataset}/data/restored")
    cluster.run_command("wait", "/", "--remote-safe")
    cluster.run_command("admin", "purge", dataset, "--yes")
    summary = run_fsck(cluster)[1]
    assert (summary["file_count"], summary["dataset_count"], summary["compared_dataset_count"]) == (6, 6, 6)
    assert summary["chunk_count"] >= 15

    beamtime = cluster.start_command("bench", "beamtime", "--rate", "1MB/s", "--size-scale", 0.01, "--duration", "3s")
    while beamtime.poll() is None:
        for site in ("primary", "north"):
            assert run_fsck(cluster, site=site)[1]["error_count"] == 0
    assert beamtime.returncode == 0

    key = cluster.run_json_command("key", "create", "--read", "/")
    environment = make_key_variables(key)
    assert cluster.run_command("admin", "fsck", environment=environment, expected_status=1).stdout == b""

    cluster.cut_wan()
    findings = run_fsck(cluster, expected_status=4)[0]
    assert [finding["subject"] for finding in findings if finding["type"] == "unchecked"] == ["north"]
    assert run_fsck(cluster, "--local")[1]["compared_dataset_count"] == 0


def test_fsck_reports_a_dead_server_and_an_unreadable_file(create_cluster):
    cluster = create_cluster("--sites", 1, "--servers", 14, "--code", "6+3", "--shards", 1)
    path = "/tomo/p1/scan/frame"
    cluster.put_bytes(path, os.urandom(100_000))
    holder_names = {chunk["server"] for chunk in list_chunks(cluster, path)}
    dead_server = [server for server in cluster.get_servers() if server.name not in holder_names][-1]
    kill_servers([dead_server])
    findings = run_fsck(cluster, expected_status=4)[0]
    assert [finding["subject"] for finding in findings if finding["type"] == "unchecked"] == [dead_server.name]

    # The shard keeps answering if its replicas keep their devices.
    replica_names = {replica["server"] for replica in cluster.run_json_command("admin", "shards")["replicas"]}
    servers = list(map(cluster.get_server, sorted(holder_names - replica_names)[:4]))
    # Truncating 24 files can take longer than a repair, which would save the segment from the last server.
    with pause_servers(servers):
        for server in servers:
            for device in server.devices:
                destroy_device(device)
    cluster.wait_for_status(lambda status: status["repair"]["lost_segment_count"] == 1, "the segment is lost")
    # It also counts as lost while the paused servers are still marked down, before they have reported their chunks.
    wait_until(lambda: sum(chunk["damaged"] for chunk in list_chunks(cluster, path)) == 4, "the shard knows the damage")
    findings = run_fsck(cluster, expected_status=1)[0]
    assert [finding["subject"] for finding in findings if finding["type"] == "error"] == [path]
    assert sum("awaits repair" in finding["message"] for finding in findings) == 4


def test_fsck_reports_a_replica_site_that_was_rolled_back(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_SITE, "--flash-size", "32MiB", "--disk-size", "32MiB")
    cluster.put_bytes("/tomo/p1/scan/first", b"1")
    cluster.run_command("wait", "/", "--remote-safe")
    cluster.stop_cluster()
    copy_sparse(cluster.directory / "north", tmp_path / "north")
    cluster.start_cluster()
    cluster.put_bytes("/tomo/p1/scan/second", b"2")
    cluster.run_command("wait", "/", "--remote-safe")
    cluster.cut_wan()
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory / "north")
    copy_sparse(tmp_path / "north", cluster.directory / "north")
    cluster.start_cluster()

    # The WAN emulator keeps running, because a new one would listen on the changed addresses.
    def restart_north():
        kill_servers(cluster.get_servers("north"))
        cluster.start_cluster()

    # North corrects the difference as soon as it reaches the primary, so it gets a port that refuses connections.
    config_path = cluster.get_site_config("north")
    config = config_path.read_text()
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        addresses = f'addresses = ["127.0.0.1:{closed_port.getsockname()[1]}"]'
        config_path.write_text(re.sub(r"(?m)^addresses = .*$", addresses, config))
        restart_north()
        wait_until(
            lambda: any("adopted the settings" in server.read_log() for server in cluster.get_servers("north")),
            "North has adopted the addresses",
        )
        restart_north()
        cluster.heal_wan()
        findings = run_fsck(cluster, expected_status=1)[0]
    expected_message = "event 2 is remote-safe, but the replica site ends at event 1"
    assert {"type": "error", "subject": "/tomo/p1/scan", "message": expected_message} in findings

    config_path.write_text(config)
    restart_north()
    listing = ("ls", "/tomo/p1/scan")
    wait_until(lambda: b"second" in cluster.run_command(*listing, site="north").stdout, "North has the file again")
    assert cluster.get_bytes("/tomo/p1/scan/second", site="north") == b"2"
    run_fsck(cluster)


def test_manifest_verifies_a_copy_without_the_cluster(create_cluster, tmp_path):
    cluster = create_cluster("--sites", 1, *SMALL_SITE)
    contents = {"check": b"123456789", "empty": b"", os.fsdecode(b"a b/\n%\xff"): os.urandom(5_000_000)}
    copy = write_files(tmp_path / "scan", contents)
    cluster.run_command("put", "-r", copy, "/tomo/p1/")
    manifest = tmp_path / "manifest"
    manifest.write_bytes(cluster.run_command("manifest", "export", "/tomo/p1/scan").stdout)
    assert "995dc9bbdf1939fa 9 check" in manifest.read_text().splitlines()  # The check value of CRC-64/XZ.
    cluster.run_command("manifest", "export", "/tomo/p1/missing", expected_status=3)
    cluster.stop_cluster()

    assert b"3 files" in run_paldera("manifest", "verify", manifest, copy).stdout
    (copy / "check").write_bytes(b"123456780")
    (copy / "empty").unlink()
    result = run_paldera("manifest", "verify", manifest, copy, "--json", expected_status=1)
    datasets = [{"path": "/tomo/p1/scan", "dataset_state": "open", "complete": True}]
    expected = {"file_count": 1, "byte_count": 5_000_000, "error_count": 2, "datasets": datasets}
    assert parse_json_lines(result.stdout) == [expected]
    assert b"check has 9 bytes and checksum" in result.stderr and b"empty is missing" in result.stderr
