"""A beamline with its own dataset_depth is added and written during a WAN cut. Then the primary is lost, and returns.

The promoted site has never copied the depth. `admin rejoin` creates the beamline there with the default depth, and then
fails at its first dataset, also when it is repeated. With --control the WAN is cut after North has copied the depth.
"""

import time

from two_site_scenarios import (
    format_result,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

BEAMLINE_TABLE = '\n[[beamlines]]\nname = "tomo"\ndataset_depth = 4\n'
PATH = "/tomo/p1/sample/scan/frame"


def add_beamline(cluster, site):
    with open(cluster.get_site_config(site), "a") as configuration:
        configuration.write(BEAMLINE_TABLE)
    return try_command(cluster, "admin", "reload", site=site)


def test_depth_added_during_wan_cut_blocks_rejoin():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/d/f", b"other beamline")
        wait_until_remote_safe(cluster)
        if not IS_CONTROL:
            cluster.cut_wan()
        add_beamline(cluster, "primary").check_returncode()
        cluster.wait_for_status(lambda status: "tomo" in str(status["beamlines"]), "status lists the beamline")
        if IS_CONTROL:
            cluster.wait_for_status(lambda status: "tomo" in str(status["beamlines"]), "North lists it", "north")
            cluster.cut_wan()
        cluster.put_bytes(PATH, b"frame")
        lose_primary(cluster)
        restart_lost_primary(cluster)
        rejoin = try_command(cluster, "admin", "rejoin", "--not-restored", "--yes", "--timeout", 40)
        if rejoin.returncode != 0:
            print("first rejoin:", format_result(rejoin))
            time.sleep(3)
            print("reload of North with the depth:", format_result(add_beamline(cluster, "north"))[:200])
            time.sleep(5)
            rejoin = try_command(cluster, "admin", "rejoin", "--not-restored", "--yes", "--timeout", 40)
        read = try_command(cluster, "get", PATH, "-", site="north")
        require_promise(
            rejoin.returncode == 0 and read.stdout == b"frame",
            "rejoin succeeds, and the promoted site has the file",
            f"rejoin has {format_result(rejoin)}; get at North has {format_result(read)}",
        )
