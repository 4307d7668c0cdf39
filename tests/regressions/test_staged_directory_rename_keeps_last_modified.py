"""In a staging dataset, the rename of an ancestor does not advance Last-Modified, so If-Modified-Since gives 304 for
other bytes and `rclone copy --update --use-server-modtime` keeps the old ones. --control renames the file itself."""

import tempfile
import time
from pathlib import Path

import pytest

from guard_scenarios import open_cluster
from s3_scenarios import get_admin_key, get_endpoint, run_client, send_request
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


@pytest.mark.needs_current_clients
def test_staged_directory_rename_keeps_last_modified():
    with open_cluster() as cluster, tempfile.TemporaryDirectory() as output_directory:
        endpoint, key = get_endpoint(cluster), get_admin_key(cluster)
        rclone_arguments = ("copy", "--update", "--use-server-modtime", f"store:{DATASET[1:]}/result", output_directory)
        cluster.run_command("mkdir", "/mx1")
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(f"{DATASET}/candidate/fit.dat", b"bytes B")
        time.sleep(2)
        cluster.put_bytes(f"{DATASET}/result/fit.dat", b"bytes A")
        first_time = send_request(endpoint, key, "GET", f"{DATASET}/result/fit.dat")[1]["last-modified"]
        run_client(cluster, "rclone", *rclone_arguments).check_returncode()
        time.sleep(2)
        if IS_CONTROL:
            cluster.run_command("mv", f"{DATASET}/candidate/fit.dat", f"{DATASET}/result/fit.dat")
        else:
            cluster.run_command("mv", f"{DATASET}/result", f"{DATASET}/previous")
            cluster.run_command("mv", f"{DATASET}/candidate", f"{DATASET}/result")
        condition = {"if-modified-since": first_time}
        status, fields, body = send_request(endpoint, key, "GET", f"{DATASET}/result/fit.dat", headers=condition)
        run_client(cluster, "rclone", *rclone_arguments).check_returncode()
        local_content = Path(output_directory, "fit.dat").read_bytes()
        got = f"HTTP {status}, Last-Modified {fields['last-modified']}, rclone's copy {local_content!r}"
        require_promise(
            status == 200 and body == b"bytes B", f"HTTP 200 with b'bytes B', modified after {first_time}", got
        )
