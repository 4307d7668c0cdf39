"""Eight servers at m = 3 have one without an etcd member. While it is down, no other server can be evacuated.

The evacuation is accepted, but its etcd member is neither replaced nor removed. With --control no server is down.
"""

from core_scenarios import list_etcd_servers, open_cluster
from local_cluster import kill_servers
from operator_scenarios import describe_result, run_client
from verdict import IS_CONTROL, require_promise

SITE_OPTIONS = ("--sites", 1, "--servers", 8, "--code", "2+3", "--disks-per-server", 1, "--shards", 2)
DEVICE_OPTIONS = ("--flash-size", "64MiB", "--disk-size", "256MiB", "--repair-grace", "2s")


def test_dead_spare_server_blocks_evacuation():
    with open_cluster(*SITE_OPTIONS, *DEVICE_OPTIONS) as cluster:
        cluster.put_bytes("/mx/p1/scan/frame", b"frame")
        members = list_etcd_servers(cluster)
        if not IS_CONTROL:
            kill_servers([server for server in cluster.get_servers() if server not in members][-1:])
            cluster.wait_for_status(lambda status: status["servers_up"] == 7, "the spare server is down")
        name = members[1].name
        evacuation = run_client(cluster, "admin", "server", "evacuate", name, "--wait", "--timeout", 45)
        require_promise(evacuation.returncode == 0, "the evacuation ends", describe_result(evacuation, 600))
