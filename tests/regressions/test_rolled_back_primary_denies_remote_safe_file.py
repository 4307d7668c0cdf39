"""The primary is rolled back during a WAN cut. It reports a remote-safe file as absent, and accepts other bytes for it.

With --control the primary is not rolled back.
"""

from two_site_scenarios import open_cluster, snapshot_site, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, known_issue, require_promise

FILE_PATH = "/mx/p1/scan/frame"


@known_issue
def test_rolled_back_primary_denies_remote_safe_file():
    with open_cluster() as (cluster, scratch_directory):
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(FILE_PATH, b"first bytes")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        if not IS_CONTROL:
            roll_back_primary()
        read = try_command(cluster, "get", FILE_PATH, "-")
        write = try_command(cluster, "put", "-", FILE_PATH, stdin=b"other bytes")
        require_promise(
            read.returncode != 3 and write.returncode != 0,
            "get does not exit with 3, and a put of other bytes fails",
            f"exit status of get={read.returncode}, put={write.returncode}",
        )
