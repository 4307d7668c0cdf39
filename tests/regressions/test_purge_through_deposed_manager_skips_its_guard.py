"""`admin purge` skips its check for moves if a deposed manager confirms that the site is standalone.

That server reaches neither etcd nor the others while the site becomes a primary. With --control it reaches them.
"""

import re

from local_cluster import kill_servers_with_etcd_members, run_paldera
from partition_scenarios import make_drop_rules
from server_faults import apply_filter_rules, get_group_id, mark_connections
from two_site_scenarios import erase_site, format_result, open_cluster, try_command, wait_for_role
from verdict import IS_CONTROL, require_promise

SOURCE_PATH = "/mx/p1/incoming/frame"
ATTEMPT_COUNT = 20  # Each asks a random server for the manager's status.


def start_standalone_site(cluster):
    """Replace the primary by an empty site without a peer, and return its servers. North stays down."""
    for site in ("north", "primary"):
        cluster.kill_site(site)
    erase_site(cluster, "primary")
    config_path = cluster.get_site_config()
    config_path.write_text(re.sub(r"(?m)^role = .*\n|^\[+peer.*\n(?:(?!\[).*\n)*", "", config_path.read_text()))
    mark_connections(cluster.get_servers())
    return [server.start_process(group=get_group_id(server)) for server in cluster.get_servers()]


def write_client_config(cluster, config_path, seed_server):
    config_text = cluster.get_client_config().read_text()
    config_path.write_text(re.sub(r"servers = \[[^]]*\]", f'servers = ["{seed_server.address}"]', config_text))
    config_path.chmod(0o600)


def test_purge_through_deposed_manager_purges_source_of_move():
    with open_cluster() as (cluster, scratch_directory):
        primary_config_text = cluster.get_site_config().read_text()
        servers = start_standalone_site(cluster)
        status = cluster.wait_for_status(lambda status: status["servers_up"] == len(servers), "all servers are up")
        cluster.put_bytes(SOURCE_PATH, b"frame")
        manager, *others = sorted(servers, key=lambda server: server.name != status["manager"])
        write_client_config(cluster, scratch_directory / "admin.toml", manager)
        write_client_config(cluster, cluster.get_client_config(), others[0])
        if not IS_CONTROL:
            apply_filter_rules(
                make_drop_rules([get_group_id(manager)], others)
                + make_drop_rules(list(map(get_group_id, others)), [manager])
            )
            cluster.wait_for_status(lambda status: status["servers_up"] == len(others), "the manager is replaced")
        cluster.get_site_config().write_text(primary_config_text)
        kill_servers_with_etcd_members(others[:1])
        others[0].start_process(group=get_group_id(others[0]))
        wait_for_role(cluster, "primary", "primary")
        cluster.put_bytes("/mx/p1/sorted/frame", b"frame")
        cluster.run_command("rm", SOURCE_PATH)
        for _ in range(ATTEMPT_COUNT):
            purge = run_paldera(
                "--config", scratch_directory / "admin.toml", "admin", "purge", "/", "--yes", expected_status=None
            )
            if purge.returncode == 0:
                break
        restore = try_command(cluster, "restore", SOURCE_PATH)
        apply_filter_rules("delete table inet paldera")
        require_promise(
            purge.returncode != 0 and restore.returncode == 0,
            "the purge is refused, and the file is restorable",
            f"purge has {format_result(purge)}; restore has {format_result(restore)}",
        )
