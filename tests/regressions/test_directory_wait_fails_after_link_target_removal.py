"""A gateway's wait for a directory ends with 404 if the target of a link inside it is deleted during the wait.

The directory exists throughout. --control deletes nothing."""

import concurrent.futures
import time

import paldera
from guard_scenarios import open_cluster
from local_mount import open_mount
from s3_scenarios import get_admin_key, get_endpoint
from verdict import IS_CONTROL, require_promise

DIRECTORY = "/mx1/p1/links"


def test_directory_wait_fails_after_link_target_removal():
    with open_cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        connection = paldera.Connection(get_endpoint(cluster), **get_admin_key(cluster))
        cluster.run_command("mkdir", "-p", DIRECTORY)
        with open_mount(cluster) as mount:
            for name in "ab":
                mount.get_path(f"{DIRECTORY}/{name}").symlink_to(f"../raw/{name}")
        cluster.run_command("wait", "--remote-safe", "/mx1")
        cluster.cut_wan()
        for name in "ab":
            cluster.put_bytes(f"/mx1/p1/raw/{name}", b"frame")
        future = pool.submit(paldera.wait_until_remote_safe, DIRECTORY, timeout_s=60, connection=connection)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.run_command("rm", "/mx1/p1/raw/b")
        cluster.heal_wan()
        require_promise(future.exception() is None, f"{DIRECTORY} becomes remote-safe", repr(future.exception()))
