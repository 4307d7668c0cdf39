"""A replica refuses a fully replicated dataset for good because of a catch-up mark from an earlier term.

North is filled anew, and the primary is lost before North has the event that vacated a name. The primary returns and
rejoins, which gives the dataset a shorter history. After the planned switch back, North keeps waiting for the
sequence number of the discarded history. --control: North catches up before the primary is lost.
"""

import random
import time

from local_cluster import kill_servers, wait_until
from two_site_scenarios import (
    erase_site,
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    update_role_settings,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise


def test_outdated_catch_up_mark_refuses_dataset():
    with open_cluster("--wan-rate", "2MB/s") as (cluster, _):
        cluster.put_bytes("/b/p/scan/first", b"first")
        for index in range(5):
            cluster.put_bytes(f"/b/p/scan/f{index}.part", random.randbytes(1_000_000))
            cluster.run_command("mv", f"/b/p/scan/f{index}.part", f"/b/p/scan/f{index}")
        wait_until_remote_safe(cluster)
        kill_servers(cluster.get_servers("north"))
        erase_site(cluster, "north")
        cluster.start_cluster()
        if IS_CONTROL:
            time.sleep(3)
            wait_until_remote_safe(cluster)
        else:
            wait_until(
                lambda: b"has lost events" in try_command(cluster, "stat", "/b/p/scan/first", site="north").stderr,
                "North has the catch-up mark",
                30,
            )
        lose_primary(cluster)
        cluster.run_command("admin", "resume-purges", "--yes", site="north")
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 90)
        wait_until_remote_safe(cluster, "north")
        update_role_settings(cluster, "north", "primary")
        cluster.run_command("admin", "switch-roles", "primary", "--yes", "--timeout", 60, site="north")
        update_role_settings(cluster, "primary", "north")
        wait_until_remote_safe(cluster)
        time.sleep(10)
        is_remote_safe = list_entries(cluster, "primary")["/b/p/scan/first"]["remote_safe"]
        result = try_command(cluster, "get", "--no-redirect", "/b/p/scan/first", "-", site="north")
        require_promise(
            result.stdout == b"first",
            "North returns the remote-safe file",
            f"remote_safe={is_remote_safe}; health={cluster.get_status('north')['health']}; {format_result(result)}",
        )
