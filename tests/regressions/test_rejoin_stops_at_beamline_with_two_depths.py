"""After a promotion, both sites have written a beamline with different values of dataset_depth. The rejoin fails.

With --control the promoted site does not write the beamline.
"""

from two_site_scenarios import format_result, lose_primary, open_cluster, restart_lost_primary, try_command
from verdict import IS_CONTROL, require_promise

PATHS = ["/tomo/p1/sample/scan/frame", "/tomo/p1/other/scan/frame"]


def test_rejoin_stops_at_beamline_with_two_depths():
    with open_cluster() as (cluster, _):
        cluster.cut_wan()
        with open(cluster.get_site_config("primary"), "a") as configuration:
            configuration.write('\n[[beamlines]]\nname = "tomo"\ndataset_depth = 4\n')
        cluster.run_command("admin", "reload")
        cluster.wait_for_status(lambda status: "tomo" in str(status["beamlines"]), "status lists the beamline")
        cluster.put_bytes(PATHS[0], b"frame")
        if IS_CONTROL:
            cluster.put_bytes(PATHS[1], b"frame")
        lose_primary(cluster)
        if not IS_CONTROL:
            cluster.put_bytes(PATHS[1], b"frame", site="north")
        restart_lost_primary(cluster)
        rejoin = try_command(cluster, "admin", "rejoin", "--not-restored", "--yes", "--timeout", 100)
        wait = try_command(cluster, "wait", "/", "--remote-safe", "--timeout", 100, site="north")
        reads = [try_command(cluster, "get", "--no-redirect", path, "-") for path in PATHS]
        require_promise(
            all(result.returncode == 0 for result in (rejoin, wait, *reads)),
            "the rejoin succeeds, and the new replica has both files",
            [format_result(result) for result in (rejoin, wait, *reads)],
        )
