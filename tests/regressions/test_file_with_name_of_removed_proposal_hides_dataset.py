"""A rolled-back primary replaces a proposal by a file. The promotion must rename that file.

Otherwise the diverged dataset below it is unlisted, but accepts files. With --control there is no such file.
"""

from local_cluster import kill_servers, wait_until
from test_removal_at_rolled_back_primary_hides_dataset_at_north import (
    BEAMLINE,
    DATASET,
    LATER_NAMES,
    PROPOSAL,
    remove_after_rollback,
)
from two_site_scenarios import (
    format_result,
    list_entries,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_for_role,
)
from verdict import IS_CONTROL, require_promise


def test_file_with_name_of_removed_proposal_hides_dataset():
    with open_cluster() as (cluster, scratch_directory):
        remove_after_rollback(cluster, scratch_directory, PROPOSAL)
        if not IS_CONTROL:
            cluster.put_bytes(PROPOSAL, b"a file")
            wait_until(lambda: PROPOSAL in list_entries(cluster, "north"), "North lists the file")
        kill_servers(cluster.get_servers("primary"))
        promotion = try_command(cluster, "admin", "declare-primary-lost", "--yes", site="north")
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes")
        wait_for_role(cluster, "north", "primary")
        if not IS_CONTROL:
            paths = [path for path in list_entries(cluster, "north") if path.startswith(f"{PROPOSAL}.reconciled-")]
            assert [cluster.get_bytes(path, site="north") for path in paths] == [b"a file"]
        cluster.put_bytes(f"{DATASET}/frame_new", b"acknowledged", site="north")
        output_directory = scratch_directory / "output"
        download = try_command(cluster, "get", "-r", BEAMLINE, output_directory, site="north")
        names = sorted(path.name for path in output_directory.rglob("frame*"))
        read = try_command(cluster, "get", f"{DATASET}/frame0", "-", site="north")
        require_promise(
            (promotion.returncode, download.returncode) == (0, 0) and names == LATER_NAMES + ["frame_new"],
            "the promotion succeeds, and get -r returns all acknowledged files",
            f"{names=}; get -r has {format_result(download)}; get by path has {format_result(read)}; "
            f"{promotion.returncode=}",
        )
