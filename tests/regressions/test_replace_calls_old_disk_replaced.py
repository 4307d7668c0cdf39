"""`admin device replace` exits with 0 and "was replaced" when the old, empty disk appears after its server's start.

The disk keeps its id and any evacuation mark. --control: the disk is present at the start.
"""

import json

from local_cluster import kill_servers
from operator_scenarios import SMALL_SITE, open_cluster
from verdict import IS_CONTROL, require_promise


def get_device_status(cluster, path):
    devices = cluster.run_json_command("status", "--devices")["servers"][0]["devices"]
    return next(device for device in devices if device["path"] == str(path))


def check_replacement_of_late_disk(is_evacuated):
    with open_cluster("--sites", 1, *SMALL_SITE) as cluster:
        server = cluster.get_servers()[0]
        disk = server.capacity_devices[0]
        if is_evacuated:
            cluster.run_command("admin", "device", "evacuate", server.name, disk, "--wait", "--timeout", 60)
        old_id = get_device_status(cluster, disk)["id"]
        kill_servers([server])
        if not IS_CONTROL:
            disk.rename(disk.with_suffix(".absent"))
        cluster.start_cluster()
        if not IS_CONTROL:
            cluster.wait_for_status(lambda status: status["failed_device_count"] == 1, "the disk is absent")
        command = cluster.start_command("admin", "device", "replace", server.name, disk, "--json", "--timeout", 15)
        lines = [command.stdout.readline()]
        if not IS_CONTROL:
            disk.with_suffix(".absent").rename(disk)
        states = [json.loads(line)["state"] for line in lines + command.stdout.readlines()]
        device = get_device_status(cluster, disk)
        require_promise(
            "replaced" not in states,
            "the command waits for a blank device",
            f"{states=}, exit status {command.wait()}; {old_id=} id={device['id']} evacuating={device['evacuating']}",
        )


def test_replace_calls_old_disk_replaced():
    check_replacement_of_late_disk(is_evacuated=True)


def test_replace_calls_unused_disk_replaced():
    check_replacement_of_late_disk(is_evacuated=False)
