"""A running `wait --remote-safe` for a file does not follow the copy that replaces it."""

import os
import random
import time

from history_scenarios import create_s3_client
from local_mount import open_mount
from two_site_scenarios import CODE_4_3_SITES, damage_file, format_result, lose_primary, open_cluster, try_command
from verdict import IS_CONTROL, require_promise
from wait_scenarios import start_waits

DATASET = "/b/p/scan"
SOURCE, TARGET = f"{DATASET}/frame.tmp", f"{DATASET}/frame.h5"
DEVICES = ("--flash-size", "128MiB", "--disk-size", "64MiB")


def test_wait_succeeds_for_purged_file_whose_copy_is_lost():
    """North skips the purged source of an S3 rename, and the target is recorded as lost. --control: no loss."""
    with open_cluster(base_options=CODE_4_3_SITES + DEVICES) as (cluster, _):
        cluster.run_command("mkdir", "-p", DATASET)
        cluster.run_command("wait", "--remote-safe", "/b")
        with open_mount(cluster) as mount:
            usage = os.statvfs(mount.root)
        cluster.cut_wan()
        time.sleep(12)  # North's pending long poll must end, or it gets the layout from before the purge.
        content = random.randbytes(400_000)
        cluster.put_bytes(SOURCE, content)
        get_wait_results = start_waits(cluster, SOURCE)
        gateway = create_s3_client(cluster)
        assert gateway.send_request("PUT", TARGET, headers={"x-amz-copy-source": SOURCE}).status == 200
        assert gateway.send_request("DELETE", SOURCE).status == 204
        cluster.run_command("admin", "purge", "--yes", DATASET)
        if not IS_CONTROL:
            damage_file(cluster, content)
            cluster.run_command("admin", "record-lost", "--yes", TARGET)
        cluster.put_bytes(f"{DATASET}/later", random.randbytes(int(0.6 * usage.f_blocks * usage.f_frsize)))
        cluster.heal_wan()
        successes = get_wait_results()
        lose_primary(cluster)
        reads = [try_command(cluster, "get", path, "-", site="north") for path in (SOURCE, TARGET)]
        require_promise(
            not any(successes.values()) or any(read.stdout == content for read in reads),
            "the waits fail, or the promoted site has the bytes at one of the paths",
            f"successes={successes}; failed reads: {[format_result(read) for read in reads if read.returncode]}",
        )
