"""`rejoin` does not return a file that the promoted site has published without its bytes.

The file was damaged and then stored again during a WAN cut. With --control it lies in a dataset of its own, so North
does not publish it without bytes.
"""

import os

from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    format_result,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/b/p/scan1/frame" if IS_CONTROL else "/b/p/frame"
LATER_PATH = "/b/p/scan2/frame"


def test_rejoin_omits_file_published_without_bytes():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.put_bytes("/b/p/scan0/frame", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        content = os.urandom(400_000)
        cluster.put_bytes(FILE_PATH, content)
        damage_file(cluster, content)
        cluster.get_bytes(FILE_PATH, expected_status=1)
        cluster.put_bytes(LATER_PATH, b"retake")
        cluster.heal_wan()
        try_command(cluster, "wait", LATER_PATH, "--remote-safe", "--timeout", 20)
        cluster.cut_wan()
        cluster.put_bytes(FILE_PATH, content)
        assert cluster.get_bytes(FILE_PATH) == content
        lose_primary(cluster)
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 60)
        wait = try_command(cluster, "wait", "/", "--remote-safe", "--timeout", 30, site="north")
        reads = [
            try_command(cluster, "get", "--no-redirect", FILE_PATH, "-", site=site) for site in ("north", "primary")
        ]
        require_promise(
            wait.returncode == 0 and all(read.stdout == content for read in reads),
            f"both sites return {FILE_PATH} at its path",
            f"{[(read.returncode, read.stderr) for read in reads]}; `wait / --remote-safe` has {format_result(wait)}",
        )
