"""A remote-safe file is moved to another dataset, and North gets only the deletion. North is promoted, and lost when
the rejoin has made its peer the replica. That site has discarded the target. Unless its own deletion has a
move_target, its promotion does not copy the source to /reconciled, and an ordinary purge destroys the last copy.

With --control North is lost after the rejoin has ended and the files are remote-safe.
"""

import os
import signal
import time

from two_site_scenarios import (
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_for_contact,
    wait_until,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

SOURCE_PATH = "/b/p/raw/frame"
TARGET_PATH = "/b/p/archive/frame"
BACKLOG_PATH = "/b/p/archive/backlog"


def fail_wan_at_rejoin_commit(cluster):
    emulator_pid = int((cluster.directory / "wan" / "emulator.pid").read_text().split()[0])
    logs = [open(server.state_directory.parent / "server.log", "rb") for server in cluster.get_servers()]
    rejoin = cluster.start_command("admin", "rejoin", "--not-restored", "--yes")
    deadline = time.monotonic() + 90
    while not any(b"has handed the primary role" in log.read() for log in logs):
        assert time.monotonic() < deadline
    os.kill(emulator_pid, signal.SIGKILL)
    rejoin.kill()


def test_promotion_during_rejoin_purges_source_of_move():
    with open_cluster("--wan-rate", "2MB/s") as (cluster, _):
        content = os.urandom(3_000_000)
        cluster.put_bytes(SOURCE_PATH, content)
        cluster.put_bytes("/b/p/archive/first", b"first")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        # North publishes a dataset's files in order, so this file holds TARGET_PATH back for 30 s.
        cluster.put_bytes(BACKLOG_PATH, os.urandom(60_000_000))
        cluster.put_bytes(TARGET_PATH, content)
        cluster.run_command("rm", SOURCE_PATH)
        wait_until(lambda: SOURCE_PATH not in list_entries(cluster, "north"), "North has the deletion")
        cluster.cut_wan()
        assert TARGET_PATH not in list_entries(cluster, "north")
        cluster.run_command("rm", BACKLOG_PATH)  # The rejoin need not copy it.
        cluster.run_command("admin", "purge", BACKLOG_PATH, "--force", "--yes")
        assert "Restored" in lose_primary(cluster)
        restart_lost_primary(cluster)
        if IS_CONTROL:
            cluster.run_command("admin", "rejoin", "--not-restored", "--yes")
            wait_until_remote_safe(cluster, "north")
        else:
            fail_wan_at_rejoin_commit(cluster)
        report = lose_primary(cluster, "north", "primary")
        cluster.run_command("admin", "resume-purges", "--yes")
        for path in ("/b/p/raw", "/b/p/archive"):
            cluster.run_command("finish", path, "--aborted")
        purge = try_command(cluster, "admin", "purge", "/b/p/raw", "--yes")
        paths = [path for path in list_entries(cluster, "primary") if path.endswith("/frame")]
        require_promise(
            paths or purge.returncode != 0, "a copy of the moved file remains", f"{report=}, {purge.stdout=}"
        )
