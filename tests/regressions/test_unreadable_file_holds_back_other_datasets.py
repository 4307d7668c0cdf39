"""After `rm -r` of a dataset with an unreadable, unreplicated file, no later dataset of the proposal replicates.

With --control the dataset is not removed.
"""

import os

from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DAMAGED_PATH = "/b/p/scan1/frame"
LATER_PATH = "/b/p/scan2/frame"


def test_unreadable_file_holds_back_other_datasets():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.put_bytes("/b/p/scan0/frame", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        content = os.urandom(400_000)
        cluster.put_bytes(DAMAGED_PATH, content)
        damage_file(cluster, content)
        cluster.get_bytes(DAMAGED_PATH, expected_status=1)
        if not IS_CONTROL:
            cluster.run_command("rm", "-r", "/b/p/scan1")
        cluster.put_bytes(LATER_PATH, b"retake")
        cluster.heal_wan()
        wait = try_command(cluster, "wait", LATER_PATH, "--remote-safe", "--timeout", 45)
        alerts = try_command(cluster, "admin", "replication", site="north").stdout.decode()
        got = f"wait exits with {wait.returncode}; `admin replication` names scan2: {'scan2' in alerts}"
        require_promise(wait.returncode == 0, f"{LATER_PATH} becomes remote-safe within 45 s", got)
