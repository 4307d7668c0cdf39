"""A writer continues and finishes a lost dataset at the promoted site, whose new replica calls its lost files absent.

The replica trusts the seal, and does not ask its primary. With --control the writer does not finish the dataset.
"""

from local_cluster import make_key_variables
from two_site_scenarios import (
    erase_site,
    lose_primary,
    open_cluster,
    try_command,
    wait_for_role,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/scan2"
LOST_PATH = f"{DATASET}/frame1"


def test_new_replica_trusts_seal_of_continued_dataset():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/scan1/frame1", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.put_bytes(LOST_PATH, b"frame 1")
        lose_primary(cluster)
        key = cluster.run_json_command("key", "create", "--read", "/b/p", "--write", "/b/p", site="north")
        writer_options = {"site": "north", "environment": make_key_variables(key)}
        cluster.put_bytes(f"{DATASET}/frame2", b"frame 2", **writer_options)
        if not IS_CONTROL:
            cluster.run_command("finish", DATASET, **writer_options)
        for command in (("stat", LOST_PATH), ("verify", DATASET)):
            cluster.run_command(*command, expected_status=4, **writer_options)

        erase_site(cluster, "primary")
        cluster.replace_setting("primary", "role", "replica")
        cluster.heal_wan()
        cluster.start_cluster()
        cluster.replace_setting("north", "role", "primary")
        cluster.run_command("admin", "restart", site="north")
        wait_for_role(cluster, "north", "primary")
        wait_until_remote_safe(cluster, "north")
        exit_status = try_command(cluster, "stat", LOST_PATH).returncode
        require_promise(exit_status == 4, "exit status 4 at the new replica, as at its primary", f"{exit_status=}")
