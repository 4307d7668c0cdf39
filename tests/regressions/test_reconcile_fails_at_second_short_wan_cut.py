"""`admin reconcile` survives one WAN cut of 75 s, but fails at a second one, although it has advanced between them.

--control omits the second cut.
"""

import random
import subprocess
import time

from two_site_scenarios import open_cluster, snapshot_site, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

CUT_DURATION_S = 75


def test_reconcile_fails_at_second_short_wan_cut():
    with open_cluster("--wan-rate", "4MB/s") as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/scan/first", b"first")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        (scratch_directory / "frames").mkdir()
        for index in range(700):
            (scratch_directory / f"frames/{index}").write_bytes(random.randbytes(100_000))
        cluster.run_command("put", "-r", scratch_directory / "frames", "/b/p/scan/frames")
        wait_until_remote_safe(cluster, timeout_s=180)
        roll_back_primary()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"], "North has diverged", "north")
        command = cluster.start_command("admin", "reconcile", "/", "--yes", site="north", stderr=subprocess.PIPE)
        for interval_s in [4] if IS_CONTROL else [4, 15]:
            time.sleep(interval_s)
            assert command.poll() is None, command.communicate()
            cluster.cut_wan()
            time.sleep(CUT_DURATION_S)
            cluster.heal_wan()
        errors = command.communicate(timeout=200)[1].decode()
        require_promise(command.returncode == 0, "the reconciliation ends", repr(errors[-450:]))
