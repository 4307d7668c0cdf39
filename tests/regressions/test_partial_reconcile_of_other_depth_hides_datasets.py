"""The sites have written a beamline with different depths, and North is promoted after a part of the reconciliation.

North has discarded the beamline's entries, but has no second copy of the datasets below them. A complete download
must still have their remote-safe file. With --control all datasets are reconciled.
"""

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
CONTENT = b"remote-safe"


def test_partial_reconcile_of_other_depth_hides_datasets():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/d/f", b"other beamline")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        with open(cluster.get_site_config("primary"), "a") as configuration:
            configuration.write(BEAMLINE_TABLE)
        cluster.run_command("admin", "reload")
        cluster.wait_for_status(lambda status: "tomo" in str(status["beamlines"]), "status lists the beamline")
        cluster.put_bytes("/tomo/p1/sample/scan/frame", CONTENT)
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        roll_back_primary()
        cluster.put_bytes("/tomo/p2/scan/frame", b"default depth")
        cluster.heal_wan()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"] == 5, "North has diverged", "north")
        cluster.run_command("admin", "reconcile", "/" if IS_CONTROL else "/tomo/p2", "--yes", site="north")

        lose_primary(cluster)
        for line in cluster.run_json_lines_command("admin", "declare-primary-lost", "--yes", site="north"):
            if line["type"] == "dataset":
                cluster.run_command("finish", line["path"], site="north")
        output_directory = scratch_directory / "output"
        download = try_command(cluster, "get", "-r", "--json", "/", output_directory, site="north")
        require_promise(
            any(path.read_bytes() == CONTENT for path in output_directory.rglob("frame")),
            "a download of / at the promoted North has the remote-safe file",
            format_result(download),
        )
