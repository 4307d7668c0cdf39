"""The primary keeps calling files remote-safe that its peer lacks, with the WAN up and health "ok".

The replica is restored from a copy that was taken before the role switch. It is fenced, as the manual says, and a
fenced site compares no histories. With --control the replica is only restarted.
"""

import time

from local_cluster import kill_servers
from two_site_scenarios import open_cluster, snapshot_site, try_command, update_role_settings, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/new/frame"
CONTACT_S = 60


def test_replica_restored_to_before_switch_stays_remote_safe():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/old/first", b"first")
        wait_until_remote_safe(cluster)
        roll_back_site = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.run_command("admin", "switch-roles", "north", "--yes")
        update_role_settings(cluster, "north", "primary")
        cluster.put_bytes(PATH, b"frame", site="north")
        wait_until_remote_safe(cluster, "north")
        if IS_CONTROL:
            kill_servers(cluster.get_servers("primary"))
            cluster.start_cluster()
        else:
            roll_back_site()
        deadline = time.monotonic() + CONTACT_S
        while True:
            wait = try_command(cluster, "wait", PATH, "--remote-safe", "--timeout", 0, site="north")
            is_remote_safe = wait.returncode == 0
            has_copy = try_command(cluster, "get", "--no-redirect", PATH, "-").returncode == 0
            if has_copy or not is_remote_safe or time.monotonic() > deadline:
                break
            time.sleep(0.5)
        require_promise(
            has_copy or not is_remote_safe,
            "the file is remote-safe only if the other site has it",
            f"is_remote_safe={is_remote_safe} has_copy={has_copy} health={cluster.get_status('north')['health']}",
        )
