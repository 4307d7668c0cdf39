"""A leader that is cut off from a few servers keeps its shard, and writes to it fail for as long as that lasts.

The leader cannot reach the manager and enough others to leave it k+m-1 servers: 2 of 7 at 4+3, 3 of 15 at 10+4.
All other servers reach each other, and clients reach all. With --control the leader is cut off from every server.
The script needs root, for a network namespace of its own.
"""

import time

from partition_scenarios import (
    find_dataset_of_shard,
    get_cluster_options,
    get_shard_leader,
    make_partition_rules,
    open_cluster,
    restart_with_connection_marks,
)
from server_faults import apply_filter_rules
from site_checks import set_operation_timeout, wait_until_protected
from verdict import IS_CONTROL, require_promise

PARTITION_DURATION_S = 80


def test_partly_cut_off_leader_blocks_writes():
    with open_cluster(*get_cluster_options(), "--shards", 2) as cluster:
        set_operation_timeout(cluster, "10s")
        restart_with_connection_marks(cluster)
        datasets = [find_dataset_of_shard(cluster, shard) for shard in (0, 1)]
        time.sleep(8)
        cluster.wait_until_settled()
        manager = cluster.get_server(wait_until_protected(cluster)["manager"])
        shard = next(shard for shard in (1, 0) if get_shard_leader(cluster, shard).name != manager.name)
        leader = get_shard_leader(cluster, shard)
        peers = [
            manager,
            *(server for server in cluster.get_servers() if server.name not in (leader.name, manager.name)),
        ]
        unreachable = peers if IS_CONTROL else peers[:2]
        apply_filter_rules(make_partition_rules([leader], unreachable))
        start_time = time.monotonic()
        time.sleep(8)
        failure_count = 0
        while (elapsed_s := time.monotonic() - start_time) < PARTITION_DURATION_S:
            path = f"{datasets[shard]}/frame{failure_count}"
            result = cluster.run_command("put", "-", path, stdin=b"x" * 100_000, expected_status=None)
            if result.returncode == 0:
                require_promise(True, "`put` succeeds", f"it succeeds after {elapsed_s:.0f} s")
                return
            failure_count += 1
        got = (
            f"{failure_count} of {failure_count} failed in {elapsed_s:.0f} s: {result.stderr.decode().splitlines()[-1]}"
        )
        require_promise(
            False, "`put` succeeds", f"{got}; the leader is {get_shard_leader(cluster, shard).name}, was {leader.name}"
        )
