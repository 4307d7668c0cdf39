"""North skips purged files that would fill it. The primary fails before their purge events replicate, and its rejoin
copies the purged files to North, which then has no space for the unreplicated file.

With --control the purge events replicate before the primary fails.
"""

import contextlib
import os
import random

from local_cluster import wait_until
from two_site_scenarios import (
    CODE_4_3_SITES,
    erase_site,
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DEVICES = ("--flash-size", "64MiB", "--disk-size", "512MiB")
NORTH_DISK_BYTES = 64 << 20
FRAME_BYTES = 8_000_000
DATASET = "/b/p/scan"
PURGED_PATHS = [f"{DATASET}/frame{index}" for index in range(40)]


def purge_frames(cluster):
    cluster.run_command("rm", *PURGED_PATHS)
    cluster.run_command("admin", "purge", "--yes", "/")


@contextlib.contextmanager
def open_cluster_after_promotion():
    with open_cluster("--wan-rate", "10MB/s", base_options=CODE_4_3_SITES + DEVICES) as (cluster, _):
        cluster.kill_site("north")
        erase_site(cluster, "north")
        for server in cluster.get_servers("north"):
            os.truncate(server.capacity_devices[0], NORTH_DISK_BYTES)
        cluster.start_cluster()
        cluster.put_bytes(f"{DATASET}/first", b"first")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        cluster.cut_wan()
        for path in PURGED_PATHS:
            cluster.put_bytes(path, random.randbytes(FRAME_BYTES))
        if IS_CONTROL:
            purge_frames(cluster)
        cluster.put_bytes(f"{DATASET}/marker", b"marker")
        cluster.put_bytes(f"{DATASET}/kept", random.randbytes(6 * FRAME_BYTES))
        if not IS_CONTROL:
            purge_frames(cluster)
        cluster.heal_wan()
        wait_until(lambda: f"{DATASET}/marker" in list_entries(cluster, "north"), "the marker replicates", 90)
        lose_primary(cluster)
        assert f"{DATASET}/kept" not in list_entries(cluster, "north")
        yield cluster


def test_rejoin_fills_promoted_site_with_purged_files():
    with open_cluster_after_promotion() as cluster:
        cluster.put_bytes("/tomo/p/new/before", b"frame", site="north")
        restart_lost_primary(cluster)
        rejoin = try_command(cluster, "admin", "rejoin", "--not-restored", "--yes", "--timeout", 60)
        put = try_command(cluster, "put", "-", "/tomo/p/new/after", stdin=b"frame", site="north")
        read = try_command(cluster, "get", PURGED_PATHS[0], os.devnull, site="north")
        require_promise(
            (rejoin.returncode, put.returncode) == (0, 0),
            "the rejoin succeeds, and North (188 MB, with 48 MB of live data) accepts writes",
            f"rejoin has {format_result(rejoin)}; put has {format_result(put)}; "
            f"get of a purged file has {format_result(read)}",
        )
