"""`admin device replace` calls a disk that is absent since its server started empty, and then replaced when it returns.

--control: the disk is present at the start.
"""

import json
import os

from local_cluster import kill_servers
from operator_scenarios import SMALL_SITE, open_cluster, run_client
from two_site_scenarios import empty_device
from verdict import IS_CONTROL, require_promise


def test_replace_releases_absent_disk():
    with open_cluster("--sites", 1, *SMALL_SITE) as cluster:
        for index in range(8):
            cluster.put_bytes(f"/b/p/scan{index}/frame", os.urandom(16_000_000))
        cluster.wait_until_drained()
        server = cluster.get_servers()[0]
        devices = cluster.run_json_command("status", "--devices")["servers"][0]["devices"]
        chunk_counts = {device["path"]: device["chunk_count"] for device in devices}
        disk = max(server.capacity_devices, key=lambda path: chunk_counts[str(path)])
        assert chunk_counts[str(disk)] > 0
        kill_servers([server])
        if not IS_CONTROL:
            disk.rename(disk.with_suffix(".absent"))
        cluster.start_cluster()
        if not IS_CONTROL:
            cluster.wait_for_status(lambda status: status["failed_device_count"] == 1, "the disk is absent")
            evacuation = run_client(cluster, "admin", "device", "evacuate", server.name, disk, "--wait")
            require_promise(evacuation.returncode == 1, "`evacuate --wait` fails", str(evacuation))
        command = cluster.start_command("admin", "device", "replace", server.name, disk, "--json", "--timeout", 120)
        expected_states = ["evacuated", "replaced"] if IS_CONTROL else ["failed", "evacuated", "replaced"]
        for expected_state in expected_states:
            state = json.loads(command.stdout.readline())["state"]
            require_promise(state == expected_state, f"state={expected_state}", f"state={state}")
            if state == "failed":
                disk.with_suffix(".absent").rename(disk)
            elif state == "evacuated":
                empty_device(disk)
        assert command.wait(timeout=30) == 0
