"""At m = 3, two failed state directories and one server crash stop the shards.

docs/sizing.md promises promise 1 "at m = 3" with k+3 hosts, which needs seven etcd members: 2m-1 = 5 survive
two failures and not three. Two state directories are ext4 loop mounts that start to return EIO, which needs root.
The crashed server stays down. With --control only one state directory fails.
"""

import contextlib
import os
import time

from core_scenarios import fail_file_system, get_cluster_options, open_cluster, open_state_file_system
from local_cluster import kill_servers
from site_checks import count_outcomes, set_operation_timeout, wait_until_protected
from verdict import IS_CONTROL, require_promise


def test_three_parity_site_loses_etcd_quorum():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster, contextlib.ExitStack() as mounts:
        set_operation_timeout(cluster, "5s")
        cluster.stop_cluster()
        cluster.replace_setting("primary", "etcd_replacement_delay", "5m")  # The default outside a local cluster.
        failing_servers = cluster.get_servers()[3:5]
        for server in failing_servers:
            mounts.enter_context(open_state_file_system(cluster, server))
        cluster.start_cluster()
        files = {f"/tomo/p1/scan/frame{index}": os.urandom(100_000) for index in range(3)}
        for path, content in files.items():
            cluster.put_bytes(path, content)
        wait_until_protected(cluster)

        for server in failing_servers[: 1 if IS_CONTROL else 2]:
            fail_file_system(server.state_directory)
        time.sleep(5)
        kill_servers([cluster.get_servers()[1]])
        time.sleep(5)
        outcomes = count_outcomes(cluster, files, 45)
        write = cluster.run_command("put", "-", "/tomo/p1/scan/new", stdin=b"new", expected_status=None)
        members = cluster.run_command("admin", "etcd-members", expected_status=None, timeout_s=90)
    got = f"{outcomes}, put exited with {write.returncode}; {members.stderr.decode().strip()}"
    require_promise(set(outcomes) == {"intact"}, f"{len(files)} files intact", got)
