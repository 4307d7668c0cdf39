"""`admin declare-primary-lost --finish-directories` is refused once the promoted site is the primary of a new replica,
although unknown names are still an error there. With --control the site is still promoted.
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

ABSENT_PATH = "/mx/p1/absent"


def test_finish_directories_is_refused_after_filling():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/mx/p1/scan/frame", b"frame")
        wait_until_remote_safe(cluster)
        lose_primary(cluster)
        if not IS_CONTROL:
            erase_site(cluster, "primary")
            cluster.replace_setting("primary", "role", "replica")
            cluster.replace_setting("north", "role", "primary")
            cluster.stop_cluster()
            cluster.start_cluster()
            wait_for_role(cluster, "north", "primary")
            wait_until_remote_safe(cluster, "north")
        cluster.run_command("stat", ABSENT_PATH, site="north", expected_status=4)
        finish = try_command(cluster, "admin", "declare-primary-lost", "--finish-directories", "--yes", site="north")
        lookup = try_command(cluster, "stat", ABSENT_PATH, site="north")
        require_promise(
            (finish.returncode, lookup.returncode) == (0, 3),
            "the command succeeds, and the name is absent",
            f"{format_result(finish)}; {format_result(lookup)}",
        )
