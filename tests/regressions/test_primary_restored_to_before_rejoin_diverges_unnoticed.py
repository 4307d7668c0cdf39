"""With the WAN up, a primary that is restored from a copy of its time as the promoted site is never compared.

It says "not found" for a remote-safe file and accepts other bytes at its path. Each site then returns its own bytes.
With --control the copy is taken after the rejoin, and both sites refuse the dataset.
"""

import time

from two_site_scenarios import open_cluster, snapshot_site, try_command, update_role_settings, wait_for_role
from two_site_scenarios import wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/new/frame"
CONTACT_S = 60


def test_primary_restored_to_before_rejoin_diverges_unnoticed():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/old/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        wait_for_role(cluster, "primary", "fenced")
        cluster.put_bytes("/b/p/new/first", b"first", site="north")
        if IS_CONTROL:
            cluster.run_command("admin", "rejoin", "--not-restored", "--yes")
        roll_back_site = snapshot_site(cluster, "north", scratch_directory / "snapshot")
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes")
        update_role_settings(cluster, "north", "primary")
        cluster.put_bytes(PATH, b"remote-safe bytes", site="north")
        wait_until_remote_safe(cluster, "north")
        roll_back_site()
        deadline = time.monotonic() + CONTACT_S
        while b"/b/p/new" not in cluster.run_command("admin", "diverged", site="north").stdout:
            if time.monotonic() > deadline:
                break
            time.sleep(0.5)
        stat_status = try_command(cluster, "stat", PATH, site="north").returncode
        put_status = try_command(cluster, "put", "-", PATH, site="north", stdin=b"other bytes").returncode
        contents = [try_command(cluster, "get", PATH, "-", site=site).stdout for site in ("north", "primary")]
        require_promise(
            stat_status != 3 and put_status != 0,
            "the diverged dataset is refused",
            f"stat_status={stat_status} put_status={put_status} contents={contents}",
        )
