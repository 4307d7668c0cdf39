"""Devices and servers are added, evacuated, replaced and removed while writers run."""

import json
import os

from fault_helpers import assert_files_intact, empty_device, wait_until_protected
from hardware_helpers import (
    assert_refused,
    configure_new_server,
    create_device,
    get_device_status,
    get_server_status,
    list_audit_records,
    set_configured_devices,
    stop_server,
)
from ingest_load import run_checked_load
from local_cluster import destroy_device, is_process_running, kill_servers, wait_until
from site_helpers import put_files
from status_helpers import fetch_document

SITE = ("--code", "3+3", "--disks-per-server", 2, "--shards", 8)
ONE_SITE = ("--sites", 1, *SITE)


def put_datasets(cluster, count, size=300_000):
    files = put_files(cluster, [f"/old/p1/scan{index}/frame" for index in range(count)], size)
    cluster.wait_until_drained()
    return files


def list_etcd_hosts(cluster):
    return {member["server"] for member in cluster.run_json_lines_command("admin", "etcd-members")}


def test_devices_are_added_evacuated_replaced_and_removed(create_cluster):
    cluster = create_cluster(*ONE_SITE, "--servers", 7)
    files = put_datasets(cluster, 12)
    server = cluster.get_servers()[1]
    disk, other_disk = server.capacity_devices
    flash, other_flash = server.flash_devices
    with run_checked_load(cluster):
        new_disk = create_device(disk.with_name("new-disk.img"), disk.stat().st_size)
        new_flash = create_device(disk.with_name("new-flash.img"), flash.stat().st_size)
        set_configured_devices(cluster, server, "capacity_devices", [disk, other_disk, new_disk])
        set_configured_devices(cluster, server, "flash_devices", [flash, other_flash, new_flash])
        for device in (new_disk, new_flash):
            assert cluster.run_json_command("admin", "device", "add", server.name, device)["state"] == "added"

        set_configured_devices(cluster, server, "capacity_devices", [other_disk, new_disk])
        assert_refused(cluster, "device", "remove", server.name, disk, cause="has not been evacuated")
        assert get_device_status(cluster, server, disk)["chunk_count"] > 0
        for device in (disk, flash):
            cluster.run_command("admin", "device", "evacuate", server.name, device, "--wait")
        assert f"Evacuating {disk} of {server.name}: no chunks remain" in cluster.run_command("status").stdout.decode()
        set_configured_devices(cluster, server, "flash_devices", [other_flash, new_flash])
        cluster.run_command("admin", "device", "remove", server.name, disk)
        for device in (disk, flash):
            assert get_device_status(cluster, server, device) is None
            destroy_device(device)

        replacement = cluster.start_command("admin", "device", "replace", server.name, other_disk, "--json")
        assert json.loads(replacement.stdout.readline())["state"] == "evacuated"
        empty_device(other_disk)
        assert json.loads(replacement.stdout.readline())["state"] == "replaced"
        assert replacement.wait() == 0
        assert not get_device_status(cluster, server, other_disk)["evacuating"]

        cluster.run_command("admin", "device", "evacuate", server.name, other_flash)
        assert_refused(cluster, "device", "evacuate", server.name, new_flash, cause="last usable flash device")
        cluster.run_command("admin", "device", "cancel-evacuation", server.name, other_flash)
        wait_until_protected(cluster)
    assert_files_intact(cluster, files)
    assert cluster.list_repair_starts() == []
    assert {record["succeeded"] for record in list_audit_records(cluster, "SetDeviceEvacuation")} == {True, False}


def test_a_device_with_other_data_is_not_added(create_cluster):
    cluster = create_cluster(*ONE_SITE, "--servers", 6)
    server = cluster.get_servers()[0]
    used_disk = create_device(server.capacity_devices[0].with_name("used.img"), 64 << 20)
    with open(used_disk, "r+b") as file:
        file.write(b"a file system")
    assert_refused(cluster, "device", "add", server.name, used_disk, cause="to the configuration file on server")
    set_configured_devices(cluster, server, "capacity_devices", [*server.capacity_devices, used_disk])
    assert_refused(cluster, "device", "add", server.name, used_disk, cause="holds unknown data")
    assert used_disk.read_bytes().rstrip(b"\0") == b"a file system"
    assert cluster.get_status()["failed_device_count"] == 0
    assert_refused(cluster, "server", "evacuate", server.name, cause="only 5 servers would remain")
    assert_refused(cluster, "maintenance", "start", server.name, cause="only 5 servers would remain")


def test_an_etcd_member_that_no_server_can_replace_is_evacuated(create_cluster):
    cluster = create_cluster(*ONE_SITE, "--servers", 7)
    names = [server.name for server in cluster.get_servers()]
    assert list_etcd_hosts(cluster) == set(names)
    cluster.run_command("admin", "server", "evacuate", names[0], "--wait", "--timeout", 100)
    cluster.run_command("admin", "server", "remove", names[0])
    assert list_etcd_hosts(cluster) == set(names[1:])


def test_a_server_with_an_etcd_member_is_replaced_while_north_replicates(create_cluster):
    cluster = create_cluster(*SITE, "--servers", 6)
    files = put_datasets(cluster, 12)
    old_server = cluster.get_servers()[0]
    assert old_server.name in list_etcd_hosts(cluster)
    with run_checked_load(cluster) as load:
        new_server = configure_new_server(cluster, "primary-new", 100)
        new_server.start_process()
        assert_refused(cluster, "server", "add", new_server.name, cause="add id=100 to [[peer.servers]] of site north")
        cluster.run_command("admin", "reload", site="north")
        assert_refused(cluster, "server", "remove", old_server.name, cause="has not been evacuated")
        steps = cluster.run_json_lines_command("admin", "server", "replace", old_server.name, new_server.name)
        assert [step["state"] for step in steps] == ["added", "evacuated", "removed"]
        wait_until(lambda: not is_process_running(old_server.pid), "the removed server has exited")
        assert "was removed from the site" in old_server.read_log()
        wait_until(lambda: get_server_status(cluster, new_server.name)["led_shard_count"] > 0, "the new server leads")
    status = cluster.get_status()
    assert (status["servers_up"], status["servers_total"]) == (6, 6)
    # The site had seven servers for a while, and may have begun to add members.
    assert old_server.name not in list_etcd_hosts(cluster) and len(list_etcd_hosts(cluster)) in (5, 6)
    assert cluster.list_repair_starts() == []
    cluster.run_command("wait", "/", "--remote-safe", "--timeout", 120)
    assert_files_intact(cluster, files)
    assert_files_intact(cluster, load.acknowledged_files, site="north")
    assert any(record["succeeded"] for record in list_audit_records(cluster, "RemoveServer"))


def test_an_evacuation_survives_the_loss_of_the_manager_and_of_the_evacuating_server(create_cluster):
    cluster = create_cluster(*ONE_SITE, "--servers", 9, "--repair-grace", "1h")
    files = put_datasets(cluster, 20)
    manager = cluster.get_server(cluster.get_status()["manager"])
    first, second = [server for server in cluster.get_servers() if server != manager][-2:]
    with run_checked_load(cluster):
        cluster.run_command("admin", "server", "evacuate", first.name)
        kill_servers([manager])
        manager.start_process()
        cluster.run_command("admin", "server", "evacuate", first.name, "--wait")
        cluster.run_command("admin", "server", "remove", first.name)

        # Without the evacuation, its chunks would wait for the grace period.
        kill_servers([second])
        cluster.run_command("admin", "server", "evacuate", second.name, "--wait")
        cluster.run_command("admin", "server", "remove", second.name)
    assert_files_intact(cluster, files)
    assert cluster.get_status()["servers_total"] == 7
    second.start_process()
    wait_until(lambda: "was removed from the site" in second.read_log(), "the removed server refuses to start")


def test_a_new_server_is_filled_and_a_full_site_refuses_an_evacuation(create_cluster):
    cluster = create_cluster(*ONE_SITE, "--servers", 6, "--disk-size", "32MiB", "--flash-size", "256MiB")
    files = put_datasets(cluster, 12, size=7_000_000)
    old_server = cluster.get_servers()[0]
    assert_refused(cluster, "device", "evacuate", old_server.name, old_server.capacity_devices[0], cause="could take")
    cluster.run_command("admin", "rebalance", "pause")
    new_server = configure_new_server(cluster, "primary-new", 100)
    new_server.start_process()
    cluster.run_command("admin", "server", "add", new_server.name)
    cluster.wait_for_status(lambda status: status["moves"]["rebalancing_remaining_bytes"] > 0, "the disks differ")
    assert all(get_device_status(cluster, new_server, disk)["chunk_count"] == 0 for disk in new_server.capacity_devices)

    with run_checked_load(cluster, writer_count=1, file_size=2_000):
        cluster.run_command("admin", "rebalance", "resume")
        while cluster.get_status()["moves"]["rebalancing_remaining_bytes"] > 0:
            # A chunk that moves during the check is not an inconsistency.
            cluster.run_command("admin", "fsck")
    servers = cluster.run_json_command("status", "--devices")["servers"]
    disks = [device for server in servers for device in server["devices"] if device["tier"] == "capacity"]
    fills = [disk["used_bytes"] / disk["size_bytes"] for disk in disks]
    assert min(fills) > 0.3 and max(fills) - min(fills) < 0.08
    # Shard replicas move independently of the chunks.
    wait_until(
        lambda: cluster.run_json_command("admin", "server", "show", new_server.name)["replica_count"] > 0,
        "the new server has a shard replica",
    )
    assert_files_intact(cluster, files)


def test_maintenance_moves_every_role_away_and_starts_no_rebuild(create_cluster):
    cluster = create_cluster(*ONE_SITE, "--servers", 8, "--repair-grace", "1s")
    files = put_datasets(cluster, 8)
    server = cluster.get_server(cluster.get_status()["manager"])
    other = next(other for other in cluster.get_servers() if other != server)
    with run_checked_load(cluster) as load:
        cluster.run_command("admin", "maintenance", "start", server.name)
        roles = cluster.run_json_command("admin", "server", "show", server.name)
        assert (roles["led_shard_count"], roles["manager"], roles["etcd_leader"]) == (0, False, False)
        assert_refused(cluster, "maintenance", "start", other.name, cause=f"{server.name} is already in maintenance")
        stop_server(server)
        cluster.wait_for_status(lambda status: status["repair"]["remaining_bytes"] > 0, "its chunks are missing")
        assert f"{server.name} is in maintenance until" in fetch_document(other, "/")[1]
        load.wait_for_more_files(60)
        assert cluster.list_repair_starts() == []

        server.start_process()
        wait_until_protected(cluster)
        cluster.run_command("admin", "maintenance", "end", server.name)
        wait_until(lambda: get_server_status(cluster, server.name)["led_shard_count"] > 0, "it leads again")
    assert cluster.list_repair_starts() == []
    assert_files_intact(cluster, files)


def test_maintenance_is_refused_while_segments_are_degraded(create_cluster):
    cluster = create_cluster(*ONE_SITE, "--servers", 8, "--repair-grace", "1h")
    cluster.put_bytes("/old/p1/scan/frame", os.urandom(1000))
    holders = [chunk["server"] for chunk in cluster.run_json_command("admin", "locate", "/old/p1/scan/frame")["chunks"]]
    kill_servers([cluster.get_server(holders[0])])
    cluster.wait_for_status(lambda status: status["repair"]["remaining_bytes"] > 0, "a chunk is missing")
    assert_refused(cluster, "maintenance", "start", holders[1], cause="segments are degraded")
    assert_refused(cluster, "restart", holders[0], cause="is down, and was skipped")
    assert {server["mode"] for server in cluster.get_status()["servers"]} == {"active"}
