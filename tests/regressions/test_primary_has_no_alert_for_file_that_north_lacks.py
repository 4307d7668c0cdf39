"""The primary's `status` shows neither a backlog nor a held-back dataset for a file that North has without its bytes.

The unreadable file lies directly in a proposal directory. With --control it lies in a dataset of its own.
"""

import os
import time

from two_site_scenarios import CODE_4_3_SITES, SMALL_DEVICES, damage_file, open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DAMAGED_PATH = "/b/p/scan1/frame" if IS_CONTROL else "/b/p/frame"


def test_primary_has_no_alert_for_file_that_north_lacks():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.put_bytes("/b/p/scan0/frame", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        content = os.urandom(400_000)
        cluster.put_bytes(DAMAGED_PATH, content)
        damage_file(cluster, content)
        cluster.put_bytes("/b/p/scan2/frame", b"later")
        cluster.heal_wan()
        cluster.wait_for_status(lambda status: status["held_back_datasets"], "North has an alert", "north", 90)
        time.sleep(20)
        status = cluster.get_status()
        held_back_paths = [dataset["path"] for dataset in status["held_back_datasets"]]
        require_promise(
            bool(held_back_paths),
            f"the primary names the dataset of {DAMAGED_PATH}, as North does",
            f"held_back_paths={held_back_paths} backlog_bytes={status['backlog_bytes']}",
        )
