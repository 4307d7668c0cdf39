"""Four servers of the primary are paused while `admin reconcile` replicates a merged file back to North.

North publishes that file without bytes, and discards the history that has them. The primary is lost next. With
--control three servers are paused, so that the file stays readable.
"""

import os
import signal
import subprocess

from local_cluster import kill_servers, wait_until
from partition_scenarios import get_shard_leader
from two_site_scenarios import (
    SMALL_DEVICES,
    format_result,
    open_cluster,
    snapshot_site,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/scan/frame"
SITES = ("--servers", 10, "--code", "2+3", "--disks-per-server", 1, "--shards", 1)
# 12 s of the WAN's rate.
FILE_BYTES = 24_000_000


def measure_device_bytes(server):
    return sum(512 * device.stat().st_blocks for device in server.devices)


def test_reconcile_discards_file_whose_primary_servers_are_down():
    content = os.urandom(FILE_BYTES)
    with open_cluster("--wan-rate", "2MB/s", base_options=SITES + SMALL_DEVICES) as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/scan/first", b"first")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(PATH, content)
        wait_until_remote_safe(cluster)
        roll_back_primary()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"], "North has diverged", "north")
        servers = cluster.get_servers()
        earlier_bytes = {server.name: measure_device_bytes(server) for server in servers}
        progress_path = scratch_directory / "progress"
        with open(progress_path, "wb") as progress:
            reconcile = cluster.start_command("admin", "reconcile", "/", "--yes", site="north", stderr=progress)
        wait_until(lambda: b"1 entries merged" in progress_path.read_bytes() or reconcile.poll(), "the file is merged")
        assert reconcile.poll() is None, progress_path.read_bytes()[-300:]

        # The shard's leader continues, and so do the etcd members of the paused servers.
        leader_name = get_shard_leader(cluster, 0).name
        servers.sort(key=lambda server: earlier_bytes[server.name] - measure_device_bytes(server))
        holders = [server for server in servers[:5] if server.name != leader_name]
        stopped_servers = holders[: 3 if IS_CONTROL else 4]
        for server in stopped_servers:
            server.send_signal(signal.SIGSTOP)
        try:
            reconcile.wait(timeout=110)
        except subprocess.TimeoutExpired:
            pass
        print(f"reconcile: exit status {reconcile.returncode}: {progress_path.read_bytes()[-300:]!r}")

        kill_servers(servers)
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        read = try_command(cluster, "get", PATH, "-", site="north")
        require_promise(
            read.stdout == content,
            "the promoted North returns the remote-safe file",
            f"{len(read.stdout)} bytes" if read.returncode == 0 else format_result(read),
        )
