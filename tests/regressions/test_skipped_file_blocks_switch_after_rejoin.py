"""North is promoted between a file that it published without bytes and the event of `admin record-lost`.

The rejoin discards that event. After the switch back, the file's id in North's missing_file_ids must not block a switch
to North. With --control North also gets that event before the promotion.
"""

import os

from local_cluster import wait_until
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
    update_role_settings,
    wait_for_role,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

FIRST_PATH = "/b/p/scan/frame1"
SECOND_PATH = "/b/p/scan/frame2"


def test_skipped_file_blocks_switch_after_rejoin():
    with open_cluster("--wan-rate", "25MB/s", base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.put_bytes("/b/p/scan/frame0", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        contents = {path: os.urandom(400_000) for path in (FIRST_PATH, SECOND_PATH)}
        for path, content in contents.items():
            cluster.put_bytes(path, content)
        cluster.kill_site("primary")
        cluster.start_cluster()
        cluster.wait_until_drained()
        for path, content in contents.items():
            damage_file(cluster, content)
            cluster.run_command("get", path, os.devnull, expected_status=1)
        cluster.heal_wan()
        cluster.run_command("admin", "record-lost", FIRST_PATH, "--yes")
        wait_until(lambda: FIRST_PATH in list_entries(cluster, "north"), f"North lists {FIRST_PATH}")
        if IS_CONTROL:
            cluster.run_command("admin", "record-lost", SECOND_PATH, "--yes")
            cluster.put_bytes("/b/p/scan/last", b"last")
            wait_until_remote_safe(cluster, path="/b/p/scan/last")

        lose_primary(cluster)
        restart_lost_primary(cluster)
        cluster.run_command("admin", "record-lost", SECOND_PATH, "--yes")
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes")
        wait_for_role(cluster, "north", "primary")
        update_role_settings(cluster, "north", "primary")
        cluster.run_command("admin", "resume-purges", "--yes", site="north")
        cluster.run_command("admin", "switch-roles", "primary", "--yes", "--timeout", 60, site="north")
        update_role_settings(cluster, "primary", "north")

        cluster.run_command("admin", "record-lost", FIRST_PATH, "--yes")
        switch = try_command(cluster, "admin", "switch-roles", "north", "--yes", "--timeout", 40)
        require_promise(switch.returncode == 0, "the switch ends, because there is no backlog", format_result(switch))
