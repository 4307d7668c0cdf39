"""`status` reports open admission although fewer than k+m servers have a working disk, so that every write times out.

Two of eight servers lose their only disk. --control: they lose their only flash device instead.
"""

import os
import time

from local_cluster import destroy_device
from operator_scenarios import describe_result, run_client
from two_site_scenarios import CODE_4_3_SITES, SMALL_DEVICES, open_cluster
from verdict import IS_CONTROL, require_promise


def test_status_is_open_without_enough_disks():
    with open_cluster("--sites", 1, base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        for server in cluster.get_servers()[:2]:
            for device in server.flash_devices if IS_CONTROL else server.capacity_devices:
                destroy_device(device)
        cluster.wait_for_status(lambda status: status["failed_device_count"] >= 2, "the devices have failed")
        time.sleep(5)
        status = cluster.get_status()
        put = run_client(cluster, "put", "-", "/b/p/scan/frame", stdin=os.urandom(100_000), timeout_s=90)
        require_promise(
            put.returncode == 0 or (status["admission"], status["health"]) == ("refusing", "critical"),
            "the write succeeds, or status has admission=refusing and health=critical",
            f"admission={status['admission']} health={status['health']}; put: {describe_result(put)}",
        )
