"""`admin reconcile` sets aside every file of an open dataset whose name once belonged to a finished dataset.

With --control the earlier dataset was removed without a finish.
"""

from two_site_scenarios import format_result, open_cluster, snapshot_site, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/mx/p1/scan"
FILE_PATH = f"{DATASET_PATH}/frame2"
CONTENT = b"written after the copy"


def test_reconcile_sets_aside_files_of_retaken_dataset():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes(f"{DATASET_PATH}/bad_frame", b"first acquisition")
        if not IS_CONTROL:
            cluster.run_command("finish", DATASET_PATH)
        cluster.run_command("rm", "-r", DATASET_PATH)
        wait_until_remote_safe(cluster)
        cluster.put_bytes(f"{DATASET_PATH}/frame1", b"second acquisition")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(FILE_PATH, CONTENT)
        wait_until_remote_safe(cluster)
        roll_back_primary()
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"], "the dataset has diverged")
        print(cluster.run_command("admin", "reconcile", "/", "--yes", site="north").stdout.decode())
        read = try_command(cluster, "get", FILE_PATH, "-")
        require_promise(read.stdout == CONTENT, f"{FILE_PATH} is at its own path", format_result(read))
