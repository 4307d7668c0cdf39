"""During a role switch, `wait --remote-safe` for a directory exits with 4 at the replica.

With --control the roles are not switched.
"""

import collections
import concurrent.futures
import threading
import time

from two_site_scenarios import open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

SITES = ("primary", "north")
SWITCH_COUNT = 16
DATASET = "/mx/p1/scan"


def test_directory_wait_fails_during_switch():
    with open_cluster() as (cluster, _), concurrent.futures.ThreadPoolExecutor(4) as pool:
        cluster.put_bytes(f"{DATASET}/frame", b"frame")
        wait_until_remote_safe(cluster)
        is_stopped = threading.Event()

        def count_outcomes(site):
            counts = collections.Counter()
            while not is_stopped.is_set():
                result = try_command(cluster, "wait", DATASET, "--remote-safe", "--timeout", 60, site=site)
                counts[result.returncode, result.stderr] += 1
            return counts

        waiters = [pool.submit(count_outcomes, site) for site in 2 * SITES]
        try:
            for index in range(SWITCH_COUNT):
                if not IS_CONTROL:
                    cluster.run_command("admin", "switch-roles", SITES[1 - index % 2], "--yes", site=SITES[index % 2])
                time.sleep(0.5)
        finally:
            is_stopped.set()
        counts = sum((waiter.result() for waiter in waiters), collections.Counter())
        require_promise({status for status, _ in counts} == {0}, "every wait exits with 0", dict(counts))
