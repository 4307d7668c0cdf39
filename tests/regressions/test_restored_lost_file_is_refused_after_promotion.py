"""A replicated file is recorded as lost during a WAN cut, and `put` of it is refused. The site later copies it back
from its peer. The replica keeps the announcement of the rewrite and refuses the file, so it must not be remote-safe.

With --control the `put` is not attempted.
"""

import os

from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    format_result,
    lose_primary,
    open_cluster,
    snapshot_site,
    try_command,
    update_role_settings,
    wait_for_contact,
    wait_until,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, known_issue, require_promise

PATH = "/b/p/scan/frame"


def put_remote_safe_file(cluster, path):
    cluster.put_bytes(path, b"content")
    wait_until_remote_safe(cluster, path=path)


def record_loss_during_wan_cut(cluster):
    content = os.urandom(400_000)
    cluster.put_bytes(PATH, content)
    wait_until_remote_safe(cluster)
    wait_for_contact(cluster)
    cluster.cut_wan()
    damage_file(cluster, content)
    cluster.run_command("admin", "record-lost", PATH, "--yes")
    if not IS_CONTROL:
        cluster.run_command("put", "-", PATH, stdin=content, expected_status=1)
    cluster.heal_wan()
    put_remote_safe_file(cluster, "/b/p/scan/later")


def switch_roles_twice(cluster):
    for old_site, new_site in (("primary", "north"), ("north", "primary")):
        cluster.run_command("admin", "switch-roles", new_site, "--yes", "--timeout", 60, site=old_site)
        update_role_settings(cluster, new_site, old_site)


def check_remote_safety(cluster):
    wait = try_command(cluster, "wait", PATH, "--remote-safe", "--timeout", 10)
    lose_primary(cluster)
    read = try_command(cluster, "get", PATH, os.devnull, site="north")
    require_promise(
        wait.returncode != 0 or read.returncode == 0,
        "a remote-safe file is readable after a promotion",
        f"wait has {format_result(wait)}; get has {format_result(read)}",
    )


def test_file_restored_by_switch_is_refused_after_promotion():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        record_loss_during_wan_cut(cluster)
        switch_roles_twice(cluster)
        check_remote_safety(cluster)


def test_file_restored_by_reconcile_is_refused_after_promotion():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, scratch_directory):
        record_loss_during_wan_cut(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        put_remote_safe_file(cluster, "/b/p/scan/last")
        roll_back_primary()
        wait_until(lambda: b"/b/p/scan" in try_command(cluster, "admin", "diverged").stdout, "the dataset diverges")
        cluster.run_command("admin", "reconcile", "/", "--yes", site="north")
        check_remote_safety(cluster)


def test_restored_file_is_remote_safe_after_deletion_and_put():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        record_loss_during_wan_cut(cluster)
        switch_roles_twice(cluster)
        content = cluster.run_command("get", PATH, "-").stdout
        cluster.run_command("rm", PATH)
        cluster.put_bytes(PATH, content)
        wait_until_remote_safe(cluster)
        lose_primary(cluster)
        assert cluster.run_command("get", PATH, "-", site="north").stdout == content


@known_issue
def test_restored_file_never_becomes_remote_safe():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        record_loss_during_wan_cut(cluster)
        switch_roles_twice(cluster)
        cluster.run_command("get", PATH, os.devnull)
        wait = try_command(cluster, "wait", PATH, "--remote-safe", "--timeout", 10)
        require_promise(wait.returncode == 0, "a restored file becomes remote-safe", format_result(wait))
