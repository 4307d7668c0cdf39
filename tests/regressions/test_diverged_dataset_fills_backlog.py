"""One diverged dataset counts as backlog with all of its replicated bytes, so the primary refuses every beamline.

--control: the dataset is smaller than backlog_limit.
"""

import random
import time

from two_site_scenarios import format_result, open_cluster, snapshot_site, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

FRAME_COUNT = 2 if IS_CONTROL else 12


def create_diverged_dataset(cluster, scratch_directory):
    cluster.put_bytes("/tomo/p/other/first", b"first")
    for index in range(FRAME_COUNT):
        cluster.put_bytes(f"/b/p/scan/frame{index}", random.randbytes(5_000_000))
        wait_until_remote_safe(cluster)
    roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
    cluster.put_bytes("/b/p/scan/last", random.randbytes(1_000_000))
    wait_until_remote_safe(cluster)
    roll_back_primary()
    cluster.wait_for_status(lambda status: status["diverged_dataset_count"], "the primary has diverged")
    time.sleep(10)


def test_diverged_dataset_fills_backlog():
    with open_cluster("--backlog-limit", "50MB") as (cluster, scratch_directory):
        create_diverged_dataset(cluster, scratch_directory)
        put = try_command(cluster, "put", "-", "/tomo/p/other/second", stdin=b"second")
        reconciliation = try_command(cluster, "admin", "reconcile", "/", "--yes", site="north")
        require_promise(
            (put.returncode, reconciliation.returncode) == (0, 0),
            "other datasets continue, and the reconciliation ends",
            f"put has {format_result(put)}; reconcile has {format_result(reconciliation)}",
        )


def test_diverged_dataset_fills_backlog_of_new_manager():
    with open_cluster("--backlog-limit", "50MB") as (cluster, scratch_directory):
        create_diverged_dataset(cluster, scratch_directory)
        cluster.cut_wan()
        cluster.kill_site("primary")
        cluster.start_cluster()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"], "the manager has the shard's summary")
        time.sleep(10)
        put = try_command(cluster, "put", "-", "/tomo/p/other/second", stdin=b"second")
        require_promise(put.returncode == 0, "other datasets continue", format_result(put))
