"""`admin reconcile` must not continue with a dataset after a failure of its parent, whose merge may not have created
the dataset's entry with its mode and owner. An unreadable file at North makes the parent fail.
"""

import os

from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    format_result,
    open_cluster,
    snapshot_site,
    try_command,
    wait_until_remote_safe,
)
from verdict import require_promise


def test_reconcile_merges_dataset_below_failed_parent():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, scratch_directory):
        cluster.run_command("mkdir", "-p", "/b/p")
        cluster.put_bytes("/b/p2/scan/first", b"first")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        content = os.urandom(400_000)
        cluster.put_bytes("/b/p/log", content)
        cluster.run_command("mkdir", "-p", "/b/p/scan/directory")
        cluster.run_command("mkdir", "/b/p2/scan/directory")
        wait_until_remote_safe(cluster)
        roll_back_primary()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"] == 3, "North has diverged", "north")
        damage_file(cluster, content, "north")

        result = try_command(cluster, "admin", "reconcile", "/", "--yes", site="north")
        diverged_paths = cluster.run_command("admin", "diverged", site="north").stdout.decode().split()
        require_promise(
            result.returncode != 0
            and b"dataset /b/p/scan is skipped" in result.stderr
            and diverged_paths == ["/b/p", "/b/p/scan"],
            "reconcile fails for /b/p, skips /b/p/scan, and reconciles /b/p2/scan",
            f"{diverged_paths=}; reconcile has {format_result(result)}",
        )
