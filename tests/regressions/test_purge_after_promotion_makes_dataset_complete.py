"""At a promoted site, a retention purge turns "may have existed" into "not found" without an operator's `finish`.

The primary had restored the file in a finished dataset before it was lost. With --control purges stay suspended.
"""

import time

from two_site_scenarios import open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/scan"
PATH = f"{DATASET}/frame2"
RETENTION_S = 20


def test_purge_after_promotion_makes_dataset_complete():
    with open_cluster("--retention", f"{RETENTION_S}s") as (cluster, _):

        def get_exit_statuses():
            commands = (("stat", PATH), ("verify", DATASET))
            return {command[0]: try_command(cluster, *command, site="north").returncode for command in commands}

        cluster.put_bytes(f"{DATASET}/frame1", b"frame 1")
        cluster.put_bytes(PATH, b"frame 2")
        cluster.run_command("finish", DATASET)
        cluster.run_command("rm", PATH)
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.run_command("restore", PATH)
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        assert get_exit_statuses() == {"stat": 4, "verify": 4}
        if not IS_CONTROL:
            cluster.run_command("admin", "resume-purges", "--yes", site="north")
        time.sleep(RETENTION_S + 8)
        exit_statuses = get_exit_statuses()
        require_promise(set(exit_statuses.values()) == {4}, "exit status 4 until `finish`", str(exit_statuses))
