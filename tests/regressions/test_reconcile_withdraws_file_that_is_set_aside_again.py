"""`admin reconcile` sets a file of /reconciled aside, and North discards it before the copy has replicated.

The primary is lost next. With --control the file lies in a dataset of a beamline.
"""

import random

from two_site_scenarios import lose_primary, open_cluster, snapshot_site, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATH = "/mx/p1/scan/notes" if IS_CONTROL else "/reconciled/notes"


def test_reconcile_withdraws_file_that_is_set_aside_again():
    content = random.randbytes(6_000_000)
    with open_cluster("--wan-rate", "5MB/s") as (cluster, scratch_directory):
        cluster.put_bytes("/mx/p1/scan/first", b"first")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(PATH, content)
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        roll_back_primary()
        cluster.put_bytes(PATH, b"other bytes")
        cluster.heal_wan()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"], "North has diverged", "north")
        cluster.run_command("admin", "reconcile", "/", "--yes", site="north")
        lose_primary(cluster)
        reads = [try_command(cluster, "get", path, "-", site="north") for path in (PATH, "/reconciled" + PATH)]
        require_promise(
            any(read.stdout == content for read in reads),
            "the promoted North has the remote-safe bytes",
            f"exit statuses={[read.returncode for read in reads]}",
        )
