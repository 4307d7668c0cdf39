"""`admin purge` of version 0.1.0 purges the source of a move at an upgraded site, while North lacks the target.

With --control the current command line runs the purge.
"""

from operator_scenarios import NEW_PROGRAM, OLD_PROGRAM, describe_result, open_cluster, require_success, run_client
from verdict import IS_CONTROL, require_promise

SITE_OPTIONS = ("--servers", 6, "--code", "2+3", "--disks-per-server", 1, "--shards", 2)
SOURCE_PATH = "/mx/p1/incoming/frame"


def test_format_1_command_purges_source_of_move():
    with open_cluster(*SITE_OPTIONS) as cluster:
        require_success(run_client(cluster, "put", "-", SOURCE_PATH, stdin=b"frame"))
        require_success(run_client(cluster, "wait", SOURCE_PATH, "--remote-safe", "--timeout", 60))
        cluster.cut_wan()
        require_success(run_client(cluster, "put", "-", "/mx/p1/sorted/frame", stdin=b"frame"))
        require_success(run_client(cluster, "rm", SOURCE_PATH))
        program = NEW_PROGRAM if IS_CONTROL else OLD_PROGRAM
        purge = run_client(cluster, "admin", "purge", SOURCE_PATH, "--yes", program=program)
        restore = run_client(cluster, "restore", SOURCE_PATH)
        require_promise(
            (purge.returncode, restore.returncode) == (1, 0),
            "the purge is refused, and the source is restorable",
            f"purge has {describe_result(purge)}; restore has {describe_result(restore)}",
        )
