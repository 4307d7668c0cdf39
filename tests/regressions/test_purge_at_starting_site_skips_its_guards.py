"""`admin purge` takes the role from site.toml if it connects while the site starts, and then skips both of its guards.

With --control the command connects after the site has started.
"""

import socket
import subprocess
import time

from local_cluster import wait_until
from two_site_scenarios import format_result, lose_primary, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

SOURCE_PATH = "/mx/p1/incoming/frame"
START_DELAY_S = 2


def is_listening(server):
    host, _, port = server.address.rpartition(":")
    with socket.socket() as connection:
        return connection.connect_ex((host, int(port))) == 0


def require_refused_purge_after_power_loss(cluster):
    cluster.kill_site("north")
    servers = cluster.get_servers("north")
    early_count = len(servers) if IS_CONTROL else 2
    for server in servers[:early_count]:
        server.start_process()
    wait_until(lambda: is_listening(servers[0]), "the first server accepts connections")
    if IS_CONTROL:
        cluster.wait_for_status(lambda status: status["servers_up"] == len(servers), "all servers are up", "north")
    purge = cluster.start_command("admin", "purge", "/", "--yes", site="north", stderr=subprocess.STDOUT)
    time.sleep(START_DELAY_S)
    for server in servers[early_count:]:
        server.start_process()
    if cluster.is_wan_cut():
        cluster.confirm_history("north")
    output = purge.communicate(timeout=120)[0]
    restore = try_command(cluster, "restore", SOURCE_PATH, site="north")
    require_promise(
        (purge.returncode, restore.returncode) == (1, 0),
        "the purge is refused, and the file is restorable",
        f"purge has exit status {purge.returncode}: {output}; restore has {format_result(restore)}",
    )


def test_purge_at_starting_site_ignores_suspension():
    with open_cluster() as (cluster, _):
        cluster.put_bytes(SOURCE_PATH, b"frame")
        cluster.run_command("rm", SOURCE_PATH)
        wait_until_remote_safe(cluster)
        lose_primary(cluster)
        require_refused_purge_after_power_loss(cluster)


def test_purge_at_starting_site_purges_source_of_move():
    with open_cluster() as (cluster, _):
        cluster.put_bytes(SOURCE_PATH, b"frame")
        cluster.run_command("admin", "switch-roles", "north", "--yes")
        wait_until_remote_safe(cluster, "north")
        cluster.cut_wan()
        cluster.put_bytes("/mx/p1/sorted/frame", b"frame", site="north")
        cluster.run_command("rm", SOURCE_PATH, site="north")
        require_refused_purge_after_power_loss(cluster)
