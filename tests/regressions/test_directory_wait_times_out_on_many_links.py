"""A gateway's wait with a short timeout never succeeds for a remote-safe directory that has many links.

The key's pacing admits 2,000 links per second, and each request starts the search again. --control has 100 links."""

import concurrent.futures
import time

import paldera
from guard_scenarios import create_key, open_cluster
from local_mount import open_mount
from s3_scenarios import get_endpoint
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"
DIRECTORY_COUNT = 50
LINKS_PER_DIRECTORY = 2 if IS_CONTROL else 100
WAIT_COUNT = 8


def test_directory_wait_times_out_on_many_links():
    with open_cluster() as cluster, concurrent.futures.ThreadPoolExecutor(DIRECTORY_COUNT) as pool:
        cluster.put_bytes(f"{DATASET}/frame", b"frame")
        key = create_key(cluster, "--read", "/mx1/p1")
        connection = paldera.Connection(get_endpoint(cluster), key["access_key"], key["secret_key"])

        def create_links(directory):
            directory.mkdir()
            for index in range(LINKS_PER_DIRECTORY):
                (directory / str(index)).symlink_to("../frame")

        with open_mount(cluster) as mount:
            list(pool.map(create_links, [mount.get_path(f"{DATASET}/{index}") for index in range(DIRECTORY_COUNT)]))
        cluster.run_command("wait", "--remote-safe", DATASET)
        start_time = time.monotonic()
        futures = [
            pool.submit(paldera.wait_until_remote_safe, DATASET, timeout_s=10, connection=connection)
            for _ in range(WAIT_COUNT)
        ]
        errors = [future.exception() for future in futures if future.exception()]
        outcome = f"{len(errors)} errors after {time.monotonic() - start_time:.2f} s: {errors[:1]}"
        require_promise(not errors, f"all {WAIT_COUNT} waits succeed", outcome)
