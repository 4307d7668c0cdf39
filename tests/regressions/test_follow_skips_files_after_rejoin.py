"""A `follow --output-directory` that runs across `admin rejoin` skips files without a message, and exits with 0.

With --control the follower starts after the rejoin.
"""

import subprocess
import time

from local_cluster import wait_until
from two_site_scenarios import open_cluster, wait_for_role, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/scan"
FRAME_COUNT = 3


def test_follow_skips_files_after_rejoin():
    with open_cluster() as (cluster, scratch_directory):
        output_directory = scratch_directory / "mirror"

        def start_follower():
            arguments = ("follow", DATASET, "--output-directory", output_directory)
            return cluster.start_command(*arguments, stderr=subprocess.STDOUT)

        cluster.put_bytes(f"{DATASET}/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        for index in range(FRAME_COUNT):
            cluster.put_bytes(f"{DATASET}/early{index}.tmp", b"early%d" % index)
            cluster.run_command("mv", f"{DATASET}/early{index}.tmp", f"{DATASET}/early{index}")
        if not IS_CONTROL:
            follower = start_follower()
            wait_until(
                (output_directory / f"early{FRAME_COUNT - 1}").exists, "the follower has caught up", timeout_s=30
            )
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        cluster.heal_wan()
        wait_for_role(cluster, "primary", "fenced")
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 60)
        wait_until_remote_safe(cluster, "north")
        if IS_CONTROL:
            follower = start_follower()
        time.sleep(2)
        for index in range(FRAME_COUNT + 1):
            cluster.put_bytes(f"{DATASET}/late{index}", b"late%d" % index, site="north")
        cluster.run_command("finish", DATASET, site="north")
        print(follower.communicate(timeout=90)[0].decode())

        stored_names = {
            row["path"].rpartition("/")[2] for row in cluster.run_json_lines_command("ls", DATASET, site="north")
        }
        missing_names = sorted(name for name in stored_names if not (output_directory / name).exists())
        got = f"follow exits with {follower.returncode}; the directory lacks {missing_names}"
        require_promise(
            follower.returncode != 0 or not missing_names, "the directory equals the dataset, or follow fails", got
        )
