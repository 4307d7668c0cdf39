"""Only one site has the `chmod 700` of a proposal, and a later file in one of its datasets. A rejoin or reconciliation
discards the beamline's history, which has that mode, before it merges the file, so other users can read the copy.

With --control both sites have the mode.
"""

import os

from local_mount import open_mount
from two_site_scenarios import (
    lose_primary,
    open_cluster,
    restart_lost_primary,
    snapshot_site,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

CHANGED_PROPOSAL = "/b/p"
UNCHANGED_PROPOSAL = "/b/p2"
PROPOSALS = (CHANGED_PROPOSAL, UNCHANGED_PROPOSAL)


def create_proposals(cluster):
    for proposal in PROPOSALS:
        cluster.run_command("mkdir", "-p", f"{proposal}/scan")
    with open_mount(cluster) as mount:
        os.chmod(mount.get_path(CHANGED_PROPOSAL), 0o700 if IS_CONTROL else 0o755)
        os.chmod(mount.get_path(UNCHANGED_PROPOSAL), 0o700)
    wait_until_remote_safe(cluster)


def write_private_files(cluster):
    with open_mount(cluster) as mount:
        os.chmod(mount.get_path(CHANGED_PROPOSAL), 0o700)
        for proposal in PROPOSALS:
            path = mount.get_path(f"{proposal}/scan/result")
            path.write_bytes(b"private")
            os.chmod(path, 0o644)


def check_file_modes(cluster, site, report):
    paths = [*PROPOSALS, *(f"{proposal}/scan/result" for proposal in PROPOSALS)]
    modes = [cluster.run_json_command("stat", path, site=site)["mode"] for path in paths]
    expected_modes = ["0700", "0700", "0644", "0644"]
    require_promise(modes == expected_modes, f"{expected_modes=}", f"{modes=}, {report=}")
    assert "not repeated: " not in report, report


def test_rejoin_exposes_file_below_private_proposal():
    with open_cluster() as (cluster, _):
        create_proposals(cluster)
        wait_for_contact(cluster)
        cluster.cut_wan()
        write_private_files(cluster)
        lose_primary(cluster)
        restart_lost_primary(cluster)
        check_file_modes(
            cluster, "north", cluster.run_command("admin", "rejoin", "--not-restored", "--yes").stdout.decode()
        )


def test_reconcile_exposes_file_below_private_proposal():
    with open_cluster() as (cluster, scratch_directory):
        create_proposals(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        write_private_files(cluster)
        wait_until_remote_safe(cluster)
        roll_back_primary()
        cluster.wait_for_status(
            lambda status: status.get("diverged_dataset_count") == 3, "/b and both scans have diverged", "north"
        )
        report = cluster.run_command("admin", "reconcile", "/", "--yes", site="north").stdout.decode()
        check_file_modes(cluster, "primary", report)
