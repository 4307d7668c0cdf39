"""A site restarts while another program keeps taking all space that is freed in its state directories.

With --control the directories are filled only once.
"""

import contextlib
import time

from core_scenarios import open_cluster
from site_checks import count_outcomes, set_operation_timeout
from test_full_state_directory import (
    CLUSTER_OPTIONS,
    fill_state_directories,
    keep_state_directories_full,
    mount_state_directories,
)
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

FILE_PATH = "/mx/p1/scan/frame"
REFILL_DURATION_S = 8  # The servers free their reserves meanwhile.
RESTART_COUNT = 4  # The first takeovers may fit into free pages of the etcd database.


@intermittent_known_issue
def test_restart_with_refilled_state_stops_reads():
    with open_cluster(*CLUSTER_OPTIONS, "--flash-size", "32MiB", "--disk-size", "128MiB") as cluster:
        servers = cluster.get_servers()
        with mount_state_directories(cluster, servers):
            cluster.put_bytes(FILE_PATH, b"frame")
            set_operation_timeout(cluster, "5s")
            fill_state_directories(servers)
            with contextlib.nullcontext() if IS_CONTROL else keep_state_directories_full(servers):
                time.sleep(REFILL_DURATION_S)
                for _ in range(RESTART_COUNT):
                    cluster.stop_cluster()
                    for server in servers:
                        server.start_process()
                    outcomes = count_outcomes(cluster, {FILE_PATH: b"frame"}, timeout_s=60 if IS_CONTROL else 15)
                    require_promise(outcomes == {"intact": 1}, "the file is intact", outcomes)
