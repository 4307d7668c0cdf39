"""North is promoted after a proposal directory was reconciled, and before one of its datasets was.

That dataset's first event refers to a sequence number of the discarded history of the proposal, and must
replicate after the rejoin nevertheless. With --control all datasets are reconciled.
"""

from local_cluster import wait_until
from two_site_scenarios import (
    format_result,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    snapshot_site,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

RECONCILED_PATH = "/" if IS_CONTROL else "/b/p/scan1"
DATASET_PATHS = ("/", "/b", "/b/p", "/b/p/scan1", "/b/p/scan2")


def test_promotion_during_reconcile_stops_replication():
    with open_cluster("--wan-rate", "25MB/s") as (cluster, scratch):
        cluster.put_bytes("/b/p/scan1/frame1", b"first")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch / "snapshot")
        cluster.put_bytes("/b/p/scan1/frame2", b"second")
        cluster.run_command("mkdir", "/b/p/alignment")
        cluster.run_command("rm", "-r", "/b/p/alignment")
        cluster.put_bytes("/b/p/scan2/frame1", b"third")
        wait_until_remote_safe(cluster)
        roll_back_primary()
        wait_until(
            lambda: len(try_command(cluster, "admin", "diverged", site="north").stdout.split()) == 4,
            "North lists 4 diverged datasets",
        )
        cluster.run_command("admin", "reconcile", RECONCILED_PATH, "--yes", site="north")
        lose_primary(cluster)
        for path in DATASET_PATHS:
            wait_until(lambda: try_command(cluster, "finish", path, site="north").returncode == 0, "finish succeeds")
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 60)
        wait = try_command(cluster, "wait", "/", "--remote-safe", "--timeout", 40, site="north")
        read = try_command(cluster, "get", "--no-redirect", "/b/p/scan2/frame1", "-")
        health = [cluster.get_status(site)["health"] for site in ("primary", "north")]
        require_promise(
            wait.returncode == 0,
            "`wait / --remote-safe` succeeds after the rejoin",
            f"{format_result(wait)}; the read at the replica has {format_result(read)}; health={health}",
        )
