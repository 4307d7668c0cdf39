"""North's site.toml lists a beamline without the dataset_depth that the primary gives it, which the manual allows.

After `admin switch-roles` North compares its file with the adopted depth again. The runbook's reload fails, and a
server that restarts exits. With --control North's file has the primary's dataset_depth.
"""

import time

from local_cluster import is_process_running, kill_servers
from operator_scenarios import read_server_log, start_server
from two_site_scenarios import format_result, open_cluster, try_command, wait_for_role, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

BEAMLINE_TABLE = '\n[[beamlines]]\nname = "tomo"\n'
DEPTH_SETTING = "dataset_depth = 4\n"
PATH = "/tomo/p1/sample/scan/frame"


def add_beamline(cluster, site, table):
    with open(cluster.get_site_config(site), "a") as configuration:
        configuration.write(table)
    cluster.run_command("admin", "reload", site=site)
    cluster.wait_for_status(lambda status: "tomo" in str(status["beamlines"]), "status lists the beamline", site)


def test_replica_depth_setting_stops_site_after_switch():
    with open_cluster() as (cluster, _):
        add_beamline(cluster, "primary", BEAMLINE_TABLE + DEPTH_SETTING)
        add_beamline(cluster, "north", BEAMLINE_TABLE + (DEPTH_SETTING if IS_CONTROL else ""))
        cluster.put_bytes(PATH, b"frame")
        wait_until_remote_safe(cluster)
        cluster.run_command("admin", "switch-roles", "north", "--yes")
        wait_for_role(cluster, "north", "primary")
        cluster.replace_setting("primary", "role", "replica")
        cluster.replace_setting("north", "role", "primary")
        reload = try_command(cluster, "admin", "reload", site="north")
        server = cluster.get_servers("north")[-1]
        kill_servers([server])
        process = start_server(cluster, server.name)
        time.sleep(10)
        require_promise(
            reload.returncode == 0 and is_process_running(process.pid),
            "the new primary reloads, and its killed server starts again",
            f"reload has {format_result(reload)}; exit status of the server={process.poll()}, "
            f"its last line: {read_server_log(cluster, server.name).splitlines()[-1]}",
        )
