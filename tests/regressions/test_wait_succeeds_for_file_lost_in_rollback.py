"""A waiting `wait FILE --remote-safe` exits with 0 for a file that a rollback of the primary has removed.

Another file has taken its sequence number. With --control the primary restarts without a rollback.
"""

import subprocess
import time

from local_cluster import kill_servers
from two_site_scenarios import open_cluster, snapshot_site, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/d/frame"
CONTENT = b"the only copy"


def test_wait_succeeds_for_file_lost_in_rollback():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/d/first", b"first")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.cut_wan()
        cluster.put_bytes(PATH, CONTENT)
        wait = cluster.start_command("wait", PATH, "--remote-safe", "--timeout", 60, stderr=subprocess.STDOUT)
        time.sleep(2)
        if IS_CONTROL:
            kill_servers(cluster.get_servers())
            cluster.start_cluster()
        else:
            roll_back_primary()
        cluster.heal_wan()
        time.sleep(5)
        cluster.put_bytes("/b/p/d/other", b"other")
        wait.communicate(timeout=90)
        reads = [try_command(cluster, "get", PATH, "-", site=site) for site in ("primary", "north")]
        got = f"wait exits with {wait.returncode}; get at the two sites with {[read.returncode for read in reads]}"
        is_promise_kept = wait.returncode != 0 or all(read.stdout == CONTENT for read in reads)
        require_promise(is_promise_kept, "wait exits with 0 only if both sites have the file", got)
