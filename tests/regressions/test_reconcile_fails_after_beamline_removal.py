"""A rolled-back primary removes a beamline with a diverged dataset, and `admin reconcile` then always fails.

North replicates the creation of /reconciled only after the removal, which waits for the diverged dataset. With
--control only the proposal is removed.
"""

from two_site_scenarios import format_result, open_cluster, snapshot_site, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/scan"
# The removal must give the primary's history more events than North's has.
COMMON_FILE_COUNT = 5


def test_reconcile_fails_after_beamline_removal():
    with open_cluster() as (cluster, scratch_directory):
        for index in range(COMMON_FILE_COUNT):
            cluster.put_bytes(f"{DATASET}/frame{index}", b"common")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(f"{DATASET}/later", b"later")
        cluster.run_command("rm", f"{DATASET}/later")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        roll_back_primary()
        cluster.run_command("rm", "-r", "/b/p" if IS_CONTROL else "/b")
        cluster.heal_wan()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"] == 1, "North has diverged", "north")

        reconcile = try_command(cluster, "admin", "reconcile", "/", "--yes", site="north", timeout_s=300)
        cluster.put_bytes("/new/p/scan/frame", b"another beamline")
        wait = try_command(cluster, "wait", "/new/p/scan/frame", "--remote-safe", "--timeout", 20)
        require_promise(
            reconcile.returncode == 0 and wait.returncode == 0,
            "reconcile succeeds, and a new beamline replicates",
            f"reconcile: exit status {reconcile.returncode}: {reconcile.stderr[-300:]!r}; wait: {format_result(wait)}",
        )
