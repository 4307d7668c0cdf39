"""A rolled-back primary removes a dataset, and North removes the parent's entry although its own history has diverged.

After a promotion and the runbook's `finish` commands, a complete download must have the remote-safe files. With
--control the primary deletes only the dataset's file.
"""

import time

from local_cluster import wait_until
from two_site_scenarios import (
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    snapshot_site,
    try_command,
    update_role_settings,
    wait_for_role,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

BEAMLINE = "/b"
PROPOSAL = f"{BEAMLINE}/p"
DATASET = f"{PROPOSAL}/scan"
# North's history must reach the sequence number of the primary's removal.
LATER_NAMES = [f"frame{index}" for index in range(5)]
REPLICATION_DELAY_S = 8


def remove_after_rollback(cluster, scratch_directory, removed_path, reuses_name=False):
    cluster.put_bytes(f"{DATASET}/first", b"first")
    wait_until_remote_safe(cluster)
    roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
    for name in LATER_NAMES:
        cluster.put_bytes(f"{DATASET}/{name}", b"remote-safe")
    wait_until_remote_safe(cluster)
    cluster.cut_wan()
    roll_back_primary()
    cluster.run_command("rm", "-r", f"{DATASET}/first" if IS_CONTROL else removed_path)
    cluster.heal_wan()
    cluster.wait_for_status(lambda status: status["diverged_dataset_count"] == 1, "North has diverged", "north")
    time.sleep(REPLICATION_DELAY_S)
    if reuses_name and not IS_CONTROL:
        cluster.put_bytes(removed_path, b"a file")
        listing = ("ls", PROPOSAL)
        wait_until(lambda: b"scan" in try_command(cluster, *listing, site="north").stdout, "North lists the file")


def require_later_files(cluster, output_directory):
    for path in (DATASET, PROPOSAL, BEAMLINE, "/"):
        cluster.run_command("finish", path, site="north")
    download = try_command(cluster, "get", "-r", "--json", PROPOSAL, output_directory, site="north")
    names = sorted(path.name for path in output_directory.rglob("frame*"))
    require_promise(
        names == LATER_NAMES,
        f"the promoted North returns {LATER_NAMES}",
        f"{names}; get -r: {format_result(download)}; ls -r: {sorted(list_entries(cluster, 'north'))}",
    )


def test_removal_at_rolled_back_primary_hides_dataset_at_north():
    with open_cluster() as (cluster, scratch_directory):
        remove_after_rollback(cluster, scratch_directory, DATASET)
        lose_primary(cluster)
        require_later_files(cluster, scratch_directory / "output")


def test_restored_beamline_replicates_after_rejoin():
    with open_cluster() as (cluster, scratch_directory):
        remove_after_rollback(cluster, scratch_directory, BEAMLINE)
        lose_primary(cluster)
        require_later_files(cluster, scratch_directory / "output")
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes")
        wait_for_role(cluster, "north", "primary")
        update_role_settings(cluster, "north", "primary")
        wait_until_remote_safe(cluster, "north")
        paths = set(list_entries(cluster, "primary"))
        expected_paths = {f"{DATASET}/{name}" for name in LATER_NAMES}
        require_promise(expected_paths <= paths, f"the new replica lists {sorted(expected_paths)}", sorted(paths))


def test_removal_of_restored_dataset_leaves_its_directory():
    with open_cluster() as (cluster, scratch_directory):
        remove_after_rollback(cluster, scratch_directory, DATASET)
        lose_primary(cluster)
        for path in (DATASET, PROPOSAL):
            cluster.run_command("finish", path, site="north")
        cluster.run_command("rm", "-r", DATASET, site="north")
        paths = sorted(list_entries(cluster, "north"))
        require_promise(DATASET not in paths, f"rm -r removes {DATASET}", paths)


def test_file_with_name_of_diverged_dataset_hides_it():
    with open_cluster() as (cluster, scratch_directory):
        remove_after_rollback(cluster, scratch_directory, DATASET, reuses_name=True)
        lose_primary(cluster)
        require_later_files(cluster, scratch_directory / "output")
        contents = [path.read_bytes() for path in (scratch_directory / "output").glob("scan.reconciled-*")]
        assert contents == ([] if IS_CONTROL else [b"a file"])
