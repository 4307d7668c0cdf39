"""`admin purge` skips both of its guards if its map comes from a server that has missed the change of roles.

That server cannot reach the others during the promotion or the switch, but clients reach it. With --control it can.
"""

import re

from local_cluster import kill_servers_with_etcd_members, run_paldera
from partition_scenarios import make_drop_rules
from server_faults import apply_filter_rules, get_group_id, mark_connections
from two_site_scenarios import format_result, lose_primary, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

SOURCE_PATH = "/mx/p1/incoming/frame"


def wait_for_server_count(cluster, count):
    cluster.wait_for_status(lambda status: status["servers_up"] == count, f"{count} servers are up", "north", 40)


def isolate_first_server(cluster, scratch_directory):
    """Return a client configuration whose only seed is that server of North."""
    servers = cluster.get_servers("north")
    group_ids = list(map(get_group_id, servers))
    kill_servers_with_etcd_members(servers)
    mark_connections(servers)
    for server in servers:
        server.start_process(group=get_group_id(server))
    wait_for_server_count(cluster, len(servers))
    wait_until_remote_safe(cluster)
    if not IS_CONTROL:
        apply_filter_rules(make_drop_rules(group_ids[:1], servers[1:]) + make_drop_rules(group_ids[1:], servers[:1]))
        wait_for_server_count(cluster, len(servers) - 1)
    config_path = scratch_directory / "admin.toml"
    config_text = cluster.get_client_config("north").read_text()
    config_path.write_text(re.sub(r"servers = \[[^]]*\]", f'servers = ["{servers[0].address}"]', config_text))
    config_path.chmod(0o600)
    # The other commands must not get their map from the isolated server.
    cluster.get_client_config("north").write_text(config_text.replace(servers[0].address, servers[1].address))
    return config_path


def require_refused_purge(cluster, config_path):
    purge = run_paldera("--config", config_path, "admin", "purge", "/", "--yes", expected_status=None)
    restore = try_command(cluster, "restore", SOURCE_PATH, site="north")
    apply_filter_rules("delete table inet paldera")
    require_promise(
        purge.returncode != 0 and restore.returncode == 0,
        "the purge is refused, and the file is restorable",
        f"purge has {format_result(purge)}; restore has {format_result(restore)}",
    )


def test_purge_through_isolated_server_ignores_suspension():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes(SOURCE_PATH, b"frame")
        cluster.run_command("rm", SOURCE_PATH)
        config_path = isolate_first_server(cluster, scratch_directory)
        lose_primary(cluster)
        require_refused_purge(cluster, config_path)


def test_purge_through_isolated_server_purges_source_of_move():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes(SOURCE_PATH, b"frame")
        config_path = isolate_first_server(cluster, scratch_directory)
        cluster.run_command("admin", "switch-roles", "north", "--yes", "--timeout", 40)
        wait_until_remote_safe(cluster, "north")
        cluster.cut_wan()
        cluster.put_bytes("/mx/p1/sorted/frame", b"frame", site="north")
        cluster.run_command("rm", SOURCE_PATH, site="north")
        require_refused_purge(cluster, config_path)
