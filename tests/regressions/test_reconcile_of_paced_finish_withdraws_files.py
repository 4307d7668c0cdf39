"""`admin reconcile` discards North's files of a large staging dataset before the primary has finished it again.

The primary is rolled back to before the finish. The repeated finish stops at a quarter of the backlog limit, and
North replaces its history with that prefix. With --control the limit is so large that the finish has one phase.
"""

import os

from two_site_scenarios import (
    lose_primary,
    open_cluster,
    snapshot_site,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/mx/p1/analysis"
# A step of the finish ends after the first file. The second takes 2 s of the WAN's rate.
FILE_SIZES = {"a": 65 << 20, "b": 50 << 20}
MAX_ATTEMPT_COUNT = 3


def test_reconcile_of_paced_finish_withdraws_files():
    backlog_limit = "2GiB" if IS_CONTROL else "200MiB"
    with open_cluster("--backlog-limit", backlog_limit, "--wan-rate", "25MB/s") as (cluster, scratch_directory):
        contents = {f"{DATASET_PATH}/{name}": os.urandom(size) for name, size in FILE_SIZES.items()}
        cluster.run_command("stage", DATASET_PATH)
        for path, content in contents.items():
            cluster.put_bytes(path, content)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.run_command("finish", DATASET_PATH)
        wait_until_remote_safe(cluster)
        roll_back_primary()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"], "the dataset has diverged")
        for _ in range(MAX_ATTEMPT_COUNT):
            reconciliation = try_command(cluster, "admin", "reconcile", "/", "--yes", site="north")
            print(reconciliation.returncode, reconciliation.stdout, reconciliation.stderr[-300:])
            if reconciliation.returncode == 0:
                break
        reconciliation.check_returncode()
        lose_primary(cluster)
        reads = {path: try_command(cluster, "get", path, "-", site="north") for path in contents}
        failures = {path: read.stderr for path, read in reads.items() if read.stdout != contents[path]}
        require_promise(not failures, "the promoted site returns both files", failures)
