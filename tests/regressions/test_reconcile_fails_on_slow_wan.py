"""On a WAN of 200 kB/s, a row of `admin reconcile` takes longer than an idle segment stays open.

With --control the WAN has 25 MB/s.
"""

import random
import subprocess

from two_site_scenarios import format_result, open_cluster, snapshot_site, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

RECONCILE_TIMEOUT_S = 100  # The coded rows need 25 s.


def test_reconcile_fails_on_slow_wan():
    contents = {f"/b/p/scan/frame{index}": random.randbytes(1_000_000) for index in range(2)}
    with open_cluster("--wan-rate", "25MB/s" if IS_CONTROL else "200kB/s") as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/scan/first", b"first")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        for path, content in contents.items():
            cluster.put_bytes(path, content)
        wait_until_remote_safe(cluster)
        roll_back_primary()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"], "North has diverged", "north")
        try:
            result = try_command(
                cluster, "admin", "reconcile", "/", "--yes", site="north", timeout_s=RECONCILE_TIMEOUT_S
            )
            failure = format_result(result) if result.returncode != 0 else ""
        except subprocess.TimeoutExpired:
            failure = "timeout"
        require_promise(not failure, f"`admin reconcile` exits with 0 within {RECONCILE_TIMEOUT_S} s", failure)
        assert all(cluster.get_bytes(path) == content for path, content in contents.items())
