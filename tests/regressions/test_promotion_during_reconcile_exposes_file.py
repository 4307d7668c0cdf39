"""A reconciliation replaces the beamline's history, and with it the `chmod 700` of a proposal, before it merges the
datasets below. If North is promoted in between, other users can read their files.

With --control nothing is reconciled.
"""

import os

from local_mount import open_mount
from two_site_scenarios import lose_primary, open_cluster, snapshot_site, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise


def test_promotion_during_reconcile_exposes_file():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/scan/first", b"public")
        cluster.put_bytes("/b/other/scan/first", b"public")
        with open_mount(cluster) as mount:
            os.chmod(mount.get_path("/b/p"), 0o755)
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        with open_mount(cluster) as mount:
            os.chmod(mount.get_path("/b/p"), 0o700)
        cluster.put_bytes("/b/p/scan/second", b"private")
        cluster.put_bytes("/b/other/scan/second", b"public")
        wait_until_remote_safe(cluster)
        roll_back_primary()
        cluster.wait_for_status(
            lambda status: status.get("diverged_dataset_count") == 3, "/b and both scans have diverged", "north"
        )
        if not IS_CONTROL:
            cluster.run_command("admin", "reconcile", "/b/other", "--yes", site="north")  # Includes /b.
        lose_primary(cluster)
        paths = ("/b/p", "/b/p/scan/second")
        modes = [cluster.run_json_command("stat", path, site="north").get("mode") for path in paths]
        require_promise(modes[0] == "0700" or modes[1] == "0600", "the proposal or the file is private", f"{modes=}")
