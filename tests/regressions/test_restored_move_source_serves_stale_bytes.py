"""A promotion restores the source of a move at a path for which the lost primary has acknowledged other bytes.

With --control the target of the move replicates before the loss, so nothing is restored.
"""

import os

from local_cluster import wait_until
from two_site_scenarios import (
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

SOURCE_PATH = "/mx/p1/incoming/frame"
TARGET_PATH = "/mx/p1/sorted/frame"
OLD_CONTENT = b"first exposure"
NEW_CONTENT = b"second exposure"
# 6 s of the WAN's rate.
BACKLOG_BYTES = 150_000_000


def test_restored_move_source_serves_stale_bytes():
    with open_cluster("--wan-rate", "25MB/s") as (cluster, _):
        cluster.put_bytes(SOURCE_PATH, OLD_CONTENT)
        cluster.put_bytes("/mx/p1/sorted/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.put_bytes("/mx/p1/sorted/large", os.urandom(BACKLOG_BYTES))
        cluster.put_bytes(TARGET_PATH, OLD_CONTENT)
        cluster.run_command("rm", SOURCE_PATH)
        wait_until(lambda: SOURCE_PATH not in list_entries(cluster, "north"), "North has the deletion")
        wait_until_remote_safe(cluster, path="/" if IS_CONTROL else "/mx/p1/incoming")
        cluster.cut_wan()
        cluster.put_bytes(SOURCE_PATH, NEW_CONTENT)
        print(lose_primary(cluster))
        promoted_read = try_command(cluster, "get", SOURCE_PATH, "-", site="north")
        assert (
            cluster.get_bytes(TARGET_PATH if IS_CONTROL else f"/reconciled{SOURCE_PATH}", site="north") == OLD_CONTENT
        )
        restart_lost_primary(cluster)
        print(cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 120).stdout.decode())
        rejoined_read = try_command(cluster, "get", SOURCE_PATH, "-", site="north")
        require_promise(
            promoted_read.returncode != 0 and rejoined_read.stdout == NEW_CONTENT,
            f"reading {SOURCE_PATH} fails after the promotion, and returns {NEW_CONTENT!r} after the rejoin",
            f"{format_result(promoted_read)}; then {format_result(rejoined_read)}",
        )
