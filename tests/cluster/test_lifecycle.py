"""`paldera cluster up`, `down` and `wan`."""

import os
import shutil
import signal
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import local_cluster
from local_cluster import destroy_device, is_process_running, kill_servers, list_child_pids, run_paldera, wait_until

SMALLEST_SITE = ("--servers", 6, "--code", "2+3", "--shards", 2)


def test_up_describes_both_sites_and_down_ends_every_process(cluster):
    description = cluster.read_description()
    assert list(description["sites"]) == ["primary", "north"]
    assert Path(description["ca_file"]).read_text().startswith("-----BEGIN CERTIFICATE-----")
    for secret_path in [cluster.directory / "cluster.json", cluster.get_client_config()]:
        assert stat.S_IMODE(secret_path.stat().st_mode) == 0o600

    servers = cluster.get_all_servers()
    assert [(len(server.flash_devices), len(server.capacity_devices)) for server in servers] == [(2, 4)] * 32
    for site in description["sites"]:
        status = cluster.get_status(site)
        assert (status["servers_up"], status["servers_total"], status["failed_device_count"]) == (16, 16, 0)
    devices = [device.stat() for server in servers for device in server.devices]
    assert sum(device.st_blocks * 512 for device in devices) < sum(device.st_size for device in devices) / 100

    etcd_pids = [child for server in servers for child in list_child_pids(server.pid)]
    assert len(etcd_pids) == 14
    emulator_pid = int((cluster.directory / "wan/emulator.pid").read_text())
    servers[3].send_signal(signal.SIGSTOP)
    cluster.stop_cluster()
    assert not any(map(is_process_running, [server.pid for server in servers] + etcd_pids + [emulator_pid]))
    cluster.stop_cluster()


def test_up_starts_only_what_is_not_running(create_cluster):
    cluster = create_cluster("--sites", 1, *SMALLEST_SITE)
    before = cluster.get_servers()
    before[1].send_signal(signal.SIGKILL)
    cluster.start_cluster()
    after = cluster.get_servers()
    assert [old.pid != new.pid for old, new in zip(before, after)] == [False, True, False, False, False, False]
    assert [server.address for server in after] == [server.address for server in before]
    assert is_process_running(after[1].pid)


def test_directory_named_etcd_beside_the_program_is_not_run(create_cluster, tmp_path, monkeypatch):
    (tmp_path / "etcd").mkdir()
    monkeypatch.setattr(local_cluster, "PALDERA", Path(shutil.copy(local_cluster.PALDERA, tmp_path)))
    cluster = create_cluster("--sites", 1, *SMALLEST_SITE)
    assert Path(f"/proc/{cluster.get_servers()[0].pid}/exe").resolve() == tmp_path / "paldera"
    assert cluster.get_status()["servers_up"] == 6


def test_restart_keeps_data_and_failed_devices(single_site_cluster):
    cluster = single_site_cluster
    content = os.urandom(3_000_000)
    cluster.put_bytes("/tomo/p1/scan/frame", content)
    cluster.stop_cluster()
    servers = cluster.get_servers()
    destroy_device(servers[0].flash_devices[0])
    servers[1].capacity_devices[0].unlink()
    cluster.start_cluster()
    cluster.wait_for_status(lambda status: status["failed_device_count"] == 2, "both devices are reported as failed")
    assert cluster.get_bytes("/tomo/p1/scan/frame") == content


def test_down_does_not_signal_process_that_reuses_pid(create_cluster):
    cluster = create_cluster("--sites", 1, *SMALLEST_SITE)
    server = cluster.get_servers()[0]
    kill_servers([server])
    unrelated_process = cluster.start_command("put", "-", "/tomo/p1/scan/pending", stdin=subprocess.PIPE)
    (server.state_directory.parent / "server.pid").write_text(f"{unrelated_process.pid}\n")
    unrelated_process.send_signal(signal.SIGSTOP)
    cluster.stop_cluster()
    assert unrelated_process.poll() is None


def test_concurrent_clusters_get_different_ports(create_cluster):
    clusters = [create_cluster(start=False) for _ in range(2)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda cluster: cluster.start_cluster("--sites", 1, *SMALLEST_SITE), clusters * 2))
    assert len({server.address for cluster in clusters for server in cluster.get_servers()}) == 12


def test_wan_cut_stops_replication_and_survives_restart(create_cluster):
    cluster = create_cluster(*SMALLEST_SITE)
    cluster.cut_wan("--link", 0)
    cluster.put_bytes("/tomo/p1/scan/first", b"over link 1")
    cluster.run_command("wait", "/tomo/p1/scan/first", "--remote-safe", "--timeout", 120)

    cluster.cut_wan()
    cluster.stop_cluster()
    cluster.start_cluster()
    cluster.put_bytes("/tomo/p1/scan/second", b"held back")
    cluster.run_command("wait", "/tomo/p1/scan/second", "--remote-safe", "--timeout", 3, expected_status=4)

    cluster.heal_wan()
    wait_until(
        lambda: cluster.run_json_command("stat", "/tomo/p1/scan/second")["remote_safe"], "the file is replicated"
    )
    assert cluster.get_bytes("/tomo/p1/scan/second", site="north") == b"held back"


@pytest.mark.parametrize(
    "options, expected_message",
    [
        (["--code", "10+2"], b"m = 2"),
        (["--servers", 13], b"needs at least 14 servers"),
        (["--sites", 3], b"--sites"),
        (["--flash-size", "1MiB"], b"32MiB"),
        (["--profile", "huge"], b"huge"),
        (["--shards", 0], b"shard"),
    ],
)
def test_invalid_options_create_nothing(tmp_path, options, expected_message):
    result = run_paldera("cluster", "up", tmp_path / "cluster", *options, expected_status=2)
    assert expected_message in result.stderr
    assert not list(tmp_path.iterdir())


def test_foreign_directory_is_left_unchanged(tmp_path):
    (tmp_path / "cluster.json").write_text("another program's file")
    assert b"neither an empty directory" in run_paldera("cluster", "up", tmp_path, expected_status=1).stderr
    assert b"holds no cluster" in run_paldera("cluster", "down", tmp_path, expected_status=3).stderr
    assert [path.name for path in tmp_path.iterdir()] == ["cluster.json"]


def test_options_must_agree_with_existing_cluster(create_cluster):
    cluster = create_cluster("--sites", 1, *SMALLEST_SITE)
    cluster.start_cluster("--sites", 1, *SMALLEST_SITE)
    result = run_paldera("cluster", "up", cluster.directory, "--servers", 7, expected_status=2)
    assert b"--servers is 7, but the cluster was created with 6" in result.stderr
    assert b"no WAN" in run_paldera("cluster", "wan", cluster.directory, "cut", expected_status=2).stderr
