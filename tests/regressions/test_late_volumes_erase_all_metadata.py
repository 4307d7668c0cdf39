"""Servers that start before their volumes are mounted create an empty site, which then destroys the real one.

Each server starts while its state directory and its device files are missing, as when their file system is mounted
late after a power failure. 15 s later they appear, unchanged. The script moves them by renames instead of mounts.
With --control the servers start only after the files are back.
"""

import json
import os
import time

from core_scenarios import get_cluster_options, open_cluster
from site_checks import count_outcomes, set_operation_timeout
from verdict import IS_CONTROL, require_promise

MISSING_DURATION_S = 15


def move_volumes(cluster, is_return):
    """Move each server's state directory and devices into its directory `unmounted`, or back."""
    for server in cluster.get_servers():
        hidden_directory = server.state_directory.with_name("unmounted")
        hidden_directory.mkdir(exist_ok=True)
        if is_return and server.state_directory.exists():
            server.state_directory.rename(server.state_directory.with_name("covered-by-the-mount"))
        for path in (server.state_directory, *server.devices):
            source, target = path, hidden_directory / path.name
            os.rename(*((target, source) if is_return else (source, target)))


def start_servers(cluster):
    for server in cluster.get_servers():
        server.start_process()


def test_late_volumes_erase_all_metadata():
    with open_cluster(*get_cluster_options(), "--shards", 2) as cluster:
        set_operation_timeout(cluster, "3s")
        files = {f"/tomo/p1/scan{index}/frame": os.urandom(100_000) for index in range(4)}
        for path, content in files.items():
            cluster.put_bytes(path, content)
        cluster.wait_until_drained()
        cluster.stop_cluster()

        move_volumes(cluster, is_return=False)
        if not IS_CONTROL:
            start_servers(cluster)
        time.sleep(MISSING_DURATION_S)
        move_volumes(cluster, is_return=True)
        if IS_CONTROL:
            start_servers(cluster)
        time.sleep(30)
        while_running = count_outcomes(cluster, files, 0)

        cluster.stop_cluster()
        start_servers(cluster)
        time.sleep(3)
        after_restart = count_outcomes(cluster, files, 40)
        is_bug_shown = set(after_restart) != {"intact"} or "exit status 3" in while_running
        got = f"30 s after the volumes returned {while_running}; after a restart of the site {after_restart}"
        status = cluster.run_command("status", "--json", expected_status=None, timeout_s=60)
        if status.returncode == 0:
            summary = json.loads(status.stdout)
            got += f"; status has {({key: summary[key] for key in ('shards_available', 'quarantined_chunk_count')})}"
        require_promise(not is_bug_shown, f"{len(files)} files intact", got)
