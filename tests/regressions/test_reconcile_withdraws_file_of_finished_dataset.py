"""`admin reconcile` sets a file of /reconciled aside, and can store no second copy because that dataset is finished.

The primary is lost when North has discarded its history. With --control /reconciled is not finished.
"""

import random

from local_cluster import wait_until
from two_site_scenarios import (
    list_entries,
    lose_primary,
    open_cluster,
    snapshot_site,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

PATH = "/reconciled/notes"


def test_reconcile_withdraws_file_of_finished_dataset():
    content = random.randbytes(10_000_000)
    with open_cluster("--wan-rate", "2MB/s") as (cluster, scratch_directory):
        cluster.run_command("mkdir", "/reconciled")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(PATH, content)
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        roll_back_primary()
        cluster.put_bytes(PATH, b"other bytes")
        if not IS_CONTROL:
            cluster.run_command("finish", "/reconciled")
        cluster.heal_wan()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"], "North has diverged", "north")
        cluster.start_command("admin", "reconcile", "/", "--yes", site="north")
        wait_until(
            lambda: not cluster.run_command("admin", "diverged", site="north").stdout, "North has discarded its history"
        )
        lose_primary(cluster)
        paths = list(list_entries(cluster, "north", "/reconciled"))
        require_promise(
            any(try_command(cluster, "get", path, "-", site="north").stdout == content for path in paths),
            "the promoted North has the remote-safe bytes",
            f"{paths=}",
        )
