"""`admin rejoin` publishes a file again that was deleted and purged at the former primary.

With --control the file is written and purged before the WAN is cut.
"""

from two_site_scenarios import list_entries, lose_primary, open_cluster, restart_lost_primary, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PURGED_CONTENT = b"bytes that an operator has purged"


def test_rejoin_brings_back_purged_file():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/d/kept", b"kept")
        wait_until_remote_safe(cluster)
        if not IS_CONTROL:
            cluster.cut_wan()
        cluster.put_bytes("/b/p/d/purged", PURGED_CONTENT)
        cluster.run_command("rm", "/b/p/d/purged")
        cluster.run_command("admin", "purge", "/b/p/d", "--yes")
        cluster.run_command("restore", "/b/p/d/purged", expected_status=3)
        if IS_CONTROL:
            wait_until_remote_safe(cluster)
            cluster.cut_wan()
        cluster.put_bytes("/b/p/d/late", b"late")
        lose_primary(cluster)
        restart_lost_primary(cluster)
        print(cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 60).stdout.decode())
        wait_until_remote_safe(cluster, "north")
        copies = [
            f"{site}:{path}"
            for site in ("north", "primary")
            for path, entry in list_entries(cluster, site).items()
            if entry["type"] == "file" and cluster.get_bytes(path, site=site) == PURGED_CONTENT
        ]
        require_promise(not copies, "no live file has the purged bytes", f"live copies: {copies}")
