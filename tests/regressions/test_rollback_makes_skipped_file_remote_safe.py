"""The primary is restored from a copy in which a file that was later recorded as lost is intact.

North has published that file without bytes, and a second damaged file holds back the event of `record-lost`. The
file becomes remote-safe all the same. With --control `record-lost` is not run.
"""

import os
import shutil
import time

from local_cluster import copy_sparse, wait_until
from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    list_entries,
    lose_primary,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

FIRST_PATH = "/b/p/scan/frame1"
SECOND_PATH = "/b/p/scan/frame2"
# An earlier rollback is reported as a divergence.
ROLLBACK_DELAY_S = 17


def test_rollback_makes_skipped_file_remote_safe():
    with open_cluster("--wan-rate", "25MB/s", base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, scratch):
        cluster.put_bytes("/b/p/scan/frame0", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        contents = {path: os.urandom(400_000) for path in (FIRST_PATH, SECOND_PATH)}
        for path, content in contents.items():
            cluster.put_bytes(path, content)
        cluster.kill_site("primary")
        copy_sparse(cluster.directory / "primary", scratch / "snapshot")
        cluster.start_cluster()
        cluster.wait_until_drained()
        assert FIRST_PATH not in list_entries(cluster, "north")
        for path, content in contents.items():
            damage_file(cluster, content)
            cluster.run_command("get", path, os.devnull, expected_status=1)
        cluster.heal_wan()
        if not IS_CONTROL:
            cluster.run_command("admin", "record-lost", FIRST_PATH, "--yes")
            wait_until(lambda: FIRST_PATH in list_entries(cluster, "north"), f"North lists {FIRST_PATH}")
        time.sleep(ROLLBACK_DELAY_S)
        cluster.kill_site("primary")
        shutil.rmtree(cluster.directory / "primary")
        shutil.move(scratch / "snapshot", cluster.directory / "primary")
        cluster.start_cluster()
        assert cluster.get_bytes(FIRST_PATH) == contents[FIRST_PATH]
        wait = try_command(cluster, "wait", FIRST_PATH, "--remote-safe", "--timeout", 30)
        lose_primary(cluster)
        read = try_command(cluster, "get", FIRST_PATH, "-", site="north")
        require_promise(
            wait.returncode != 0 or read.stdout == contents[FIRST_PATH],
            f"the promoted North returns the remote-safe file {FIRST_PATH}",
            f"wait: exit status {wait.returncode}; get: exit status {read.returncode}: {read.stderr!r}",
        )
