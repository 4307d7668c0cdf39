"""The primary is rolled back during a WAN cut. It accepts other bytes at the path of a remote-safe file.

With --control the primary is not rolled back.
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


def test_rolled_back_primary_accepts_other_bytes():
    with open_cluster() as (cluster, scratch_directory):
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(FILE_PATH, b"first bytes")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        if not IS_CONTROL:
            roll_back_primary(confirms_history=False)
            set_operation_timeout(cluster, "primary", 5)
        write = try_command(cluster, "put", "-", FILE_PATH, stdin=b"other bytes")
        require_promise(write.returncode != 0, "a put of other bytes fails", format_result(write))
        if not IS_CONTROL:
            status = cluster.wait_for_status(lambda status: status["history_wait_seconds"] >= 30, "the alert is due")
            assert "history_unknown" in str(status["findings"])
