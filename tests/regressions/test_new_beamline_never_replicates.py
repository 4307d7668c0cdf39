"""A beamline with its own dataset_depth is added at the primary, written, and then added at North.

North has pinned the default depth by then. The files never replicate, and `get -r` at North calls an empty tree
complete. With --control North is reloaded before the first write.
"""

import json
import time

from two_site_scenarios import format_result, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

BEAMLINE_TABLE = '\n[[beamlines]]\nname = "tomo"\ndataset_depth = 4\n'
PATH = "/tomo/p1/sample/scan/frame"


def add_beamline(cluster, site):
    """Return the result of the reload."""
    with open(cluster.get_site_config(site), "a") as configuration:
        configuration.write(BEAMLINE_TABLE)
    return try_command(cluster, "admin", "reload", site=site)


def wait_for_beamline(cluster, site):
    cluster.wait_for_status(lambda status: "tomo" in json.dumps(status["beamlines"]), "status lists the beamline", site)


def test_new_beamline_never_replicates():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/d/f", b"other beamline")
        wait_until_remote_safe(cluster)
        for site in ("north", "primary") if IS_CONTROL else ("primary",):
            add_beamline(cluster, site).check_returncode()
            wait_for_beamline(cluster, site)
        if try_command(cluster, "put", "-", PATH, stdin=b"frame").returncode != 0:
            require_promise(True, "the file replicates or is refused", "it is refused")
            return
        time.sleep(8)
        download = try_command(cluster, "get", "-r", "/tomo", scratch_directory / "copy", "--json", site="north")
        is_download_right = download.returncode != 0 or json.loads(download.stdout)["file_count"] == 1
        reload_status = 0 if IS_CONTROL else add_beamline(cluster, "north").returncode
        wait = try_command(cluster, "wait", PATH, "--remote-safe", "--timeout", 30)
        print(format_result(try_command(cluster, "admin", "replication", site="north")))
        if wait.returncode != 0:
            print(format_result(try_command(cluster, "admin", "restart", "--timeout", 60, site="north")))
            wait = try_command(cluster, "wait", PATH, "--remote-safe", "--timeout", 15)
        got = (
            f"get -r at North has {format_result(download)}; North's reload exits with {reload_status}; "
            f"wait has {format_result(wait)}"
        )
        expected = "get -r at North has the file or exits with 4, and the file replicates once North lists the beamline"
        require_promise(is_download_right and wait.returncode == 0, expected, got)
