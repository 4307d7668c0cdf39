"""Only the site that runs `admin record-lost` marks the file. After a change of roles the primary has no mark, and
calls the file remote-safe although its replica cannot return it.

With --control the file is not recorded as lost.
"""

import os

from local_cluster import kill_servers
from two_site_scenarios import (
    format_result,
    lose_primary,
    open_cluster,
    overwrite_stored_bytes,
    try_command,
    update_role_settings,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

# With as many servers as chunks, the chunk of a server that is down cannot be rebuilt elsewhere.
SITES = ("--servers", 7, "--code", "4+3", "--disks-per-server", 1, "--shards", 1)
DEVICES = ("--flash-size", "32MiB", "--disk-size", "128MiB")
PATH = "/b/p/scan/frame"
CONTENT = os.urandom(400_000)


def record_temporary_loss(cluster):
    """Damage three data cells of PATH, and kill the server of the fourth, so that the shard's log stays available.

    The WAN is cut until the cells are repaired, because a restore from North would remove the mark.
    """
    cluster.cut_wan()
    cluster.wait_until_drained()
    chunks = cluster.run_json_lines_command("admin", "locate", PATH)[0]["chunks"]
    kill_servers([cluster.get_server(chunks[3]["server"])])
    overwrite_stored_bytes(cluster, CONTENT, range(1000, len(CONTENT), len(CONTENT) // 4)[:3], "primary")
    cluster.run_command("admin", "record-lost", PATH, "--yes")
    cluster.start_cluster()
    cluster.wait_for_status(lambda status: status["degraded_segment_count"] == 0, "the cells are repaired")
    cluster.heal_wan()
    cluster.put_bytes("/b/p/scan/last", b"last")
    wait_until_remote_safe(cluster, path="/b/p/scan/last", timeout_s=120)


def switch_roles(cluster, old_site, new_site):
    cluster.run_command("admin", "switch-roles", new_site, "--yes", "--timeout", 60, site=old_site)
    update_role_settings(cluster, new_site, old_site)


def check_remote_safety(cluster, primary_site, replica_site):
    wait = try_command(cluster, "wait", PATH, "--remote-safe", "--timeout", 10, site=primary_site)
    directory_wait = try_command(cluster, "wait", "/", "--remote-safe", "--timeout", 10, site=primary_site)
    fsck = try_command(cluster, "admin", "fsck", site=primary_site)
    is_readable = try_command(cluster, "get", PATH, "-", site=primary_site).stdout == CONTENT
    lose_primary(cluster, primary_site, replica_site)
    read = try_command(cluster, "get", PATH, os.devnull, site=replica_site)
    require_promise(
        wait.returncode != 0 or read.returncode == 0,
        "a remote-safe file is readable after a promotion",
        f"{is_readable=} at the primary; wait has {format_result(wait)}; "
        f"wait for / has {format_result(directory_wait)}; "
        f"fsck has {format_result(fsck)}; get after the promotion has {format_result(read)}",
    )


def test_lost_file_is_remote_safe_after_switch():
    with open_cluster(base_options=SITES + DEVICES) as (cluster, _):
        cluster.put_bytes("/b/p/first/frame", b"first")
        cluster.put_bytes(PATH, CONTENT)
        wait_until_remote_safe(cluster)
        if not IS_CONTROL:
            record_temporary_loss(cluster)
        switch_roles(cluster, "primary", "north")
        check_remote_safety(cluster, "north", "primary")
