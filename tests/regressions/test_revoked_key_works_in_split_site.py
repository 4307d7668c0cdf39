"""`key revoke` exits with 0 in a split site, and the revoked key keeps reading and deleting in the other part.

The servers of one shard are cut off from the others. Clients reach every server. With --control there is no partition.
The script needs root, for a network namespace of its own.
"""

import time

from local_cluster import make_key_variables, run_paldera
from partition_scenarios import (
    find_dataset_of_shard,
    get_cluster_options,
    heal_network,
    make_partition_rules,
    open_cluster,
    restart_with_connection_marks,
    write_client_config,
)
from server_faults import apply_filter_rules
from site_checks import set_operation_timeout, wait_until_protected
from verdict import IS_CONTROL, require_promise

SHARD = 1


def test_revoked_key_works_in_split_site():
    with open_cluster(*get_cluster_options(), "--shards", 2) as cluster:
        set_operation_timeout(cluster, "15s")
        restart_with_connection_marks(cluster)
        dataset = find_dataset_of_shard(cluster, SHARD)
        key = cluster.run_json_command("key", "create", "--read", "/tomo", "--write", "/tomo", "--delete", "/tomo")
        time.sleep(8)
        cluster.wait_until_settled()
        wait_until_protected(cluster)
        shard = cluster.run_json_lines_command("admin", "shards")[SHARD]
        names = {shard["leader"], *(chunk["server"] for chunk in shard["log_segments"][-1]["chunks"])}
        minority = [server for server in cluster.get_servers() if server.name in names]
        majority = [server for server in cluster.get_servers() if server.name not in names]
        admin_config = write_client_config(cluster, "majority.toml", majority)
        user_config = write_client_config(cluster, "minority.toml", minority)
        if not IS_CONTROL:
            apply_filter_rules(make_partition_rules(minority, majority))
        time.sleep(8)

        revocation = run_paldera("--config", admin_config, "key", "revoke", key["access_key"], expected_status=None)
        if revocation.returncode != 0:
            require_promise(
                True, "a failed revocation or a refused key", f"`key revoke` exited with {revocation.returncode}"
            )
            return
        time.sleep(20)
        statuses = {}
        for command in (("ls", dataset), ("mv", f"{dataset}/probe", f"{dataset}/moved"), ("rm", f"{dataset}/moved")):
            options = {"environment": make_key_variables(key), "expected_status": None}
            statuses[command[0]] = run_paldera("--config", user_config, *command, **options).returncode
        heal_network()
        wait_until_protected(cluster)
        file_status = cluster.run_command("stat", f"{dataset}/probe", expected_status=None).returncode
        got = f"`key revoke` exited with 0; 20 s later the key's exit statuses are {statuses}"
        got += f"; after the partition, `stat` of the file exits with {file_status}"
        require_promise(0 not in statuses.values(), "the revoked key is refused", got)
