"""A dataset that a writer finished at the promoted site stays unsealed after the rejoin.

During any later WAN cut, the replica cannot call it complete. With --control an admin key finishes it.
"""

from local_cluster import make_key_variables
from two_site_scenarios import (
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    update_role_settings,
    wait_for_role,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/b/p/scan2"


def test_dataset_stays_unsealed_after_rejoin():
    with open_cluster() as (cluster, output_directory):
        cluster.put_bytes("/b/p/scan1/frame", b"first")
        wait_until_remote_safe(cluster)
        lose_primary(cluster)
        key = cluster.run_json_command("key", "create", "--read", "/b/p", "--write", "/b/p", site="north")
        options = {} if IS_CONTROL else {"environment": make_key_variables(key)}
        cluster.put_bytes(f"{DATASET_PATH}/frame", b"frame", site="north", **options)
        cluster.run_command("finish", DATASET_PATH, site="north", **options)
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes")
        wait_for_role(cluster, "north", "primary")
        update_role_settings(cluster, "north", "primary")
        wait_until_remote_safe(cluster, "north")
        cluster.cut_wan()
        commands = [("get", "-r", DATASET_PATH, output_directory), ("stat", f"{DATASET_PATH}/absent")]
        statuses = [try_command(cluster, *command, site="primary").returncode for command in commands]
        require_promise(statuses == [0, 3], "get -r and stat at the replica exit with [0, 3]", statuses)
