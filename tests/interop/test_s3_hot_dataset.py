"""One dataset of small files through all gateways, while its leader, which is also one of them, fails."""

import json

from fault_helpers import get_only_shard
from local_cluster import kill_servers, pause_servers
from site_helpers import count_files

SERVER_COUNT = 8
FILE_COUNT = 10_000
CLUSTER_OPTIONS = ("--sites", 1, "--servers", SERVER_COUNT, "--code", "2+3", "--shards", 1)
LOAD_OPTIONS = ("--s3", "--datasets", 1, "--file-size", "2KiB", "--writers", 64, "--threads", SERVER_COUNT)


def wait_for_more_files(cluster):
    """Wait for many files for each writer, so that closes that were in flight do not suffice."""
    expected_count = count_files(cluster.get_status()) + 500
    cluster.wait_for_status(lambda status: count_files(status) >= expected_count, f"{expected_count} files exist")


def test_no_write_fails_or_waits_for_a_paused_or_killed_leader(create_cluster):
    cluster = create_cluster(*CLUSTER_OPTIONS)
    limits = ("--rate", "1000KiB/s", "--max-bytes", f"{2 * FILE_COUNT}KiB", "--duration", "10m")
    bench = cluster.start_command("bench", "ingest", *LOAD_OPTIONS, *limits, "--json")
    wait_for_more_files(cluster)
    with pause_servers([cluster.get_server(get_only_shard(cluster)["leader"])]):
        cluster.wait_for_status(lambda status: status["servers_up"] < SERVER_COUNT, "the leader is down")
        wait_for_more_files(cluster)
        kill_servers([cluster.get_server(get_only_shard(cluster)["leader"])])
        report = json.loads(bench.communicate(timeout=300)[0])
    assert (report["file_count"], report["error_count"], report["mismatch_count"]) == (FILE_COUNT, 0, 0)
