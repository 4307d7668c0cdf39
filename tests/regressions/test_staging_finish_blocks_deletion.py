"""A staging finish that waits for a full North cannot end, and its dataset cannot be deleted to free North."""

import os
import time

from local_mount import open_mount
from stress_scenarios import is_remote_safe, log_step, open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/processed"
OTHER_PATH = "/bl2/p2/scan/frame"
FILE_BYTES = 16 << 20
# The primary stores the bytes once, and North once for each link. North has room for about 28 of them.
LINK_COUNT = 4 if IS_CONTROL else 50
RECOVERY_TIMEOUT_S = 40


def test_staging_finish_blocks_deletion():
    with open_cluster(backlog_limit="400MB") as cluster:
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(f"{DATASET}/volume", os.urandom(FILE_BYTES))
        with open_mount(cluster) as mount:
            for index in range(LINK_COUNT):
                os.link(mount.get_path(f"{DATASET}/volume"), mount.get_path(f"{DATASET}/link{index:02}"))
        result = cluster.run_command("finish", DATASET, expected_status=None, timeout_s=150)
        log_step(f"finish: exit status {result.returncode} {result.stderr.decode().strip()}")
        log_step(f"North: {cluster.get_status('north')['capacity_committed_fraction']:.0%} of capacity")

        # The procedure of docs/replication.md, "A full North".
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while True:
            removal = cluster.run_command("rm", "-r", DATASET, expected_status=None)
            purge = cluster.run_command("admin", "purge", "--yes", "--force", DATASET, expected_status=None)
            first_error = removal.stderr.decode().partition("\n")[0]
            log_step(f"rm -r: exit status {removal.returncode} {first_error}; purge: {purge.stdout.decode().strip()}")
            time.sleep(15)
            level = cluster.get_status("north")["capacity_committed_fraction"]
            if level < 0.5 or time.monotonic() > deadline:
                break
        cluster.put_bytes(OTHER_PATH, os.urandom(100 << 20))
        is_replicated = is_remote_safe(cluster, OTHER_PATH, 40)
        require_promise(
            level < 0.5 and is_replicated,
            "rm -r and purge free North, and another beamline's file of 100 MiB becomes remote-safe",
            f"rm -r exit status {removal.returncode}, North at {level:.0%}, remote_safe={is_replicated}",
        )
