"""Three of five etcd directories are rolled back, and a server without a member is dead.

The site does not restart if it stopped before either other directory had recorded the last update as committed.
With --control that server starts too.
"""

import shutil
import time

from core_scenarios import list_etcd_servers, open_cluster
from local_cluster import copy_sparse, wait_until
from site_checks import count_outcomes, set_operation_timeout
from two_site_scenarios import SMALL_DEVICES, SMALL_SITES
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

FILE_PATH = "/mx/p1/scan/frame"
STALE_QUORUM_TEXT = "etcd has lost updates"


def check_restart_with_stale_quorum(stop_delay_s):
    with open_cluster(*SMALL_SITES, *SMALL_DEVICES, "--sites", 1) as cluster:
        members = list_etcd_servers(cluster)
        stale_members, current_members = members[:3], members[3:]
        cluster.stop_cluster()
        for member in stale_members:
            copy_sparse(member.state_directory / "etcd", member.state_directory.with_name("old-etcd"))
        cluster.start_cluster()
        cluster.put_bytes(FILE_PATH, b"frame")
        time.sleep(stop_delay_s)
        cluster.stop_cluster()
        for member in stale_members:
            shutil.rmtree(member.state_directory / "etcd")
            member.state_directory.with_name("old-etcd").rename(member.state_directory / "etcd")
            member.start_process()
        wait_until(lambda: all(STALE_QUORUM_TEXT in item.read_log() for item in stale_members), "they stop", 90)
        member_names = {member.name for member in members}
        other_servers = [server for server in cluster.get_servers() if server.name not in member_names]
        for server in current_members + (other_servers if IS_CONTROL else []):
            server.start_process()
        set_operation_timeout(cluster, "5s")
        outcomes = count_outcomes(cluster, {FILE_PATH: b"frame"}, 60 if IS_CONTROL else 15)
        require_promise(outcomes == {"intact": 1}, "the file is intact", outcomes)


@intermittent_known_issue
def test_dead_server_blocks_replacing_stale_quorum():
    check_restart_with_stale_quorum(stop_delay_s=0)
