"""A dataset below a staging prefix is aborted, and North has only its first file when the primary is rolled back to
before its creation. `admin reconcile` marks that prefix as finished. With --control the beamline has no staging prefix.
"""

import os

from local_cluster import wait_until
from two_site_scenarios import (
    format_result,
    list_entries,
    open_cluster,
    snapshot_site,
    try_command,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/processed"


def test_reconcile_finishes_partial_dataset():
    with open_cluster("--wan-rate", "2MB/s") as (cluster, scratch_directory):
        for site in () if IS_CONTROL else ("primary", "north"):
            with open(cluster.get_site_config(site), "a") as file:
                file.write('\n[[beamlines]]\nname = "b"\nstaging_prefixes = ["*/processed"]\n')
            cluster.reload_and_wait(site)
        cluster.put_bytes("/b/p/raw/frame", b"frame")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        if IS_CONTROL:
            cluster.run_command("stage", DATASET)
        for index, size in enumerate((100, 30_000_000, 100)):
            cluster.put_bytes(f"{DATASET}/slice{index}", os.urandom(size))
        cluster.run_command("finish", DATASET, "--aborted")
        wait_until(lambda: f"{DATASET}/slice0" in list_entries(cluster, "north"), "North lists slice0")
        roll_back_primary()
        wait_until(lambda: DATASET.encode() in try_command(cluster, "admin", "diverged").stdout, "the dataset diverges")
        reconciliation = cluster.run_command("admin", "reconcile", "/", "--yes", site="north")
        wait_until_remote_safe(cluster)
        manifest = try_command(cluster, "manifest", "export", DATASET)
        assert b"slice2" not in manifest.stdout
        require_promise(
            b"dataset finished" not in manifest.stdout,
            "an aborted dataset with 1 of its 3 files is open or aborted",
            f"manifest export has {format_result(manifest)}; reconcile has {format_result(reconciliation)}",
        )
