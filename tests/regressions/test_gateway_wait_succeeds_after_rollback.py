"""`wait DATASET --remote-safe --endpoint` and Python's wait succeed although a rollback has removed the awaited file.

Both reconnect to the restarted gateway and send only the path, so they wait for what the dataset holds then. The native
command is run beside them for comparison. With --control the primary restarts without a rollback.
"""

import os
import subprocess
import sys
import time

from local_cluster import PALDERA, kill_servers, make_key_variables
from s3_scenarios import get_admin_key, get_endpoint
from two_site_scenarios import open_cluster, snapshot_site, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/d"
PATH = f"{DATASET}/frame"
CONTENT = b"the only copy"
PYTHON_PROGRAM = f"import paldera; print(flush=True); paldera.wait_until_remote_safe('{DATASET}', timeout_s=60)"


def test_gateway_wait_succeeds_after_rollback():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes(f"{DATASET}/first", b"first")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.cut_wan()
        cluster.put_bytes(PATH, CONTENT)
        variables = {"PALDERA_ENDPOINT": get_endpoint(cluster), **make_key_variables(get_admin_key(cluster))}
        arguments = ["wait", DATASET, "--remote-safe", "--timeout", "60"]
        waits = {
            "native": cluster.start_command(*arguments),
            "endpoint": subprocess.Popen([PALDERA, *arguments], env=os.environ | variables),
            "python": subprocess.Popen(
                [sys.executable, "-c", PYTHON_PROGRAM], env=os.environ | variables, stdout=subprocess.PIPE
            ),
        }
        waits["python"].stdout.readline()  # The interpreter can take seconds to start.
        time.sleep(2)
        if IS_CONTROL:
            kill_servers(cluster.get_servers())
            cluster.start_cluster()
        else:
            roll_back_primary()
        cluster.heal_wan()
        exit_statuses = {name: wait.wait(90) for name, wait in waits.items()}
        reads = [try_command(cluster, "get", PATH, "-", site=site) for site in ("primary", "north")]
        got = f"the waits exit with {exit_statuses}; get at the two sites with {[read.returncode for read in reads]}"
        is_promise_kept = 0 not in exit_statuses.values() or all(read.stdout == CONTENT for read in reads)
        require_promise(is_promise_kept, "a wait exits with 0 only if both sites have the file", got)
