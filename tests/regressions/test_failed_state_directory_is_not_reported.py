"""A state directory that returns EIO is never reported: the health stays "ok".

The state directories of two servers with a replica of the shard are ext4 loop mounts, which needs root.
With --control one disk of each of these servers fails instead.
"""

import contextlib
import time

from core_scenarios import fail_file_system, get_cluster_options, open_cluster, open_state_file_system
from local_cluster import destroy_device
from site_checks import wait_until_protected
from verdict import IS_CONTROL, require_promise

TIMEOUT_S = 90


def test_failed_state_directory_is_not_reported():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster, contextlib.ExitStack() as mounts:
        cluster.stop_cluster()
        failing_servers = cluster.get_servers()[1:3]
        for server in failing_servers:
            mounts.enter_context(open_state_file_system(cluster, server))
        cluster.start_cluster()
        wait_until_protected(cluster)
        for server in failing_servers:
            if IS_CONTROL:
                destroy_device(server.devices[-1])
            else:
                fail_file_system(server.state_directory)
        deadline = time.monotonic() + TIMEOUT_S
        index = 0
        while not (status := cluster.get_status())["findings"] and time.monotonic() < deadline:
            cluster.run_command("bench", "fill", f"run{index}", "--files", 2000, "--datasets", 1, "--threads", 1)
            index += 1
            time.sleep(2)
        failed_store_count = sum("has failed, and is reopened" in server.read_log() for server in failing_servers)
    got = {name: status[name] for name in ("health", "findings", "failed_device_count", "domains")}
    got = f"{got}; {failed_store_count} servers have logged that their metadata store has failed"
    require_promise(status["findings"], f"a finding in `status` within {TIMEOUT_S} s", got)
