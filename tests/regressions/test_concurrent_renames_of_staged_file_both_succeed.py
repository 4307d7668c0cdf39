"""Two mounts rename one staged file to the same name at once, and both succeed. --control: the targets differ."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from local_mount import open_mount
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

DATASET = "/b/p/analysis"
ROUND_COUNT = 300


def try_rename(mount, source, target, delay_s=0.0):
    time.sleep(delay_s)
    try:
        os.rename(mount.get_path(source), mount.get_path(target))
    except OSError:
        return False
    return True


@intermittent_known_issue
def test_concurrent_renames_of_staged_file_both_succeed():
    with open_cluster("--sites", 1) as (cluster, _), ThreadPoolExecutor(2) as executor:
        cluster.run_command("mkdir", "-p", "/b/p")
        cluster.run_command("stage", DATASET)
        double_success_count = 0
        with open_mount(cluster) as first_mount, open_mount(cluster) as second_mount:
            for index in range(ROUND_COUNT):
                source, target = f"{DATASET}/directory{index}/source", f"{DATASET}/target{index}"
                cluster.put_bytes(source, b"")
                second_target = f"{target}.other" if IS_CONTROL else target
                first = executor.submit(try_rename, first_mount, source, target)
                second = executor.submit(try_rename, second_mount, source, second_target, index % 10 * 0.0002)
                double_success_count += all([first.result(), second.result()])
        require_promise(double_success_count == 0, "at most one rename of a file succeeds", f"{double_success_count=}")
