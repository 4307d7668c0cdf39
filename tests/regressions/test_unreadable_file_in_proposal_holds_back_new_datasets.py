"""An unreadable, unreplicated file that lies directly in a proposal directory holds back the later datasets there.

With --control the file lies in a dataset of its own.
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

DAMAGED_PATH = "/b/p/scan1/frame" if IS_CONTROL else "/b/p/frame"
LATER_PATH = "/b/p/scan2/frame"


def test_unreadable_file_in_proposal_holds_back_new_datasets():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.put_bytes("/b/p/scan0/frame", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        content = os.urandom(400_000)
        cluster.put_bytes(DAMAGED_PATH, content)
        damage_file(cluster, content)
        cluster.get_bytes(DAMAGED_PATH, expected_status=1)
        cluster.put_bytes(LATER_PATH, b"retake")
        cluster.heal_wan()
        wait = try_command(cluster, "wait", LATER_PATH, "--remote-safe", "--timeout", 30)
        expected = f"{LATER_PATH} becomes remote-safe within 30 s"
        require_promise(wait.returncode == 0, expected, f"wait exits with {wait.returncode}")
