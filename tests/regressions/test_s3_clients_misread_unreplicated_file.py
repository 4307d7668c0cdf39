"""S3 clients read a file at North that a large one holds back. --control writes no large file."""

import os

import pytest

from client_scenarios import open_cluster
from local_cluster import wait_until
from s3_scenarios import get_endpoint, run_client, send_request
from verdict import IS_CONTROL, require_promise

pytestmark = pytest.mark.needs_current_clients

DATASET = "/mx1/p1/scan"
S3FS_PROGRAM = f"""
import paldera, s3fs
options = paldera.Connection.read_environment().get_storage_options()
print(s3fs.S3FileSystem(**options).cat_file("{DATASET[1:]}/frame").decode(), end="")
"""


def read_at_north(*commands, key_options=()):
    with open_cluster("--wan-rate=200kB/s") as (cluster, _):
        cluster.put_bytes(f"{DATASET}/first", b"first")
        cluster.run_command("wait", DATASET, "--remote-safe")
        key = cluster.run_json_command("key", "create", "--read", DATASET, *key_options)
        endpoint = get_endpoint(cluster, "north")
        wait_until(lambda: send_request(endpoint, key, "GET", "/")[0] == 200, "North accepts the key")
        cluster.put_bytes(f"{DATASET}/large", os.urandom(0 if IS_CONTROL else 60_000_000))
        cluster.put_bytes(f"{DATASET}/frame", b"frame")
        return [run_client(cluster, *command, site="north", key=key) for command in commands]


def test_s3_clients_cannot_follow_redirect():
    """s3fs repeats North's Host field, and s5cmd its Authorization field, because the sites share a host."""
    for result in read_at_north(("python", "-c", S3FS_PROGRAM), ("s5cmd", "cat", f"s3:/{DATASET}/frame")):
        require_promise(result.stdout == "frame", "the file's bytes", result.stdout + result.stderr[-300:])


def test_rclone_cat_of_unreplicated_file_prints_nothing():
    command = ("rclone", "cat", "--retries=1", "--low-level-retries=1", f"store:{DATASET[1:]}/frame")
    (result,) = read_at_north(command, key_options=["--proxy-reads"])
    require_promise(result.returncode != 0 or result.stdout == "frame", "the file's bytes, or an error", result)
