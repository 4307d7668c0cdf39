"""The WAN fails during `admin rejoin`. The promoted site then calls the unmerged files absent and their dataset
complete.

--control leaves the rejoin out.
"""

import json
import os
import time

from local_cluster import kill_servers
from two_site_scenarios import (
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/scan"
FILE_COUNT = 60
FILE_SIZE = 500_000
MAX_MERGE_WAIT_S = 15


def count_files(cluster):
    return sum(entry["type"] == "file" for entry in list_entries(cluster, "north", DATASET).values())


def test_interrupted_rejoin_calls_partial_dataset_complete():
    with open_cluster("--wan-rate", "2MB/s") as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/seed/f", b"seed")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        paths = [f"{DATASET}/frame{index:02}" for index in range(FILE_COUNT)]
        for path in paths:
            cluster.put_bytes(path, os.urandom(FILE_SIZE))
        lose_primary(cluster)
        cluster.run_command("stat", paths[-1], site="north", expected_status=4)
        restart_lost_primary(cluster)
        if not IS_CONTROL:
            rejoin = cluster.start_command("admin", "rejoin", "--not-restored", "--yes")
            deadline = time.monotonic() + MAX_MERGE_WAIT_S
            while count_files(cluster) == 0 and time.monotonic() < deadline:
                time.sleep(0.1)
        cluster.cut_wan()
        kill_servers(cluster.get_servers("primary"))
        if not IS_CONTROL:
            rejoin.kill()
        time.sleep(3)

        stored_paths = list_entries(cluster, "north", DATASET).keys() & set(paths)
        missing_paths = sorted(set(paths) - stored_paths)
        if not missing_paths:
            raise RuntimeError("the merge ended before the cut")
        stat_status = try_command(cluster, "stat", missing_paths[-1], site="north").returncode
        download = try_command(cluster, "get", "-r", DATASET, scratch_directory / "copy", "--json", site="north")
        is_complete = bool(download.stdout) and json.loads(download.stdout).get("complete", False)
        report = cluster.run_command("admin", "declare-primary-lost", "--yes", site="north").stdout.decode()
        got = (
            f"the promoted site has {len(stored_paths)} of {FILE_COUNT} acknowledged files; stat of a missing one "
            f"exits with {stat_status}; get -r exits with {download.returncode} and complete={is_complete}; "
            f"the loss report names the dataset: {DATASET in report}"
        )
        is_promise_kept = stat_status != 3 and download.returncode != 0 and not is_complete
        require_promise(
            is_promise_kept, "exit status 4 from stat and get -r until the dataset is merged or finished", got
        )
