"""The lost primary is restored from an older copy and rejoins. North then reports an acknowledged file as absent.

With --control the primary returns with its current directories, and rejoins with --not-restored.
"""

from two_site_scenarios import (
    format_result,
    open_cluster,
    restart_lost_primary,
    snapshot_site,
    try_command,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx/p1/scan/second"


def test_rejoin_of_older_copy_denies_acknowledged_file():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/mx/p1/scan/first", b"first")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.cut_wan()
        cluster.put_bytes(FILE_PATH, b"second")
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        if not IS_CONTROL:
            roll_back_primary()
        restart_lost_primary(cluster)
        if IS_CONTROL:
            cluster.run_command("admin", "rejoin", "--yes", "--not-restored")
        else:
            rejoin = cluster.run_command("admin", "rejoin", "--yes", expected_status=1)
            assert b"older copy" in rejoin.stderr, format_result(rejoin)
        read = try_command(cluster, "get", FILE_PATH, "-", site="north")
        require_promise(
            read.stdout == b"second" or read.returncode == 4, "the file, or exit status 4", format_result(read)
        )
