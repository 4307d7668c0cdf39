"""A disk that is absent when its server starts loses its evacuation mark, and receives chunks again.

The disk was evacuated, and `evacuate --wait` has said that it can be pulled. Its server restarts, and the disk appears
3 s later. --control: the disk is present at the start.
"""

import os
import time

from local_cluster import kill_servers
from operator_scenarios import SMALL_SITE, open_cluster, wait_until_protected
from verdict import IS_CONTROL, require_promise


def test_late_disk_cancels_its_evacuation():
    with open_cluster("--sites", 1, *SMALL_SITE) as cluster:
        server = cluster.get_servers()[0]
        disk = server.capacity_devices[0]
        cluster.run_command("admin", "device", "evacuate", server.name, disk, "--wait", "--timeout", 60)
        kill_servers([server])
        if not IS_CONTROL:
            disk.rename(disk.with_suffix(".absent"))
        cluster.start_cluster()
        time.sleep(3)
        if not IS_CONTROL:
            disk.with_suffix(".absent").rename(disk)
        cluster.wait_for_status(lambda status: status["failed_device_count"] == 0, "the disk is attached", timeout_s=60)
        wait_until_protected(cluster)
        for index in range(8):
            cluster.put_bytes(f"/b/p/scan{index}/frame", os.urandom(16_000_000))
        time.sleep(5)
        devices = cluster.run_json_command("status", "--devices")["servers"][0]["devices"]
        device = next(device for device in devices if device["path"] == str(disk))
        require_promise(
            device["evacuating"] and device["chunk_count"] == 0,
            "the evacuated disk stays marked and empty",
            f"evacuating={device['evacuating']} chunk_count={device['chunk_count']}",
        )
