"""North is rolled back during a WAN cut, and returns the former bytes of a name that was deleted and written again.

With --control North is not rolled back.
"""

from two_site_scenarios import (
    format_result,
    open_cluster,
    set_operation_timeout,
    snapshot_site,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx/p1/scan/frame"


def test_rolled_back_north_serves_old_bytes_during_wan_cut():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes(FILE_PATH, b"old bytes")
        wait_until_remote_safe(cluster)
        roll_back_north = snapshot_site(cluster, "north", scratch_directory / "snapshot")
        cluster.run_command("rm", FILE_PATH)
        wait_until_remote_safe(cluster)
        cluster.put_bytes(FILE_PATH, b"new bytes")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        if not IS_CONTROL:
            roll_back_north()
            set_operation_timeout(cluster, "north", 12)
        read = try_command(cluster, "get", "--no-redirect", FILE_PATH, "-", site="north")
        require_promise(
            read.stdout == b"new bytes" or read.returncode in (1, 4), "the new bytes, or an error", format_result(read)
        )
