"""A running `wait --remote-safe` for a dataset succeeds although North has skipped the bytes of an awaited file.

During a WAN cut the file is renamed through S3, which is a copy and a deletion, and the source is purged. The backlog
exceeds half of North's free capacity, so North acknowledges the source without its bytes, long before it has the copy.
The waits succeed, and the primary is lost. --control: nothing is purged, and North has the bytes.
"""

import os
import random

from history_scenarios import create_s3_client
from local_mount import open_mount
from two_site_scenarios import SMALL_SITES, format_result, lose_primary, open_cluster, try_command
from verdict import IS_CONTROL, require_promise
from wait_scenarios import start_waits

DATASET = "/b/p/scan"
SOURCE, TARGET = f"{DATASET}/frame.tmp", f"{DATASET}/frame.h5"
DEVICES = ("--flash-size", "128MiB", "--disk-size", "64MiB")


def test_wait_succeeds_for_skipped_purged_file():
    with open_cluster("--wan-rate", "1MB/s", base_options=SMALL_SITES + DEVICES) as (cluster, _):
        cluster.run_command("mkdir", "-p", DATASET)
        cluster.run_command("wait", "--remote-safe", "/b")
        with open_mount(cluster) as mount:
            usage = os.statvfs(mount.root)
        cluster.cut_wan()
        content = random.randbytes(400_000)
        cluster.put_bytes(SOURCE, content)
        get_wait_results = start_waits(cluster, DATASET)
        cluster.put_bytes(f"{DATASET}/later", random.randbytes(int(0.6 * usage.f_blocks * usage.f_frsize)))
        gateway = create_s3_client(cluster)
        assert gateway.send_request("PUT", TARGET, headers={"x-amz-copy-source": SOURCE}).status == 200
        assert gateway.send_request("DELETE", SOURCE).status == 204
        if not IS_CONTROL:
            cluster.run_command("admin", "purge", "--yes", DATASET)
        cluster.heal_wan()
        successes = get_wait_results()
        lose_primary(cluster)
        reads = [try_command(cluster, "get", path, "-", site="north") for path in (SOURCE, TARGET)]
        require_promise(
            not any(successes.values()) or any(read.stdout == content for read in reads),
            "the waits fail, or the promoted site has the bytes at one of the paths",
            f"successes={successes}; failed reads: {[format_result(read) for read in reads if read.returncode]}",
        )
