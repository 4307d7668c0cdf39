"""The fenced site is destroyed during `admin rejoin`, and the promoted site gets a new second site.

With --control the fenced site is destroyed before `admin rejoin` starts.
"""

import os

from local_cluster import kill_servers, wait_until
from two_site_scenarios import (
    erase_site,
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_for_contact,
    wait_for_role,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/scan/frame"
MARKER_PATH = "/b/p/late/marker"


def test_interrupted_rejoin_leaves_acknowledgements():
    with open_cluster("--wan-rate", "1MB/s") as (cluster, _):
        cluster.put_bytes(PATH, os.urandom(100_000))
        cluster.put_bytes("/b/p/late/first", b"first")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        cluster.cut_wan()
        cluster.put_bytes(MARKER_PATH, b"marker")
        cluster.put_bytes("/b/p/late/large", os.urandom(30_000_000))
        lose_primary(cluster)
        restart_lost_primary(cluster)
        if not IS_CONTROL:
            rejoin = cluster.start_command("admin", "rejoin", "--not-restored", "--yes")
            wait_until(lambda: MARKER_PATH in list_entries(cluster, "north"), "the rejoin has merged MARKER_PATH")
            rejoin.kill()
        kill_servers(cluster.get_servers("primary"))
        erase_site(cluster, "primary")
        assert cluster.get_status("north")["role"] == "promoted"
        cluster.run_command("admin", "resume-purges", "--yes", site="north")
        for dataset in ("/b/p/scan", "/b/p/late"):
            cluster.run_command("finish", dataset, "--aborted", site="north")
        for directory in ("/b/p", "/b", "/"):
            cluster.run_command("finish", directory, site="north")
        assert not cluster.run_json_command("stat", PATH, site="north")["remote_safe"]
        cluster.replace_setting("north", "role", "primary")
        cluster.run_command("admin", "restart", site="north")
        wait_for_role(cluster, "north", "primary")
        is_remote_safe = cluster.run_json_command("stat", PATH, site="north")["remote_safe"]
        result = try_command(cluster, "wait", PATH, "--remote-safe", "--timeout", 2, site="north")
        require_promise(
            not is_remote_safe and result.returncode != 0,
            "a file that only one site has is not remote-safe",
            f"{is_remote_safe=}, wait has {format_result(result)}",
        )
