"""After a site loss and a role switch, a dataset that only the lost primary had is reported as absent.

With --control the roles are not switched, and the promoted site answers that it cannot know.
"""

from two_site_scenarios import (
    erase_site,
    format_result,
    lose_primary,
    open_cluster,
    try_command,
    wait_for_role,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

LOST_PATH = "/mx/p1/lost/frame"


def test_role_switch_forgets_lost_datasets():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/mx/p1/scan/frame", b"frame")
        cluster.run_command("finish", "/mx/p1/scan")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.put_bytes(LOST_PATH, b"frame")
        lose_primary(cluster)
        erase_site(cluster, "primary")
        cluster.replace_setting("primary", "role", "replica")
        cluster.heal_wan()
        cluster.start_cluster()
        cluster.replace_setting("north", "role", "primary")
        cluster.run_command("admin", "restart", site="north")
        wait_for_role(cluster, "north", "primary")
        wait_until_remote_safe(cluster, "north")
        cluster.run_command("admin", "resume-purges", "--yes", site="north")
        if not IS_CONTROL:
            print(format_result(try_command(cluster, "admin", "switch-roles", "primary", "--yes", site="north")))
        reads = {site: try_command(cluster, "get", LOST_PATH, "-", site=site) for site in ("primary", "north")}
        require_promise(
            all(read.returncode == 4 for read in reads.values()),
            "exit status 4 at both sites",
            {site: format_result(read) for site, read in reads.items()},
        )
