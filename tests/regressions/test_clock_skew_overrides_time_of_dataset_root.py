"""The leader of a dataset's shard is 60 s ahead of its parent's. A time that is set on the dataset's root is lost.

With --control the clocks agree. The test needs the package libfaketime.
"""

import os
import time

from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from partition_scenarios import (
    find_dataset_of_shard,
    get_cluster_options,
    get_shard_leader,
    open_cluster,
    restart_with_clock_offset_files,
    set_clock_offset,
)
from verdict import IS_CONTROL, require_promise

MODIFICATION_TIME_S = 1_000_000_000
SHARD_COUNT = 4


def list_distinct_leaders(cluster):
    """Return the leader of each shard, or None while one server leads all."""
    leaders = [get_shard_leader(cluster, shard) for shard in range(SHARD_COUNT)]
    return leaders if len({leader.name for leader in leaders}) > 1 else None


def test_clock_skew_overrides_time_of_dataset_root():
    with open_cluster(*get_cluster_options(), "--shards", SHARD_COUNT) as cluster:
        restart_with_clock_offset_files(cluster)
        cluster.put_bytes("/tomo/p1/notes", b"notes")
        parent_shard = cluster.run_json_lines_command("admin", "locate", "/tomo/p1/notes")[0]["shard"]
        leaders = wait_until(lambda: list_distinct_leaders(cluster), "the shards have different leaders")
        shard = next(index for index, leader in enumerate(leaders) if leader.name != leaders[parent_shard].name)
        dataset = find_dataset_of_shard(cluster, shard)
        set_clock_offset(leaders[shard], 0 if IS_CONTROL else 60)
        time.sleep(2)
        cluster.put_bytes(f"{dataset}/frame", b"frame")
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
            os.utime(mount.get_path(dataset), (MODIFICATION_TIME_S, MODIFICATION_TIME_S))
            time.sleep(2)  # The mount caches attributes for 1 s.
            modification_time_s = mount.get_path(dataset).stat().st_mtime
        require_promise(modification_time_s == MODIFICATION_TIME_S, MODIFICATION_TIME_S, modification_time_s)
