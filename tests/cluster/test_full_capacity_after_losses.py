"""Repair and compaction progress at a full site that has lost the hardware for which it keeps a reserve (I12)."""

from fault_helpers import assert_all_cells_intact, wait_until_protected
from local_cluster import destroy_device, kill_servers
from site_helpers import list_file_sizes

CLUSTER_OPTIONS = ("--sites", 1, "--servers", 9, "--code", "4+3", "--disks-per-server", 2, "--shards", 4)
DEVICE_OPTIONS = ("--flash-size", "32MiB", "--disk-size", "32MiB", "--repair-grace", "1s")
FILL_OPTIONS = ("--files", 100_000, "--datasets", 4, "--file-size", "256KiB", "--writers", 4, "--threads", 1)


def test_deleting_half_of_the_files_frees_space_and_unblocks_repair(create_cluster):
    cluster = create_cluster(*CLUSTER_OPTIONS, *DEVICE_OPTIONS)
    result = cluster.run_command("bench", "fill", "run", *FILL_OPTIONS, expected_status=5)
    assert b"capacity" in result.stderr
    cluster.wait_until_drained()
    *_, first, second, third = cluster.get_servers()
    kill_servers([third])
    for server in (first, second):
        destroy_device(server.capacity_devices[0])
    status = cluster.wait_for_status(
        lambda status: (status["servers_up"], status["failed_device_count"]) == (8, 2)
        and status["repair"]["unexamined_shard_count"] == status["repair"]["running_count"] == 0
        and status["repair"]["blocked_segment_count"] == status["degraded_segment_count"],
        "every segment is repaired or reported as blocked",
    )
    assert status["admission_cause"] == "capacity"

    cluster.run_command("rm", *sorted(list_file_sizes(cluster))[::2])
    cluster.run_command("admin", "purge", "/", "--yes")
    cluster.wait_for_status(lambda status: status["capacity_used_fraction"] < 0.8, "compaction frees space")
    wait_until_protected(cluster, down_server_count=1, failed_device_count=2)
    cluster.wait_for_status(lambda status: status["admission"] != "refusing", "writes resume")
    cluster.put_bytes("/after/p/d/file", b"resumed")
    assert_all_cells_intact(cluster)
