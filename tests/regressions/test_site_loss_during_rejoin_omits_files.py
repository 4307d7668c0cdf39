"""The promoted site is lost while an unreadable file has stopped a rejoin. The runbook's `get -r --replicated-prefix /`
at the fenced site must save the targets of moves, and the datasets below a merged proposal. That includes a
staged target, and one that was set aside. `admin export-unreplicated` must save the source.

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
from verdict import IS_CONTROL, require_promise

COMMON_PATH = "/b/p/raw/frame"
COMMON_CONTENT = b"remote-safe"
TARGET_DATASET = "/b/p/archive"
# A rejoin merges datasets in the order of their paths, so this one is the last.
UNREADABLE_PATH = "/b/p/scan/unreadable"


def put_common_file_and_cut_wan(cluster):
    cluster.put_bytes(COMMON_PATH, COMMON_CONTENT)
    wait_until_remote_safe(cluster)
    wait_for_contact(cluster)
    cluster.cut_wan()


def lose_primary_with_unreadable_file(cluster, unreadable_path):
    content = os.urandom(400_000)
    cluster.put_bytes(unreadable_path, content)
    damage_file(cluster, content)
    lose_primary(cluster)


def lose_north_during_rejoin(cluster):
    restart_lost_primary(cluster)
    cluster.run_command("admin", "rejoin", "--not-restored", "--yes", expected_status=1)
    cluster.kill_site("north")


def list_contents(directory):
    return [path.read_bytes() for path in directory.rglob("*") if path.is_file()]


def move_common_file(cluster):
    cluster.put_bytes(f"{TARGET_DATASET}/frame", COMMON_CONTENT)
    if not IS_CONTROL:
        cluster.run_command("rm", COMMON_PATH)


def check_common_file_is_saved(cluster, output_directory, *commands):
    commands += (("get", "-r", "--replicated-prefix", "/", output_directory / "tree"),)
    results = [format_result(try_command(cluster, *command))[:150] for command in commands]
    require_promise(COMMON_CONTENT in list_contents(output_directory), "the remote-safe file is saved", results)


def check_move_source_is_exported(cluster, output_directory):
    check_common_file_is_saved(cluster, output_directory, ("admin", "export-unreplicated", output_directory / "export"))
    if not IS_CONTROL:
        assert COMMON_CONTENT in list_contents(output_directory / "export" / ".moved"), "the source was not exported"
    target_path = output_directory / "tree" / TARGET_DATASET.lstrip("/") / "frame"
    require_promise(target_path.is_file() and target_path.read_bytes() == COMMON_CONTENT, "get -r saves the target", "")


def test_site_loss_during_rejoin_loses_moved_file():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, output_directory):
        put_common_file_and_cut_wan(cluster)
        cluster.put_bytes("/b/p/raw/log", b"log")
        move_common_file(cluster)
        lose_primary_with_unreadable_file(cluster, UNREADABLE_PATH)
        lose_north_during_rejoin(cluster)
        check_common_file_is_saved(cluster, output_directory)


def test_site_loss_during_rejoin_loses_file_moved_to_staging():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, output_directory):
        put_common_file_and_cut_wan(cluster)
        cluster.run_command("stage", TARGET_DATASET)
        cluster.put_bytes("/b/p/raw/log", b"log")
        move_common_file(cluster)
        lose_primary_with_unreadable_file(cluster, UNREADABLE_PATH)
        lose_north_during_rejoin(cluster)
        check_move_source_is_exported(cluster, output_directory)


def test_site_loss_during_rejoin_loses_file_moved_to_set_aside_dataset():
    """North stages TARGET_DATASET, so the rejoin sets its files aside. The source's dataset has no entry left."""
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, output_directory):
        put_common_file_and_cut_wan(cluster)
        move_common_file(cluster)
        lose_primary_with_unreadable_file(cluster, UNREADABLE_PATH)
        cluster.run_command("stage", TARGET_DATASET, site="north")
        lose_north_during_rejoin(cluster)
        check_move_source_is_exported(cluster, output_directory)


def test_site_loss_during_rejoin_omits_unmerged_dataset():
    proposal = "/b/p" if IS_CONTROL else "/b/new"
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, output_directory):
        put_common_file_and_cut_wan(cluster)
        cluster.put_bytes(f"{proposal}/scan2/frame", b"unmerged")
        lose_primary_with_unreadable_file(cluster, f"{proposal}/scan1/unreadable")
        lose_north_during_rejoin(cluster)
        assert cluster.get_bytes(f"{proposal}/scan2/frame") == b"unmerged"
        download = try_command(cluster, "get", "-r", "--replicated-prefix", "/", output_directory)
        require_promise(
            b"unmerged" in list_contents(output_directory), "get -r saves all files", format_result(download)
        )
