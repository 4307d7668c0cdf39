"""A file was recorded as lost before it replicated. Later North becomes the primary, and a new site is filled from it.

The dataset is held back at that file permanently, and `record-lost` changes nothing. With --control no file is lost.
"""

import os
import time

from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    erase_site,
    format_result,
    lose_primary,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

LOST_PATH = "/b/p/d/lost"
LATER_PATH = "/b/p/d/later"


def test_lost_file_blocks_filling_new_site():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.cut_wan()
        content = os.urandom(400_000)
        cluster.put_bytes(LOST_PATH, content)
        if not IS_CONTROL:
            damage_file(cluster, content)
            cluster.run_command("admin", "record-lost", LOST_PATH, "--yes")
        cluster.put_bytes(LATER_PATH, b"later")
        cluster.run_command("finish", "/b/p/d")
        cluster.heal_wan()
        wait_until_remote_safe(cluster, path=LATER_PATH)

        lose_primary(cluster)
        time.sleep(1)
        erase_site(cluster, "primary")
        cluster.replace_setting("primary", "role", "replica")
        cluster.start_cluster()
        cluster.replace_setting("north", "role", "primary")
        cluster.run_command("admin", "restart", site="north")

        def wait_for_later_file(timeout_s):
            return try_command(cluster, "wait", LATER_PATH, "--remote-safe", "--timeout", timeout_s, site="north")

        first_wait = wait_for_later_file(20)
        record = try_command(cluster, "admin", "record-lost", LOST_PATH, "--yes", site="north")
        second_wait = wait_for_later_file(40)
        held_back = format_result(try_command(cluster, "admin", "replication", site="primary"))
        got = (
            f"wait exits with {first_wait.returncode}, record-lost with {record.returncode}, the next wait with "
            f"{second_wait.returncode}; `admin replication` has {held_back}"
        )
        require_promise(second_wait.returncode == 0, f"{LATER_PATH} reaches the new site", got)
