"""Behind a full North, a full backlog that frees nothing keeps leaving its refusal, so writers can stall instead.

--control: the WAN is cut once the backlog is full.
"""

import os
import random
import subprocess
import threading
import time

from local_cluster import kill_servers
from two_site_scenarios import SMALL_DEVICES, open_cluster, try_command
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

BACKLOG_LIMIT_BYTES = 20_000_000
FILE_SIZES = (1000, 200_000, 900_000, 2_500_000)
SITES = ("--servers", 8, "--code", "4+3", "--disks-per-server", 1, "--shards", 4)


def write_files(cluster, dataset_path, is_stopped):
    while not is_stopped.wait(0.3):
        try_command(
            cluster, "put", "-", f"{dataset_path}/{time.time_ns()}", stdin=os.urandom(random.choice(FILE_SIZES))
        )


@intermittent_known_issue
def test_full_north_stalls_writers_without_refusal():
    with open_cluster("--backlog-limit", "20MB", "--failure-timeout", "500ms", base_options=SITES + SMALL_DEVICES) as (
        cluster,
        _,
    ):
        for server in cluster.get_servers("north"):  # Smaller blank disks replace North's.
            kill_servers([server])
            for size_bytes in (0, 48 << 20):
                os.truncate(server.capacity_devices[0], size_bytes)
            cluster.start_cluster()
        is_stopped = threading.Event()
        for index in range(24):
            threading.Thread(target=write_files, args=(cluster, f"/b/p/scan{index}", is_stopped), daemon=True).start()
        cluster.wait_for_status(lambda status: status["admission"] == "refusing", "North is full", "north", 40)
        time.sleep(10)
        is_stopped.set()
        if IS_CONTROL:
            cluster.cut_wan()
        backlog_bytes, admission_states = 0, []
        while len(admission_states) < 20:
            time.sleep(1)
            status = cluster.get_status()
            if status["backlog_bytes"] < backlog_bytes:
                admission_states.clear()
            backlog_bytes = status["backlog_bytes"]
            admission_states.append(status["admission"])
        assert backlog_bytes >= BACKLOG_LIMIT_BYTES, f"backlog_bytes={backlog_bytes}"
        try:
            result = try_command(cluster, "put", "-", "/b/p/scan0/new", stdin=os.urandom(20_000_000), timeout_s=15)
            outcome = f"exit status {result.returncode}"
        except subprocess.TimeoutExpired:
            outcome = "no result in 15 s"
        refusing_count = admission_states[5:].count("refusing")
        require_promise(
            refusing_count == 15 and outcome == "exit status 5",
            "a full backlog that has freed nothing for 5 s refuses new files",
            f"backlog_bytes={backlog_bytes} for 20 s; refusing in {refusing_count} of the last 15 samples;"
            f" health={status['health']}; put: {outcome}",
        )
