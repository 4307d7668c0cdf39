"""After a rejoin, the new replica retains a dataset without common events until its first event arrives.

That event is a file, which needs the space that the retained history occupies, so replication never continues.
With --control the site has space for two copies of the file.
"""

import os

from local_cluster import kill_servers
from two_site_scenarios import (
    format_result,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, intermittent_known_issue, require_promise


def check_catch_up(timeout_s):
    with open_cluster() as (cluster, _):
        for server in cluster.get_servers("primary"):  # Smaller blank disks replace the primary's.
            kill_servers([server])
            for size_bytes in (0, 48 << 20):
                os.truncate(server.capacity_devices[0], size_bytes)
            cluster.start_cluster()
        cluster.put_bytes("/b/p/raw/frame", b"common")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        cluster.cut_wan()
        cluster.put_bytes("/b/p/scan/frames", os.urandom(10_000_000 if IS_CONTROL else 32_000_000))
        lose_primary(cluster)
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes")
        arguments = ("wait", "/b/p/scan/frames", "--remote-safe", "--timeout", timeout_s)
        result = try_command(cluster, *arguments, site="north", timeout_s=timeout_s + 40)
        status = try_command(cluster, "status").stdout.decode()
        require_promise(result.returncode == 0, "the file becomes remote-safe", f"{format_result(result)}\n{status}")


def test_full_site_never_catches_up_after_rejoin():
    check_catch_up(timeout_s=140)


@intermittent_known_issue
def test_full_site_catches_up_late_after_rejoin():
    """A leader collects released histories once a minute, and a change of the leader restarts that period."""
    check_catch_up(timeout_s=80)
