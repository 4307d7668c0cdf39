"""A `wait FILE --remote-safe` that began before the promotion exits with 0 after the rejoin, although the path now has
other bytes at both sites.

With --control the promoted site does not write that path.
"""

import subprocess
import time

from two_site_scenarios import open_cluster, wait_for_role, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/scan/frame"
CONTENT = b"written at the former primary"


def test_wait_succeeds_for_file_set_aside_by_rejoin():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/d/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.put_bytes(PATH, CONTENT)
        wait = cluster.start_command("wait", PATH, "--remote-safe", "--timeout", 60, stderr=subprocess.STDOUT)
        time.sleep(2)
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        if not IS_CONTROL:
            cluster.put_bytes(PATH, b"written at the promoted site", site="north")
        cluster.heal_wan()
        wait_for_role(cluster, "primary", "fenced")
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 60)
        wait_until_remote_safe(cluster, "north")
        wait.communicate(timeout=90)
        contents = [cluster.get_bytes(PATH, site=site) for site in ("primary", "north")]
        is_promise_kept = wait.returncode != 0 or contents == [CONTENT, CONTENT]
        expected = "wait exits with 0 only if both sites have the awaited file at its path"
        require_promise(is_promise_kept, expected, f"wait exits with {wait.returncode}; the path has {contents}")
