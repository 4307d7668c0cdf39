"""During a WAN cut, `follow --output-directory` at North blocks at a file whose `record-lost` North has replicated.

North has the whole finished dataset, so no purge can be pending. With --control the WAN stays up.
"""

import os
import subprocess

from two_site_scenarios import CODE_4_3_SITES, SMALL_DEVICES, damage_file, open_cluster, try_command
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/mx/p1/scan"
FOLLOW_TIMEOUT_S = 30


def test_follower_blocks_at_recorded_loss_during_wan_cut():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, output_directory):
        cluster.put_bytes(f"{DATASET_PATH}/first", b"first")
        cluster.cut_wan()
        content = os.urandom(400_000)
        cluster.put_bytes(f"{DATASET_PATH}/lost", content)
        damage_file(cluster, content)
        cluster.get_bytes(f"{DATASET_PATH}/lost", expected_status=1)
        cluster.run_command("admin", "record-lost", f"{DATASET_PATH}/lost", "--yes")
        cluster.put_bytes(f"{DATASET_PATH}/later", b"later")
        cluster.run_command("finish", DATASET_PATH)
        cluster.heal_wan()
        try_command(cluster, "follow", DATASET_PATH, site="north")  # Returns when North has the finish.
        if not IS_CONTROL:
            cluster.cut_wan()
        arguments = ("follow", DATASET_PATH, "--output-directory", output_directory)
        follower = cluster.start_command(*arguments, site="north", stderr=subprocess.PIPE)
        try:
            output, errors = follower.communicate(timeout=FOLLOW_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            follower.kill()
            output, errors = follower.communicate()
        require_promise(
            follower.returncode == 1 and b"later" in output,
            "the follower reports the loss, prints the later events and exits with 1",
            f"exit status {follower.returncode}, {output=}, {errors=}",
        )
