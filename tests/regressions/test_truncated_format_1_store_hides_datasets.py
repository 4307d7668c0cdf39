"""Release 0.1.0 truncates a store among its dataset records. After the upgrade the later datasets are "not found".

With --control no store is damaged.
"""

from operator_scenarios import OLD_PROGRAM, open_cluster, run_client
from test_store_damage import SITE
from test_upgrade_keeps_truncated_format_1_store import upgrade_truncated_store
from verdict import require_promise

DATASET_COUNT = 400
DATASET_TABLE = b"D"
FILL_OPTIONS = ("--files", 4000, "--datasets", DATASET_COUNT, "--writers", 64, "--threads", 1)


def test_truncated_format_1_store_hides_datasets():
    with open_cluster(*SITE, program=OLD_PROGRAM) as cluster:
        upgrade_truncated_store(cluster, DATASET_TABLE, FILL_OPTIONS)
        exit_statuses = [run_client(cluster, "ls", f"/bl{index:02}/run").returncode for index in range(1, 15)]
        require_promise(3 not in exit_statuses, "no exit status 3", exit_statuses)
