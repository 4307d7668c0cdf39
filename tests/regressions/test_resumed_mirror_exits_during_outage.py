"""`follow --output-directory` exits with 1 if it starts during an outage in which one server answers.

That takes a directory of an earlier run. With --control the directory is new, and the follower waits.
"""

import time

from client_scenarios import open_cluster
from local_cluster import kill_servers_with_etcd_members
from site_checks import set_operation_timeout
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"
OUTAGE_DURATION_S = 15


def test_resumed_mirror_exits_during_outage():
    with open_cluster("--sites=1") as (cluster, work_directory):
        cluster.put_bytes(f"{DATASET}/first", b"first")
        arguments = ("follow", DATASET, "--output-directory", work_directory)
        if not IS_CONTROL:
            follower = cluster.start_command(*arguments)
            assert b"first" in follower.stdout.readline()
            follower.terminate()
            follower.wait()
        cluster.put_bytes(f"{DATASET}/second", b"second")
        cluster.run_command("finish", DATASET)
        set_operation_timeout(cluster, "5s")
        kill_servers_with_etcd_members(cluster.get_servers()[1:])
        time.sleep(3)  # The remaining server's shard leases end.
        follower = cluster.start_command(*arguments)
        time.sleep(OUTAGE_DURATION_S)
        cluster.start_cluster()
        exit_status = follower.wait(timeout=120)
        names = sorted(path.name for path in work_directory.iterdir())
        require_promise(
            (exit_status, names) == (0, ["first", "second"]),
            "the follower waits through the outage",
            f"exit_status={exit_status} names={names}",
        )
