"""A former primary is promoted, and gets a second site as in docs/replication.md, "Filling a new site"."""

import os

from two_site_scenarios import (
    erase_site,
    format_result,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    update_role_settings,
    wait_for_contact,
    wait_for_role,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, known_issue, require_promise

PATH = "/b/p/scan/frame"


def promote_site(cluster, lost_site, surviving_site):
    """The runbook "Lost site", up to the configuration of the new site, which reuses the lost one's hosts."""
    lose_primary(cluster, lost_site, surviving_site)
    erase_site(cluster, lost_site)
    cluster.run_command("admin", "resume-purges", "--yes", site=surviving_site)
    cluster.run_command("finish", "/b/p/scan", "--aborted", site=surviving_site)
    for directory in ("/b/p", "/b", "/"):
        cluster.run_command("finish", directory, site=surviving_site)
    cluster.replace_setting(lost_site, "role", "replica")
    cluster.replace_setting(surviving_site, "role", "primary")


def test_promoted_site_revives_acknowledgements_of_lost_site():
    """The new site has not connected yet. With --control the surviving site has never been the primary."""
    with open_cluster() as (cluster, _):
        cluster.put_bytes(PATH, os.urandom(100_000))
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        lost_site, surviving_site = ("primary", "north") if IS_CONTROL else ("north", "primary")
        if not IS_CONTROL:
            cluster.run_command("admin", "switch-roles", "north", "--yes")
            update_role_settings(cluster, "north", "primary")
        promote_site(cluster, lost_site, surviving_site)
        assert not cluster.run_json_command("stat", PATH, site=surviving_site)["remote_safe"]
        cluster.run_command("admin", "restart", site=surviving_site)
        wait_for_role(cluster, surviving_site, "primary")
        is_remote_safe = cluster.run_json_command("stat", PATH, site=surviving_site)["remote_safe"]
        result = try_command(cluster, "wait", PATH, "--remote-safe", "--timeout", 2, site=surviving_site)
        backlog_bytes = cluster.get_status(surviving_site)["backlog_bytes"]
        require_promise(
            not is_remote_safe and result.returncode != 0,
            "a file that only one site has is not remote-safe",
            f"{is_remote_safe=}, {backlog_bytes=}, wait has {format_result(result)}",
        )
        for server in cluster.get_servers(lost_site):
            server.start_process()
        cluster.run_command("wait", PATH, "--remote-safe", site=surviving_site)


@known_issue
def test_promoted_site_never_fills_rebuilt_site():
    """North is lost before step 5 of "Returning primary". With --control `role = "replica"` is reloaded first."""
    with open_cluster() as (cluster, _):
        cluster.put_bytes(PATH, os.urandom(100_000))
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        lose_primary(cluster)
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes")
        promote_site(cluster, "north", "primary")
        if IS_CONTROL:
            cluster.replace_setting("primary", "role", "replica")
            cluster.run_command("admin", "reload")
            cluster.replace_setting("primary", "role", "primary")
        for server in cluster.get_servers("north"):
            server.start_process()
        wait_for_role(cluster, "north", "replica")
        cluster.run_command("admin", "restart")
        result = try_command(cluster, "wait", "/", "--remote-safe", "--timeout", 20)
        roles = [cluster.get_status(site)["role"] for site in ("primary", "north")]
        require_promise(result.returncode == 0, "the new site is filled", f"{roles=}, wait has {format_result(result)}")
