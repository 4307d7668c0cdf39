"""A rejoin merges the target of a move into the promoted site, and is then stopped by an unreadable file. That site
must not purge the source: the purge could replicate before the target, and destroy the rejoined site's only copy.

With --control the rejoin has not started.
"""

import os

from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_for_contact,
    wait_until,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

SOURCE_PATH = "/b/p/raw/frame"
TARGET_PATH = "/b/p/archive/frame"


def test_promoted_site_purges_source_of_merged_move():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.put_bytes(SOURCE_PATH, b"moved")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        cluster.run_command("stage", "/b/p/archive")  # Prevents the replication of the target until the WAN cut.
        cluster.put_bytes(TARGET_PATH, b"moved")
        cluster.run_command("rm", SOURCE_PATH)
        wait_until_remote_safe(cluster, path="/b/p/raw")
        wait_until(lambda: SOURCE_PATH not in list_entries(cluster, "north", "/b/p/raw"), "North has the deletion")
        cluster.cut_wan()
        cluster.run_command("finish", "/b/p/archive")
        unreadable_content = os.urandom(400_000)
        cluster.put_bytes("/b/p/scan/unreadable", unreadable_content)
        damage_file(cluster, unreadable_content)
        assert "Restored" in lose_primary(cluster)
        cluster.run_command("admin", "resume-purges", "--yes", site="north")
        if not IS_CONTROL:
            restart_lost_primary(cluster)
            cluster.run_command("admin", "rejoin", "--not-restored", "--yes", expected_status=1)
            assert cluster.get_bytes(TARGET_PATH, site="north") == b"moved"
        purge = try_command(cluster, "admin", "purge", "/b/p/raw", "--yes", site="north")
        require_promise(b"may have been moved" in purge.stderr, "the purge is refused", format_result(purge))
