"""A dataset has more unreadable, unreplicated files than North lists as missing. With --control it has 100."""

import os

from cell_damage import MARKER_SIZE, overwrite_stored_bytes
from local_cluster import wait_until
from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    snapshot_site,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, known_issue, require_promise

CONTENT = os.urandom(MARKER_SIZE) * 8  # Each data cell begins with the marker.


def put_unreplicated_files(cluster, source_directory, target_path, file_count):
    cluster.put_bytes("/b/p/scan/first", b"first")
    wait_until_remote_safe(cluster)
    cluster.cut_wan()
    source_directory.mkdir()
    for index in range(file_count):
        (source_directory / str(index)).write_bytes(CONTENT)
    cluster.run_command("put", *source_directory.iterdir(), target_path + "/")


def damage_all_files(cluster, damaged_path):
    cluster.wait_until_drained()
    cluster.kill_site("primary")
    overwrite_stored_bytes(cluster, CONTENT, [0])
    cluster.start_cluster()
    cluster.get_bytes(damaged_path, expected_status=1)


def test_rollback_makes_unlisted_skipped_file_remote_safe():
    file_count = 100 if IS_CONTROL else 4200
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, scratch_directory):
        put_unreplicated_files(cluster, scratch_directory / "source", "/b/p/scan/frames", file_count)
        cluster.put_bytes("/b/p/scan/last", CONTENT)  # It holds back the deletions.
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        damage_all_files(cluster, "/b/p/scan/last")
        cluster.run_command("rm", "-r", "/b/p/scan/frames")
        cluster.run_command("admin", "purge", "/b/p/scan/frames", "--yes")
        cluster.heal_wan()
        wait_until(lambda: len(list_entries(cluster, "north", "/b/p/scan")) > file_count + 1, "North lists the files")
        roll_back_primary()
        wait_until(
            lambda: try_command(cluster, "wait", "/", "--remote-safe", "--timeout", 10).returncode == 0,
            "every file is remote-safe",
        )
        lose_primary(cluster)
        output_directory = scratch_directory / "output"
        try_command(cluster, "get", "-r", "/b/p/scan/frames", output_directory, site="north")
        read_count = sum(path.name.isdigit() for path in output_directory.rglob("*"))
        require_promise(read_count == file_count, f"the promoted North returns {file_count} files", f"{read_count=}")


@known_issue
def test_many_unreadable_files_hold_back_new_datasets():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, scratch_directory):
        put_unreplicated_files(cluster, scratch_directory / "source", "/b/p", 100 if IS_CONTROL else 8300)
        damage_all_files(cluster, "/b/p/0")
        cluster.put_bytes("/b/p/later/frame", b"retake")
        cluster.heal_wan()
        wait = try_command(cluster, "wait", "/b/p/later/frame", "--remote-safe", "--timeout", 60)
        require_promise(wait.returncode == 0, "the later dataset is remote-safe within 60 s", format_result(wait))
