"""A client that connects to a server which has not joined its site takes the role from that server's site.toml.

After a role switch, `wait --remote-safe` at the replica then fails with the usage error "this site has no replica". The
server stays in that state because it cannot reach the others. With --control it is not restarted.
"""

from local_cluster import kill_servers_with_etcd_members, run_paldera, wait_until
from partition_scenarios import (
    get_cluster_options,
    make_partition_rules,
    open_cluster,
    restart_with_connection_marks,
    write_client_config,
)
from server_faults import apply_filter_rules, get_group_id
from two_site_scenarios import format_result, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan1"


def test_client_takes_role_from_starting_server():
    with open_cluster(*get_cluster_options(site_count=2)) as cluster:
        restart_with_connection_marks(cluster)
        cluster.start_cluster()
        cluster.put_bytes(f"{DATASET}/a.h5", b"replicated")
        cluster.run_command("admin", "switch-roles", "north", "--yes")
        wait_until_remote_safe(cluster, "north")
        cluster.cut_wan()
        cluster.put_bytes(f"{DATASET}/b.h5", b"unreplicated", site="north")

        *other_servers, server = cluster.get_servers()
        if not IS_CONTROL:
            kill_servers_with_etcd_members([server])
            apply_filter_rules(make_partition_rules([server], other_servers))
            server.start_process(group=get_group_id(server))
        options = ("--timeout", 3, "--config", write_client_config(cluster, "one-server.toml", [server]))

        def wait_for_dataset():
            result = run_paldera("wait", DATASET, "--remote-safe", *options, expected_status=None)
            return None if b"configured servers answered" in result.stderr else result

        result = wait_until(wait_for_dataset, f"{server.name} accepts connections", 60)
        require_promise(result.returncode == 4, "exit status 4, because b.h5 is unreplicated", format_result(result))
