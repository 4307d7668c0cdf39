"""A site whose state directories are full, and have lost their reserves, serves no reads after a restart.

With --control the servers keep their reserves.
"""

from core_scenarios import open_cluster
from site_checks import count_outcomes, set_operation_timeout
from test_full_state_directory import (
    CLUSTER_OPTIONS,
    assert_site_recovered,
    fill_state_directories,
    free_state_directories,
    mount_state_directories,
)
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx/p1/scan/frame"


def test_restart_without_reserve_stops_reads():
    with open_cluster(*CLUSTER_OPTIONS, "--flash-size", "32MiB", "--disk-size", "128MiB") as cluster:
        servers = cluster.get_servers()
        with mount_state_directories(cluster, servers):
            cluster.put_bytes(FILE_PATH, b"frame")
            cluster.stop_cluster()
            for server in () if IS_CONTROL else servers:
                (server.state_directory / "reserve").write_bytes(b"")
            fill_state_directories(servers)
            for server in servers:
                server.start_process()
            set_operation_timeout(cluster, "5s")
            outcomes = count_outcomes(cluster, {FILE_PATH: b"frame"}, timeout_s=60)
            require_promise(outcomes == {"intact": 1}, "the file is intact", outcomes)

            free_state_directories(cluster, servers)
            assert_site_recovered(cluster, {FILE_PATH: b"frame"})
