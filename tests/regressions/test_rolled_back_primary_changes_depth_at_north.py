"""The primary is rolled back to a copy from before a beamline with its own dataset_depth was added at both sites.

`admin reconcile` creates the beamline there with the default depth, skips its datasets and exits with 0. At the next
write North copies that depth over its own, so its remote-safe files cannot be reached any more, also after a promotion.
With --control the beamline is added to the primary's site.toml again before the reconciliation.
"""

import time

from two_site_scenarios import (
    format_result,
    lose_primary,
    open_cluster,
    snapshot_site,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

BEAMLINE_TABLE = '\n[[beamlines]]\nname = "tomo"\ndataset_depth = 4\n'
PATHS = [f"/tomo/p1/sample/scan{index}/frame" for index in range(4)]
LATER_PATH = "/tomo/p2/sample/scan/frame"


def add_beamline(cluster, site):
    with open(cluster.get_site_config(site), "a") as configuration:
        configuration.write(BEAMLINE_TABLE)
    cluster.run_command("admin", "reload", site=site)
    cluster.wait_for_status(lambda status: "tomo" in str(status["beamlines"]), "status lists the beamline", site)


def test_rolled_back_primary_changes_depth_at_north():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/d/f", b"other beamline")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        for site in ("north", "primary"):
            add_beamline(cluster, site)
        for path in PATHS:
            cluster.put_bytes(path, b"frame")
        wait_until_remote_safe(cluster)
        roll_back_primary()
        time.sleep(5)
        if IS_CONTROL:
            add_beamline(cluster, "primary")
            time.sleep(5)  # North repeats its comparison of the datasets.
        reconcile = try_command(cluster, "admin", "reconcile", "/", "--yes", site="north", timeout_s=60)
        primary_read = try_command(cluster, "get", PATHS[0], "-")
        cluster.put_bytes(LATER_PATH, b"later")
        wait = try_command(cluster, "wait", LATER_PATH, "--remote-safe", "--timeout", 20)
        print(f"reconcile has exit status {reconcile.returncode}; wait has {format_result(wait)}")
        print("get at the primary:", format_result(primary_read))
        print(lose_primary(cluster))
        reads = [try_command(cluster, "get", path, "-", site="north") for path in PATHS]
        require_promise(primary_read.stdout == b"frame", "the primary has North's files", format_result(primary_read))
        require_promise(
            all(read.stdout == b"frame" for read in reads),
            "the promoted site returns every remote-safe file",
            [format_result(read) for read in reads],
        )
