"""A reader keeps a replaced staged version although a crash of the shard's leader drops its read lease.

The reader must renew the lease at the new leader before the version is freed. With --control the leader keeps running.
"""

import os
import time

from local_cluster import kill_servers
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from partition_scenarios import get_cluster_options, get_shard_leader, open_cluster
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx1/p1/analysis/result"
# A new leader frees versions without a reader after 30 s, and checks every 5 s.
RETIREMENT_DELAY_S = 45


def test_reader_keeps_replaced_version_after_leader_crash():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster:
        cluster.run_command("stage", "/mx1/p1/analysis")
        content = os.urandom(3_000_000)
        cluster.put_bytes(FILE_PATH, content)
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open(mount.get_path(FILE_PATH), "rb") as reader:
            cluster.put_bytes(FILE_PATH, b"")
            if not IS_CONTROL:
                kill_servers([get_shard_leader(cluster, 0)])
            time.sleep(RETIREMENT_DELAY_S)
            is_intact = reader.read() == content
        require_promise(is_intact, "the replaced version", f"is_intact={is_intact}")
