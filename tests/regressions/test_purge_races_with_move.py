"""`admin purge` without --force purges the source of a move that begins while it runs, the only remote copy.

The purge of a proposal visits its datasets one by one (SIGSTOP stands for a larger proposal). Meanwhile a
user moves a remote-safe file of its last dataset to another proposal with `mv` on the mount.
The WAN is slow, so North gets the purge before the copy. The
primary is then lost. --control: the move ends before the purge starts.
"""

import random
import signal
import subprocess
import time

from local_cluster import wait_until
from local_mount import open_mount
from two_site_scenarios import (
    SMALL_DEVICES,
    format_result,
    lose_primary,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

SOURCE, TARGET = "/b/p/zz/frame", "/b/q/scan/frame"
SITES = ("--servers", 6, "--code", "2+3", "--disks-per-server", 1, "--shards", 1, "--wan-rate", "1MB/s")


def has_purge_started(cluster):
    paths = [server.state_directory / "audit.log" for server in cluster.get_servers()]
    return any(b"PurgeFiles" in path.read_bytes() for path in paths if path.exists())


def test_purge_races_with_move():
    with open_cluster(base_options=SITES + SMALL_DEVICES) as (cluster, scratch_directory), open_mount(cluster) as mount:
        content = random.randbytes(16_000_000)
        for index in range(200):
            (scratch_directory / f"d{index}").mkdir()
            (scratch_directory / f"d{index}" / "empty").touch()
        cluster.run_command("put", "-r", scratch_directory, "/b/p")
        cluster.run_command("mkdir", "-p", "/b/q/scan")
        cluster.put_bytes(SOURCE, content)
        wait_until_remote_safe(cluster, timeout_s=120)
        move = ["mv", mount.get_path(SOURCE), mount.get_path(TARGET)]
        if IS_CONTROL:
            subprocess.run(move, check=True)
        purge = cluster.start_command("admin", "purge", "--yes", "/b/p")
        if not IS_CONTROL:
            wait_until(lambda: has_purge_started(cluster), "the purge has started", 30)
            purge.send_signal(signal.SIGSTOP)
            subprocess.run(move, check=True)
            assert purge.poll() is None, "the purge ended before the move"
            purge.send_signal(signal.SIGCONT)
        purge_output = purge.communicate()[0]
        assert (
            try_command(cluster, "wait", TARGET, "--remote-safe", "--timeout", 0).returncode == 4
        ), "the copy has replicated"
        time.sleep(3)
        lose_primary(cluster)
        restore = try_command(cluster, "restore", SOURCE, site="north")
        results = [try_command(cluster, "get", path, "-", site="north") for path in (SOURCE, TARGET)]
        require_promise(
            any(result.stdout == content for result in results),
            "the promoted site has the file at one of the paths",
            f"purge: exit status {purge.returncode}, {purge_output}; restore: {format_result(restore)}; "
            f"exit statuses of get: {[result.returncode for result in results]}",
        )
