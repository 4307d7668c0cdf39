"""Both sites have written a beamline, with different depths. North discards a dataset before it can replicate it again.

The primary is lost next. With --control both sites have the default depth.
"""

import random

from two_site_scenarios import lose_primary, open_cluster, snapshot_site, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

BEAMLINE_TABLE = '\n[[beamlines]]\nname = "tomo"\ndataset_depth = 4\n'
PATH = "/tomo/p1/sample/scan/frame"


def test_reconcile_withdraws_file_of_other_depth():
    content = random.randbytes(6_000_000)
    with open_cluster("--wan-rate", "5MB/s") as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/d/f", b"other beamline")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        if not IS_CONTROL:
            with open(cluster.get_site_config("primary"), "a") as configuration:
                configuration.write(BEAMLINE_TABLE)
            cluster.run_command("admin", "reload")
            cluster.wait_for_status(lambda status: "tomo" in str(status["beamlines"]), "status lists the beamline")
        cluster.put_bytes(PATH, content)
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        roll_back_primary()
        cluster.put_bytes("/tomo/p2/scan/frame", b"default depth")
        cluster.heal_wan()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"] == 5, "North has diverged", "north")
        cluster.run_command("admin", "reconcile", "/", "--yes", site="north")
        lose_primary(cluster)
        reads = [try_command(cluster, "get", path, "-", site="north") for path in (PATH, "/reconciled" + PATH)]
        require_promise(
            any(read.stdout == content for read in reads),
            "the promoted North has the remote-safe bytes",
            f"exit statuses={[read.returncode for read in reads]}",
        )
