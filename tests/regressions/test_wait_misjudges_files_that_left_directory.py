"""A running `wait --remote-safe` gives a wrong result after renames of the awaited files."""

import os
import random
import time

from history_scenarios import create_s3_client
from local_mount import open_mount
from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    SMALL_SITES,
    damage_file,
    format_result,
    lose_primary,
    open_cluster,
    try_command,
)
from verdict import IS_CONTROL, require_promise
from wait_scenarios import start_waits

DATASET = "/b/p/scan"
DIRECTORY = f"{DATASET}/incoming"
DEVICES = ("--flash-size", "128MiB", "--disk-size", "64MiB")


def test_wait_succeeds_for_purged_file_that_left_directory():
    """North has acknowledged the rename, so DIRECTORY has no pending event. --control: nothing is purged."""
    paths = [f"{DIRECTORY}/frame", f"{DATASET}/frame.tmp", f"{DATASET}/frame.h5"]
    with open_cluster("--wan-rate", "1MB/s", base_options=SMALL_SITES + DEVICES) as (cluster, _):
        cluster.run_command("mkdir", "-p", DIRECTORY)
        cluster.run_command("wait", "--remote-safe", "/b")
        with open_mount(cluster) as mount:
            usage = os.statvfs(mount.root)
        cluster.cut_wan()
        time.sleep(12)  # North's pending long poll must end, or it gets the layout from before the purge.
        content = random.randbytes(400_000)
        cluster.put_bytes(paths[0], content)
        get_wait_results = start_waits(cluster, DIRECTORY)
        cluster.run_command("mv", paths[0], paths[1])
        cluster.put_bytes(f"{DATASET}/later", random.randbytes(int(0.6 * usage.f_blocks * usage.f_frsize)))
        gateway = create_s3_client(cluster)
        assert gateway.send_request("PUT", paths[2], headers={"x-amz-copy-source": paths[1]}).status == 200
        assert gateway.send_request("DELETE", paths[1]).status == 204
        if not IS_CONTROL:
            cluster.run_command("admin", "purge", "--yes", DATASET)
        cluster.heal_wan()
        successes = get_wait_results()
        lose_primary(cluster)
        reads = [try_command(cluster, "get", path, "-", site="north") for path in paths]
        require_promise(
            not any(successes.values()) or any(read.stdout == content for read in reads),
            "the waits fail, or the promoted site has the bytes at one of the paths",
            f"successes={successes}; failed reads: {[format_result(read) for read in reads if read.returncode]}",
        )


def test_wait_succeeds_for_renamed_lost_deleted_file():
    """--control: the file is not renamed."""
    path = f"{DATASET}/frame"
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.run_command("mkdir", "-p", DATASET)
        cluster.run_command("wait", "--remote-safe", "/b")
        cluster.cut_wan()
        content = random.randbytes(400_000)
        cluster.put_bytes(path, content)
        get_wait_results = start_waits(cluster, path)
        final_path = path if IS_CONTROL else f"{path}.h5"
        if not IS_CONTROL:
            cluster.run_command("mv", path, final_path)
        damage_file(cluster, content)
        cluster.run_command("admin", "record-lost", "--yes", final_path)
        cluster.run_command("rm", final_path)
        cluster.heal_wan()
        successes = get_wait_results()
        require_promise(not any(successes.values()), "the waits for the lost file fail", f"successes={successes}")


def test_wait_fails_for_lost_file_outside_directory():
    """After 4,096 renames, RenamedTree contains every path. --control: 4,000 renames."""
    file_count = 4000 if IS_CONTROL else 4100
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, scratch_directory):
        for index in range(file_count):
            (scratch_directory / f"frame{index}").touch()
        cluster.run_command("put", "-r", scratch_directory, DIRECTORY)
        cluster.run_command("wait", "--remote-safe", "/b")
        cluster.cut_wan()
        content = random.randbytes(400_000)
        cluster.put_bytes(f"{DATASET}/unrelated", content)
        damage_file(cluster, content)
        cluster.run_command("admin", "record-lost", "--yes", f"{DATASET}/unrelated")
        cluster.put_bytes(f"{DIRECTORY}/last", b"last")
        with open_mount(cluster) as mount:
            get_wait_results = start_waits(cluster, DIRECTORY)
            for index in range(file_count):
                mount.get_path(f"{DIRECTORY}/frame{index}").rename(mount.get_path(f"{DATASET}/frame{index}"))
        cluster.heal_wan()
        successes = get_wait_results()
        require_promise(all(successes.values()), "the waits for intact files succeed", f"successes={successes}")
