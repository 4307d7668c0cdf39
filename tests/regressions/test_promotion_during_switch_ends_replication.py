"""The WAN fails between steps 4 and 5 of a switch, and the former primary is promoted, as the manual allows.

After the WAN has returned, `admin rejoin` reports success, but nothing replicates. The steps of "Filling a new site" do
not help either. With --control the WAN returns without a promotion.
"""

import time

from two_site_scenarios import (
    fail_wan_after_handover,
    format_result,
    open_cluster,
    try_command,
    update_role_settings,
    wait_for_role,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

MAX_ATTEMPT_COUNT = 5
OUTAGE_S = 10
PATH = "/b/p/new/frame"


def run_attempt():
    """Return (is_promise_kept, got), or None if the WAN failed too late."""
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/seed/f", b"seed")
        wait_until_remote_safe(cluster)
        if not fail_wan_after_handover(cluster):
            return None
        if not IS_CONTROL:
            cluster.run_command("admin", "declare-primary-lost", "--yes")
        time.sleep(OUTAGE_S)
        cluster.start_cluster()
        time.sleep(5)
        writable_site, other_site = ("north", "primary") if IS_CONTROL else ("primary", "north")
        if IS_CONTROL:
            wait_for_role(cluster, "north", "primary")
        cluster.put_bytes(PATH, b"frame", site=writable_site)

        def wait_for_file():
            return try_command(cluster, "wait", PATH, "--remote-safe", "--timeout", 15, site=writable_site)

        rejoin = try_command(cluster, "admin", "rejoin", "--not-restored", "--yes", "--timeout", 40, site=other_site)
        wait_after_rejoin = wait_for_file()
        update_role_settings(cluster, writable_site, other_site)
        cluster.run_command("admin", "restart", site=writable_site)
        wait_after_restart = wait_for_file()
        statuses = {site: cluster.get_status(site) for site in (writable_site, other_site)}
        got = (
            f"rejoin has {format_result(rejoin)}; wait has {format_result(wait_after_rejoin)}; after role=primary "
            f"and a restart, wait exits with {wait_after_restart.returncode}; "
            f"roles={[status['role'] for status in statuses.values()]}"
        )
        is_rejoin_truthful = rejoin.returncode != 0 or wait_after_rejoin.returncode == 0
        return is_rejoin_truthful and wait_after_restart.returncode == 0, got


def test_promotion_during_switch_ends_replication():
    for _ in range(MAX_ATTEMPT_COUNT):
        if outcome := run_attempt():
            require_promise(
                outcome[0], "a new file becomes remote-safe, and rejoin succeeds only if it does", outcome[1]
            )
            return
    raise RuntimeError("no attempt ended the WAN between steps 4 and 5")
