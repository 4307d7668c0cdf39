"""The promoted site is lost while an unreadable file has stopped a rejoin. The runbook's `get -r --replicated-prefix /`
at the fenced site must save the targets of moves, and the datasets below a merged proposal.

With --control the file is not moved, and the new dataset is in a replicated proposal.
"""

import os

from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    format_result,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, known_issue, require_promise

COMMON_PATH = "/b/p/raw/frame"
COMMON_CONTENT = b"remote-safe"


def put_common_file_and_cut_wan(cluster):
    cluster.put_bytes(COMMON_PATH, COMMON_CONTENT)
    wait_until_remote_safe(cluster)
    wait_for_contact(cluster)
    cluster.cut_wan()


def lose_north_during_rejoin(cluster, unreadable_path):
    content = os.urandom(400_000)
    cluster.put_bytes(unreadable_path, content)
    damage_file(cluster, content)
    lose_primary(cluster)
    restart_lost_primary(cluster)
    cluster.run_command("admin", "rejoin", "--yes", expected_status=1)
    cluster.kill_site("north")


def list_contents(directory):
    return [path.read_bytes() for path in directory.rglob("*") if path.is_file()]


def check_moved_file_is_saved(is_target_staged):
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, output_directory):
        put_common_file_and_cut_wan(cluster)
        if is_target_staged:
            cluster.run_command("stage", "/b/p/archive")
        cluster.put_bytes("/b/p/archive/frame", COMMON_CONTENT)
        cluster.put_bytes("/b/p/raw/log", b"log")
        if not IS_CONTROL:
            cluster.run_command("rm", COMMON_PATH)
        lose_north_during_rejoin(cluster, "/b/p/scan/unreadable")
        commands = [
            ("ls", "--deleted", "/b/p/raw"),
            ("restore", COMMON_PATH),
            ("admin", "export-unreplicated", output_directory / "export"),
            ("get", "-r", "--replicated-prefix", "/", output_directory / "tree"),
        ]
        results = [format_result(try_command(cluster, *command))[:150] for command in commands]
        require_promise(COMMON_CONTENT in list_contents(output_directory), "the remote-safe file is saved", results)


def test_site_loss_during_rejoin_loses_moved_file():
    check_moved_file_is_saved(is_target_staged=False)


@known_issue
def test_site_loss_during_rejoin_loses_file_moved_to_staging():
    check_moved_file_is_saved(is_target_staged=True)


def test_site_loss_during_rejoin_omits_unmerged_dataset():
    proposal = "/b/p" if IS_CONTROL else "/b/new"
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, output_directory):
        put_common_file_and_cut_wan(cluster)
        cluster.put_bytes(f"{proposal}/scan2/frame", b"unmerged")
        lose_north_during_rejoin(cluster, f"{proposal}/scan1/unreadable")
        assert cluster.get_bytes(f"{proposal}/scan2/frame") == b"unmerged"
        download = try_command(cluster, "get", "-r", "--replicated-prefix", "/", output_directory)
        require_promise(
            b"unmerged" in list_contents(output_directory), "get -r saves all files", format_result(download)
        )
