"""`status` counts the shard replicas on failed state directories in what the site survives.

The site has no spare server for two of the four replicas. The state directories are ext4 loop mounts that start to
return EIO, which needs root. With --control none fails.
"""

import contextlib
import time

from core_scenarios import fail_file_system, open_cluster, open_state_file_system
from verdict import IS_CONTROL, require_promise

SITE = ("--sites", 1, "--servers", 5, "--code", "2+3", "--shards", 1, "--flash-size", "32MiB", "--disk-size", "128MiB")
TIMEOUT_S = 60


def test_failed_state_directory_counts_as_replica():
    with open_cluster(*SITE) as cluster, contextlib.ExitStack() as mounts:
        cluster.stop_cluster()
        failing_servers = cluster.get_servers()[3:]
        for server in failing_servers:
            mounts.enter_context(open_state_file_system(cluster, server))
        cluster.start_cluster()
        for server in () if IS_CONTROL else failing_servers:
            fail_file_system(server.state_directory)
        expected_counts = (2,) if IS_CONTROL else (0, 1)
        deadline = time.monotonic() + TIMEOUT_S
        while (disk_count := cluster.get_status()["domains"]["disks_after_host_loss"]) not in expected_counts:
            if time.monotonic() > deadline:
                break
            time.sleep(0.5)
    require_promise(disk_count in expected_counts, f"disks_after_host_loss in {expected_counts}", disk_count)
