"""While another follower is connected, North's feed reports remote_safe=true for a file that was deleted and purged.

Remote_safe is true only if what the event bound is still at its path. The control omits the other follower.
"""

import threading
import time

from guard_scenarios import open_cluster
from history_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"


def test_feed_replays_outdated_remote_safe():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "-p", DATASET)
        cluster.run_command("wait", "--remote-safe", DATASET)
        gateway = create_s3_client(cluster, "north")
        if not IS_CONTROL:
            threading.Thread(daemon=True, target=lambda: list(gateway.read_feed(DATASET))).start()
        time.sleep(2)
        cluster.put_bytes(f"{DATASET}/frame", b"first take")
        cluster.run_command("wait", "--remote-safe", DATASET)
        time.sleep(2)
        cluster.run_command("rm", f"{DATASET}/frame")
        cluster.run_command("admin", "purge", "--yes", DATASET)
        cluster.run_command("wait", "--remote-safe", DATASET)
        time.sleep(10)
        status = gateway.send_request("GET", f"{DATASET}/frame").status
        event = next(data for name, data in gateway.read_feed(DATASET) if name == "file")
        cluster.run_command("finish", DATASET)
        time.sleep(1)
        require_promise(
            not (event["remote_safe"]),
            "remote_safe=False for a purged file",
            f"remote_safe={event['remote_safe']}, GET status={status}",
        )
