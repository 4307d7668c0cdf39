"""A rejoining site records every deletion of a merged dataset as a move whose target is unknown.

After that site's promotion, such a file is reported as the only copy of a moved file, and is not purged. With --control
the rejoin merges another dataset.
"""

from two_site_scenarios import (
    format_result,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    update_role_settings,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DELETED_PATH = "/b/p/scan1/deleted"
UNREPLICATED_PATH = "/b/p/scan2/last" if IS_CONTROL else "/b/p/scan1/last"


def test_rejoin_marks_deletions_as_lost_moves():
    with open_cluster("--wan-rate", "25MB/s") as (cluster, _):
        cluster.put_bytes(DELETED_PATH, b"never copied")
        cluster.run_command("rm", DELETED_PATH)
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.put_bytes(UNREPLICATED_PATH, b"last")
        lose_primary(cluster)
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 60)
        wait_until_remote_safe(cluster, "north")
        update_role_settings(cluster, "north", "primary")

        lose_primary(cluster, "north", "primary")
        cluster.run_command("admin", "resume-purges", "--yes")
        purge = try_command(cluster, "admin", "purge", "/b/p/scan1", "--yes")
        require_promise(purge.returncode == 0, f"{DELETED_PATH}, which had no copy, is purged", format_result(purge))
