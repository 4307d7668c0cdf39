"""The promoted site is lost during a rejoin, after the returning site has discarded its history of a dataset.

An unreadable file of a later dataset stops the rejoin. With --control the first dataset has no unreplicated file, so
its history is not discarded.
"""

import os

from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    format_result,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

COMMON_PATH = "/b/p/scan1/common"


def test_loss_of_promoted_site_during_rejoin_loses_common_files():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, output_directory):
        for path in (COMMON_PATH, "/b/p/scan2/common"):
            cluster.put_bytes(path, b"remote-safe")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        if not IS_CONTROL:
            cluster.put_bytes("/b/p/scan1/unreplicated", b"unreplicated")
            cluster.put_bytes("/b/p/scan0/unreplicated", b"unreplicated")
        content = os.urandom(400_000)
        cluster.put_bytes("/b/p/scan2/unreadable", content)
        damage_file(cluster, content)
        lose_primary(cluster)
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 60, expected_status=1)
        cluster.kill_site("north")
        read = try_command(cluster, "get", "--no-redirect", COMMON_PATH, "-")
        require_promise(read.stdout == b"remote-safe", f"an admin key reads {COMMON_PATH}", format_result(read))
        status = try_command(cluster, "stat", COMMON_PATH)
        require_promise(status.returncode == 0, f"stat finds {COMMON_PATH}", format_result(status))
        wait = try_command(cluster, "wait", COMMON_PATH, "--remote-safe", "--timeout", 0)
        require_promise(wait.returncode != 3, f"wait does not call {COMMON_PATH} absent", format_result(wait))
        download = try_command(cluster, "get", "-r", "--replicated-prefix", "/", output_directory)
        local_path = output_directory / COMMON_PATH.lstrip("/")
        is_downloaded = local_path.exists() and local_path.read_bytes() == b"remote-safe"
        require_promise(is_downloaded, f"get -r downloads {COMMON_PATH}", format_result(download))
