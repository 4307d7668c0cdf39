"""After `mv` from an ordinary dataset into a staging dataset, the retention period purges the only copy at North.

The source of a move is not purged while its copy awaits replication. The control moves the file into an ordinary
dataset during a WAN cut, so that its copy also awaits replication.
"""

import os
import subprocess
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

SOURCE, TARGET = "/mx1/p1/raw/frame", "/mx1/p1/sorted/frame"


def test_move_into_staging_loses_only_remote_copy():
    with open_cluster("--retention=5s") as cluster, open_mount(cluster) as mount:
        cluster.put_bytes(SOURCE, os.urandom(100_000))
        cluster.run_command(*(["mkdir"] if IS_CONTROL else ["stage"]), os.path.dirname(TARGET))
        cluster.run_command("wait", "--remote-safe", SOURCE)
        if IS_CONTROL:
            cluster.cut_wan()
        subprocess.run(["mv", mount.get_path(SOURCE), mount.get_path(TARGET)], check=True, timeout=60)
        time.sleep(20)
        deleted = {
            site: len(cluster.run_json_lines_command("ls", "-r", "--deleted", "/mx1", site=site))
            for site in ("primary", "north")
        }
        cluster.cut_wan()
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        cluster.run_command("restore", SOURCE, site="north", expected_status=None)
        statuses = {
            path: cluster.run_command("get", path, "-", site="north", expected_status=None).returncode
            for path in (SOURCE, TARGET)
        }
        require_promise(
            0 in statuses.values(),
            "the promoted site returns or restores the file that was remote-safe",
            f"restorable file counts {deleted}; exit statuses of get at the promoted site {statuses}",
        )
