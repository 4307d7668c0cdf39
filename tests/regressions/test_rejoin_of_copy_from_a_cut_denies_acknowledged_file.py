"""The lost primary is restored from a copy that was made after the last contact of the sites, and rejoins.

North then reports an acknowledged file as absent. With --control the primary returns with its current directories.
"""

from two_site_scenarios import (
    format_result,
    open_cluster,
    restart_lost_primary,
    snapshot_site,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx/p1/scan/second"


def test_rejoin_of_copy_from_a_cut_denies_acknowledged_file():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/mx/p1/scan/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(FILE_PATH, b"second")
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        if not IS_CONTROL:
            roll_back_primary()
        restart_lost_primary(cluster)
        rejoin = cluster.run_command("admin", "rejoin", "--yes", expected_status=1)
        assert b"--not-restored" in rejoin.stderr, format_result(rejoin)
        read = try_command(cluster, "get", FILE_PATH, "-", site="north")
        require_promise(
            read.stdout == b"second" or read.returncode == 4, "the file, or exit status 4", format_result(read)
        )
        cluster.run_command("admin", "declare-primary-lost", "--finish-directories", "--yes", site="north")
        cluster.run_command("finish", "/mx/p1/scan", "--aborted", site="north")
        cluster.run_command("admin", "rejoin", "--yes")
