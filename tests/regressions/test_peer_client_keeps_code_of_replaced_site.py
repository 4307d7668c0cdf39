"""Servers keep the erasure code of a replaced peer site, so replication from the new site fails.

The roles were switched and switched back. North is lost, and a new North with the code 3+3 instead of 2+3 is filled
("Their codes ... are independent"). After a planned switch to it, a file is written. --control: the code stays 2+3.
"""

import random
import time

from local_cluster import is_process_running, kill_servers
from two_site_scenarios import (
    erase_site,
    format_result,
    open_cluster,
    try_command,
    update_role_settings,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise


def switch_roles(cluster, old_site, new_site):
    cluster.run_command("admin", "switch-roles", new_site, "--yes", "--timeout", 60, site=old_site)
    update_role_settings(cluster, new_site, old_site)


def test_peer_client_keeps_code_of_replaced_site():
    with open_cluster() as (cluster, _):
        switch_roles(cluster, "primary", "north")
        cluster.put_bytes("/b/p/scan/first", random.randbytes(1_000_000), site="north")
        switch_roles(cluster, "north", "primary")
        kill_servers(cluster.get_servers("north"))
        erase_site(cluster, "north")
        if not IS_CONTROL:
            cluster.replace_setting("north", "code", "3+3")
        cluster.start_cluster()
        time.sleep(8)
        wait_until_remote_safe(cluster)
        switch_roles(cluster, "primary", "north")
        cluster.put_bytes("/b/p/scan/second", random.randbytes(1_000_000), site="north")
        result = try_command(cluster, "wait", "/b/p/scan/second", "--remote-safe", "--timeout", 15, site="north")
        exited_names = [server.name for server in cluster.get_all_servers() if not is_process_running(server.pid)]
        require_promise(
            result.returncode == 0 and not exited_names,
            "the file becomes remote-safe",
            f"{format_result(result)}; exited servers: {exited_names}; "
            f"{format_result(try_command(cluster, 'admin', 'replication'))}",
        )
