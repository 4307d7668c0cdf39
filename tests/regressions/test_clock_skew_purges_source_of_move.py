"""With one server's clock 60 s ahead, the only replicated copy of a moved file is purged.

docs/installation.md asks only that the clocks "agree to well within an hour". A remote-safe file is copied to a dataset
of another shard and deleted, as `mv` does. The deletion replicates, the copy is held back by a slow WAN, and the
retention period ends. Then the primary is lost. With --control all clocks agree. The script needs the package
libfaketime.
"""

import os
import time

from local_cluster import kill_servers
from partition_scenarios import (
    find_dataset_of_shard,
    get_cluster_options,
    get_shard_leader,
    open_cluster,
    restart_with_clock_offset_files,
    set_clock_offset,
)
from verdict import IS_CONTROL, require_promise

CLOCK_OFFSET_S = 60


def test_clock_skew_purges_source_of_move():
    options = ("--shards", 2, "--retention", "5s", "--wan-rate", "200kB/s")
    with open_cluster(*get_cluster_options(site_count=2), *options) as cluster:
        restart_with_clock_offset_files(cluster)
        source_dataset, target_dataset = find_dataset_of_shard(cluster, 0), find_dataset_of_shard(
            cluster, 1, "/tomo/p1/final"
        )
        time.sleep(8)
        cluster.wait_until_settled()
        leader = get_shard_leader(cluster, 0)
        if leader.name == get_shard_leader(cluster, 1).name:
            raise RuntimeError(f"{leader.name} leads both shards")
        set_clock_offset(leader, 0 if IS_CONTROL else CLOCK_OFFSET_S)
        time.sleep(3)
        content, source_path = os.urandom(20_000), f"{source_dataset}/frame"
        cluster.put_bytes(source_path, content)
        cluster.run_command("wait", source_path, "--remote-safe")

        cluster.put_bytes(f"{target_dataset}/backlog", os.urandom(20_000_000))
        cluster.put_bytes(f"{target_dataset}/frame", content)
        cluster.run_command("rm", source_path)
        time.sleep(25)
        if cluster.run_json_command("stat", f"{target_dataset}/frame")["remote_safe"]:
            raise RuntimeError("the copy has replicated already")

        kill_servers(cluster.get_servers())
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        options = {"site": "north", "expected_status": None}
        restoration = cluster.run_command("restore", source_path, **options)
        results = [
            cluster.run_command("get", path, "-", **options) for path in (source_path, f"{target_dataset}/frame")
        ]
        is_readable = any(result.returncode == 0 and result.stdout == content for result in results)
        got = f"`restore` exits with {restoration.returncode} {restoration.stderr.decode().strip()!r}"
        got += f", and `get` of the source and the copy with {[result.returncode for result in results]}"
        require_promise(is_readable, "the promoted site has the file at one of its paths, or can restore it", got)
