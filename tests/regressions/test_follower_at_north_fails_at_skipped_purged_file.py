"""`follow --output-directory` at North exits with 1 for purged files whose bytes North has skipped.

During a WAN cut, files are written and purged, and their dataset's backlog exceeds half of North's free capacity. North
is not full. With --control the disks are larger, so North copies the purged files.
"""

import random
import select
import subprocess

from local_cluster import wait_until
from two_site_scenarios import (
    CODE_4_3_SITES,
    damage_file,
    list_entries,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/mx/p1/scan"
PURGED_PATH = f"{DATASET_PATH}/bad_frame"
DEVICES = ("--flash-size", "64MiB", "--disk-size", "512MiB" if IS_CONTROL else "64MiB")
FRAME_BYTES = 8_000_000
FRAME_COUNT = 14


def start_follower_of_purged_file(cluster, output_directory):
    cluster.put_bytes(f"{DATASET_PATH}/first", b"first")
    wait_until_remote_safe(cluster)
    arguments = ("follow", DATASET_PATH, "--output-directory", output_directory)
    follower = cluster.start_command(*arguments, site="north", stderr=subprocess.PIPE)
    follower.stdout.readline()
    cluster.cut_wan()
    cluster.put_bytes(PURGED_PATH, b"bad frame")
    for index in range(FRAME_COUNT):
        cluster.put_bytes(f"{DATASET_PATH}/frame{index}", random.randbytes(FRAME_BYTES))
    cluster.run_command("rm", PURGED_PATH)
    cluster.run_command("admin", "purge", "--yes", DATASET_PATH)
    cluster.run_command("finish", DATASET_PATH)
    cluster.heal_wan()
    return follower


def test_follower_at_north_fails_at_skipped_purged_file():
    with open_cluster(base_options=CODE_4_3_SITES + DEVICES) as (cluster, output_directory):
        follower = start_follower_of_purged_file(cluster, output_directory)
        errors = follower.communicate(timeout=180)[1].decode()
        require_promise(
            follower.returncode == 0,
            "the follower skips or downloads the purged file, and exits with 0",
            f"exit status {follower.returncode}: {errors}",
        )


def test_follower_at_north_reports_lost_file():
    with open_cluster(base_options=CODE_4_3_SITES + DEVICES) as (cluster, output_directory):
        cluster.cut_wan()
        content = random.randbytes(400_000)
        cluster.put_bytes(f"{DATASET_PATH}/lost", content)
        damage_file(cluster, content)
        cluster.run_command("admin", "record-lost", "--yes", f"{DATASET_PATH}/lost")
        cluster.put_bytes(f"{DATASET_PATH}/later", b"later")
        cluster.run_command("finish", DATASET_PATH)
        cluster.heal_wan()
        arguments = ("follow", DATASET_PATH, "--output-directory", output_directory)
        result = try_command(cluster, *arguments, site="north", timeout_s=120)
        assert result.returncode == 1 and b"were lost" in result.stderr, result
        assert (output_directory / "later").read_bytes() == b"later"

        # The promotion ends the wait for a purge.
        cluster.cut_wan()
        follower = cluster.start_command(*arguments, site="north", stderr=subprocess.PIPE)
        select.select([follower.stderr], [], [], 8)
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        errors = follower.communicate(timeout=120)[1]
        assert follower.returncode == 1 and b"were lost" in errors, errors


def test_follower_reports_purged_file_as_lost_during_wan_cut():
    with open_cluster("--wan-rate", "2MB/s", base_options=CODE_4_3_SITES + DEVICES) as (cluster, output_directory):
        follower = start_follower_of_purged_file(cluster, output_directory)
        wait_until(lambda: PURGED_PATH in list_entries(cluster, "north"), "North has the file's event", 120)
        cluster.cut_wan()
        select.select([follower.stderr], [], [], 30 if IS_CONTROL else 120)
        cluster.heal_wan()
        errors = follower.communicate(timeout=180)[1].decode()
        require_promise(follower.returncode == 0, "the follower reports no loss", errors)
