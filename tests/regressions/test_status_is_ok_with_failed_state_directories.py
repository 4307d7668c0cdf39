"""`status` and the metrics say ok, and "survives any host and 2 disks", after state directories have failed.

A state directory counts as one disk (docs/guarantees.md). Two of them fail here: the directory is replaced by a
regular file, so that every operation in it fails as on a dead volume. Both servers keep running.
With --control two capacity disks fail instead.
"""

import os
import shutil
import time
import urllib.request

from operator_scenarios import SMALL_SITE, open_cluster, read_server_log, run_client
from verdict import IS_CONTROL, require_promise

OBSERVATION_DURATION_S = 30


def test_status_is_ok_with_failed_state_directories():
    with open_cluster(*SMALL_SITE, "--sites", 1, "--repair-grace", "15m") as cluster:
        for index in range(16):
            cluster.put_bytes(f"/mx/p/d{index}/f", os.urandom(10_000))
        health_values = set()
        for name in ("primary-02", "primary-06"):
            server = cluster.get_server(name)
            if IS_CONTROL:
                os.truncate(server.capacity_devices[0], 0)
            else:
                shutil.rmtree(server.state_directory, ignore_errors=True)
                shutil.rmtree(server.state_directory, ignore_errors=True)
                server.state_directory.touch()
        time.sleep(10)
        for index in range(OBSERVATION_DURATION_S // 3):
            cluster.put_bytes(f"/mx/p/d{index}/g", os.urandom(10_000))
            status = cluster.get_status()
            health_values.add(status["health"])
            time.sleep(3)
        print(run_client(cluster, "status").stdout.decode())
        print("primary-06 logs:", read_server_log(cluster, "primary-06").splitlines()[-1])
        with urllib.request.urlopen(
            cluster.get_server("primary-06").status_endpoint + "/metrics", timeout=10
        ) as response:
            lines = response.read().decode().splitlines()
        print([line for line in lines if line.startswith(("paldera_health{", "paldera_survivable_disks"))])
        require_promise(
            health_values != {"ok"},
            "health is warning or critical while two disks are failed",
            f"health={sorted(health_values)}, findings={len(status['findings'])}, "
            f"disks_after_host_loss={status['domains']['disks_after_host_loss']}",
        )
