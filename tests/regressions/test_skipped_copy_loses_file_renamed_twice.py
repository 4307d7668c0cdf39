"""North destroys its only copy of a remote-safe file that was renamed twice through S3 within one dataset.

A rename through S3 is a copy and a deletion, and a purge follows each one during a WAN cut. The backlog exceeds half of
North's free capacity, so North skips the bytes of the purged second name, and then applies the purge of the first,
before it has the third. The primary is lost. --control: no second purge, so North skips nothing.
"""

import os
import random
import time

from history_scenarios import create_s3_client
from local_cluster import wait_until
from local_mount import open_mount
from two_site_scenarios import SMALL_SITES, format_result, list_entries, lose_primary, open_cluster, try_command
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/scan"
PATHS = [f"{DATASET}/{name}" for name in ("first", "second", "third")]
DEVICES = ("--flash-size", "128MiB", "--disk-size", "64MiB")


def rename_object(cluster, source, target):
    gateway = create_s3_client(cluster)
    assert gateway.send_request("PUT", target, headers={"x-amz-copy-source": source}).status == 200
    assert gateway.send_request("DELETE", source).status == 204


def test_skipped_copy_loses_file_renamed_twice():
    with open_cluster("--wan-rate", "1MB/s", base_options=SMALL_SITES + DEVICES) as (cluster, _):
        content = random.randbytes(400_000)
        cluster.put_bytes(PATHS[0], content)
        cluster.run_command("wait", "--remote-safe", "/b")
        with open_mount(cluster) as mount:
            usage = os.statvfs(mount.root)
        cluster.cut_wan()
        # North's pending long poll must end, or it gets the second file's layout from before its purge.
        time.sleep(12)
        rename_object(cluster, PATHS[0], PATHS[1])
        cluster.run_command("admin", "purge", "--yes", DATASET)
        cluster.put_bytes(f"{DATASET}/marker", b"")
        cluster.put_bytes(f"{DATASET}/later", random.randbytes(int(0.6 * usage.f_blocks * usage.f_frsize)))
        rename_object(cluster, PATHS[1], PATHS[2])
        if not IS_CONTROL:
            print(format_result(try_command(cluster, "admin", "purge", "--yes", DATASET)))
        cluster.heal_wan()
        wait_until(lambda: f"{DATASET}/marker" in list_entries(cluster, "north"), "North has the first purge", 60)
        lose_primary(cluster)
        restore = try_command(cluster, "restore", PATHS[0], site="north")
        paths = sorted({*PATHS, *list_entries(cluster, "north")})
        reads = {path: try_command(cluster, "get", path, "-", site="north") for path in paths}
        require_promise(
            any(read.stdout == content for read in reads.values()),
            "the promoted site has the bytes at some path, or can restore them",
            f"restore: {format_result(restore)}; "
            f"failed reads: {[format_result(reads[path]) for path in PATHS if reads[path].returncode]}",
        )
