"""A file whose path has the maximum of 64 components cannot be set aside, and blocks `admin rejoin` permanently.

With --control the path has 60 components.
"""

from two_site_scenarios import (
    format_result,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/d" + "/x" * (56 if IS_CONTROL else 60) + "/f"


def test_long_path_blocks_rejoin():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/d/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.put_bytes(PATH, b"late")
        lose_primary(cluster)
        cluster.run_command("finish", "/b/p/d", "--aborted", site="north")
        restart_lost_primary(cluster)
        rejoin = try_command(cluster, "admin", "rejoin", "--not-restored", "--yes", "--timeout", 60)
        if rejoin.returncode != 0:
            for arguments in (("rm", PATH), ("admin", "record-lost", PATH, "--yes")):
                print(format_result(try_command(cluster, *arguments)))
            rejoin = try_command(cluster, "admin", "rejoin", "--not-restored", "--yes", "--timeout", 60)
        got = format_result(rejoin).replace("/x" * 56, "/x...").replace("\n", " ")
        require_promise(
            rejoin.returncode == 0, "rejoin succeeds, at the latest after rm or record-lost of the file", got
        )
