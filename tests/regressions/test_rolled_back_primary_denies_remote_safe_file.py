"""The primary is rolled back during a WAN cut. It reports a remote-safe file as absent.

With --control the primary is not rolled back.
"""

from two_site_scenarios import (
    format_result,
    open_cluster,
    snapshot_site,
    try_command,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx/p1/scan/frame"


def test_rolled_back_primary_denies_remote_safe_file():
    with open_cluster() as (cluster, scratch_directory):
        wait_for_contact(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(FILE_PATH, b"first bytes")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        if not IS_CONTROL:
            roll_back_primary(confirms_history=False)
        read = try_command(cluster, "get", FILE_PATH, "-")
        require_promise(
            read.stdout == b"first bytes" or read.returncode == 4, "the file, or exit status 4", format_result(read)
        )
        cluster.confirm_history()
        cluster.put_bytes("/mx/p2/scan/frame", b"ingest continues")
