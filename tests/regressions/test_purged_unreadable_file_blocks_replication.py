"""An unreplicated file becomes unreadable, and its dataset is removed and purged.

North waits for its bytes permanently, `record-lost` cannot name it, and no later dataset of the proposal replicates.
With --control the dataset is removed and not purged, so that `record-lost` finds the file.
"""

import os

from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    format_result,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DAMAGED_PATH = "/b/p/scan1/frame"
LATER_PATH = "/b/p/scan2/frame"


def test_purged_unreadable_file_blocks_replication():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.put_bytes("/b/p/scan0/frame", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        content = os.urandom(400_000)
        cluster.put_bytes(DAMAGED_PATH, content)
        damage_file(cluster, content)
        cluster.get_bytes(DAMAGED_PATH, expected_status=1)
        cluster.run_command("rm", "-r", "/b/p/scan1")
        if not IS_CONTROL:
            print(format_result(try_command(cluster, "admin", "purge", "/b/p/scan1", "--yes")))
        cluster.put_bytes(LATER_PATH, b"retake")
        cluster.heal_wan()

        first_wait = try_command(cluster, "wait", LATER_PATH, "--remote-safe", "--timeout", 15)
        record = try_command(cluster, "admin", "record-lost", DAMAGED_PATH, "--yes")
        second_wait = try_command(cluster, "wait", LATER_PATH, "--remote-safe", "--timeout", 60)
        print(format_result(try_command(cluster, "admin", "replication", site="north")))
        got = (
            f"wait exits with {first_wait.returncode}; record-lost has {format_result(record)}; "
            f"60 s later wait exits with {second_wait.returncode}"
        )
        require_promise(
            second_wait.returncode == 0, f"{LATER_PATH} becomes remote-safe, at the latest after record-lost", got
        )
