"""`admin reconcile` discards North's history of a dataset. If the primary is lost next, remote-safe files are missing.

The files are in both histories. The WAN's rate makes their events take seconds. With --control the primary is not
rolled back.
"""

from cli_helpers import write_files
from two_site_scenarios import (
    list_entries,
    lose_primary,
    open_cluster,
    snapshot_site,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET = "/mx/p1/scan"
FILE_NAMES = [f"{index:0200}" for index in range(2000)]


def test_reconcile_withdraws_remote_safe_files():
    with open_cluster("--wan-rate", "200kB/s") as (cluster, scratch_directory):
        write_files(scratch_directory / "tree", dict.fromkeys(FILE_NAMES, b""))
        cluster.run_command("put", "-r", scratch_directory / "tree", DATASET)
        wait_until_remote_safe(cluster, timeout_s=120)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(f"{DATASET}/later", b"later")
        wait_until_remote_safe(cluster)
        if not IS_CONTROL:
            roll_back_primary()
            cluster.wait_for_status(lambda status: status["diverged_dataset_count"], "North has diverged", "north")
        try_command(cluster, "admin", "reconcile", "/", "--yes", site="north")
        lose_primary(cluster)
        entries = list_entries(cluster, "north", DATASET)
        missing_count = sum(f"{DATASET}/{name}" not in entries for name in FILE_NAMES)
        require_promise(missing_count == 0, "the promoted North has every file", f"missing_count={missing_count}")
