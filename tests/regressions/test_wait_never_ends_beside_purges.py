"""`wait --remote-safe` for a dataset does not end while a writer replaces and purges files behind a bounded backlog.

Each extension of the wait becomes the next query's reached_targets, so files that were closed after the start count as
awaited, and their purges extend it again. --control: the files are deleted, and not purged.
"""

import os
import subprocess
import time

from two_site_scenarios import list_entries, open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/scan"
BACKLOG_FRAME_COUNT = 5


def test_wait_never_ends_beside_purges():
    with open_cluster("--wan-rate", "1MB/s") as (cluster, _):
        cluster.put_bytes(f"{DATASET}/checkpoint0", os.urandom(100))
        wait = None
        index = 0
        while wait is None or wait.poll() is None:
            index += 1
            cluster.put_bytes(f"{DATASET}/frame{index}", os.urandom(2_000_000))
            cluster.put_bytes(f"{DATASET}/checkpoint{index}", os.urandom(100))
            cluster.run_command("rm", f"{DATASET}/checkpoint{index - 1}")
            if not IS_CONTROL:
                cluster.run_command("admin", "purge", "--yes", DATASET)
            if index == BACKLOG_FRAME_COUNT:
                wait = cluster.start_command("wait", "--remote-safe", "--timeout", 120, DATASET, stderr=subprocess.PIPE)
                start_time = time.monotonic()
            if index > BACKLOG_FRAME_COUNT:
                cluster.run_command("wait", "--remote-safe", f"{DATASET}/frame{index - BACKLOG_FRAME_COUNT}")
        replicated_count = sum("/frame" in path for path in list_entries(cluster, "north", DATASET))
        require_promise(
            wait.returncode == 0,
            f"the wait that began after frame {BACKLOG_FRAME_COUNT} succeeds",
            f"exit status {wait.returncode} after {time.monotonic() - start_time:.0f} s: {wait.stderr.read()!r}; "
            f"North has {replicated_count} of {index} frames",
        )
