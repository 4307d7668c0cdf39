"""Sites whose servers share racks or hosts."""

import collections
import re

from fault_helpers import assert_files_intact, erase_state_directory, list_chunks, store_files
from ingest_load import IngestLoad
from local_cluster import destroy_device, kill_servers, wait_until
from status_helpers import wait_for_document

SITE_OPTIONS = ("--sites", 1, "--code", "2+3", "--shards", 4, "--disks-per-server", 2, "--flash-size", "256MiB")


def configure_groups(cluster, key, group_size):
    """Give consecutive servers the same value of `key`, host or rack, and apply that while the site runs."""
    path = cluster.get_site_config()
    text = re.sub(
        r'name = "primary-(\d+)"\n',
        lambda match: f'{match[0]}{key} = "{key}-{int(match[1]) // group_size}"\n',
        path.read_text(),
    )
    path.write_text(text)
    cluster.run_command("admin", "reload")


def list_etcd_voters(cluster):
    members = cluster.run_json_lines_command("admin", "etcd-members")
    return [member["server"] for member in members if member["role"] != "learner"]


def count_most_in_one_rack(racks, server_names):
    return max(collections.Counter(racks[name] for name in server_names).values())


def is_spread(status):
    domains = status["domains"]
    crowded_count = domains["crowded_segment_count"] + domains["crowded_shard_count"]
    is_settled = status["servers_reconciling"] == 0 and not domains["etcd_crowded"]
    return is_settled and domains["disks_after_rack_loss"] == 2 and crowded_count == 0


def test_rack_and_two_disks_lose_nothing_and_fail_no_write(create_cluster):
    cluster = create_cluster(*SITE_OPTIONS, "--servers", 12, "--racks", 6)
    servers = cluster.get_servers()
    racks = [entry["rack"] for entry in cluster.read_description()["sites"]["primary"]["servers"]]
    assert racks == [f"rack-{index % 6}" for index in range(12)]
    assert [server["rack"] for server in cluster.wait_for_status(is_spread, "the site is spread")["servers"]] == racks
    assert b"any rack and 2 disks" in cluster.run_command("status").stdout
    wait_for_document(servers[0], "/metrics", 'paldera_survivable_disks{site="primary",domain="rack"} 2')

    with IngestLoad(cluster) as load:
        load.wait_for_more_files()
        kill_servers(servers[0::6])
        destroy_device(servers[1].flash_devices[0])
        kill_servers([servers[2]])
        erase_state_directory(servers[2])
        servers[2].start_process()
        load.wait_for_more_files(20)
    assert load.errors == []
    assert_files_intact(cluster, load.acknowledged_files)


def test_existing_site_is_spread_when_racks_are_set(create_cluster):
    cluster = create_cluster(*SITE_OPTIONS, "--servers", 14)
    files = store_files(cluster, "frame", file_count=6)
    racks = {server.name: index // 2 for index, server in enumerate(cluster.get_servers())}
    assert count_most_in_one_rack(racks, list_etcd_voters(cluster)) == 2
    assert cluster.get_status()["domains"]["disks_after_rack_loss"] is None

    configure_groups(cluster, "rack", 2)
    wait_until(lambda: len({racks[name] for name in list_etcd_voters(cluster)}) == 7, "each rack has an etcd voter")
    cluster.wait_for_status(is_spread, "the site is spread")
    for path in files:
        assert count_most_in_one_rack(racks, [chunk["server"] for chunk in list_chunks(cluster, path)]) == 1
    assert_files_intact(cluster, files)


def test_too_few_hosts_are_reported(create_cluster):
    cluster = create_cluster(*SITE_OPTIONS, "--servers", 6)
    assert cluster.get_status()["domains"]["host_count"] == 6
    configure_groups(cluster, "host", 2)
    cluster.wait_for_status(lambda status: status["domains"]["too_few_hosts"], "the hosts are too few")
    assert b"Too few hosts (3)" in cluster.run_command("status").stdout
    wait_for_document(cluster.get_servers()[0], "/metrics", 'paldera_too_few_hosts{site="primary"} 1')
