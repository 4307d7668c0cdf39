"""The promoted site is lost after a rejoin has made its peer the replica, and before that has its common events again.

A file that neither site can read stops the catch-up before the common file. With --control the dataset has no event
that the promoted site lacks, so its history is not discarded.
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
    wait_until,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/b/p/scan"
COMMON_PATH = f"{DATASET_PATH}/directory/common"
UNREADABLE_PATH = f"{DATASET_PATH}/unreadable"


def try_to_become_replica(cluster):
    try_command(cluster, "admin", "rejoin", "--not-restored", "--yes", "--timeout", 3)
    return cluster.get_status("primary")["role"] == "replica"


def test_promotion_during_rejoin_loses_common_files():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        content = os.urandom(400_000)
        cluster.put_bytes(UNREADABLE_PATH, content)
        cluster.put_bytes(COMMON_PATH, b"remote-safe")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        if not IS_CONTROL:
            for site in ("primary", "north"):
                damage_file(cluster, content, site)
            cluster.run_command("admin", "record-lost", UNREADABLE_PATH, "--yes")
        lose_primary(cluster)
        restart_lost_primary(cluster)
        wait_until(lambda: try_to_become_replica(cluster), "the returning site is the replica")
        lose_primary(cluster, old_site="north", new_site="primary")
        cluster.run_command("finish", DATASET_PATH, "--aborted")
        read = try_command(cluster, "get", COMMON_PATH, "-")
        require_promise(read.stdout == b"remote-safe", f"{COMMON_PATH} is readable", format_result(read))
