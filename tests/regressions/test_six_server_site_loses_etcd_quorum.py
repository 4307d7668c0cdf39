"""At m = 3 with six servers, two failed state directories and one server crash end the etcd quorum.

The etcd processes of two servers are paused, as by a hung directory. With --control only one is.
"""

import os
import signal
import time

from core_scenarios import list_etcd_servers, open_cluster
from local_cluster import kill_servers, list_child_pids
from site_checks import count_outcomes, set_operation_timeout
from two_site_scenarios import SMALL_DEVICES, SMALL_SITES
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

FILES = {f"/mx/p1/scan{index}/frame": b"frame" for index in range(4)}


@intermittent_known_issue
def test_six_server_site_loses_etcd_quorum():
    with open_cluster(*SMALL_SITES, *SMALL_DEVICES, "--sites", 1) as cluster:
        for path, content in FILES.items():
            cluster.put_bytes(path, content)
        set_operation_timeout(cluster, "30s" if IS_CONTROL else "3s")
        crashed_server, *members = list_etcd_servers(cluster)
        for member in members[: 1 if IS_CONTROL else 2]:
            for pid in list_child_pids(member.pid):
                os.kill(pid, signal.SIGSTOP)
        kill_servers([crashed_server])
        time.sleep(2)
        outcomes = count_outcomes(cluster, FILES, 10)
        require_promise(set(outcomes) == {"intact"}, f"{len(FILES)} files intact", outcomes)
