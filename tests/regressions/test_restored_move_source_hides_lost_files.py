"""`declare-primary-lost` restores the source of a move into a removed dataset, which then counts as complete.

The primary had created that dataset again, and acknowledged a file in it. With --control the removed file has no copy,
so nothing is restored.
"""

import os

from local_cluster import wait_until
from two_site_scenarios import (
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

SOURCE_DATASET = "/mx/p1/incoming"
LOST_PATH = f"{SOURCE_DATASET}/second"
# 150 s of the WAN's rate.
BACKLOG_BYTES = 30_000_000


def test_restored_move_source_hides_lost_files():
    with open_cluster("--wan-rate", "200kB/s") as (cluster, _):
        cluster.put_bytes(f"{SOURCE_DATASET}/first", b"first")
        cluster.put_bytes("/mx/p1/sorted/index", b"index")
        wait_until_remote_safe(cluster)
        cluster.put_bytes("/mx/p1/sorted/large", os.urandom(BACKLOG_BYTES))
        if not IS_CONTROL:
            cluster.put_bytes("/mx/p1/sorted/first", b"first")
        cluster.run_command("rm", "-r", SOURCE_DATASET)
        wait_until(lambda: SOURCE_DATASET not in list_entries(cluster, "north"), "North has the removal")
        cluster.cut_wan()
        cluster.put_bytes(LOST_PATH, b"second")
        lose_primary(cluster)
        stat = try_command(cluster, "stat", LOST_PATH, site="north")
        verify = try_command(cluster, "verify", SOURCE_DATASET, site="north")
        require_promise(
            stat.returncode == 4,
            f"exit status 4 for {LOST_PATH}, which the lost primary has acknowledged",
            f"stat has {format_result(stat)}; verify has {format_result(verify)}",
        )
