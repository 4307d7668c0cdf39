"""A file that is beyond repair, and on which a GET has already failed, still answers HEAD with its recorded MD5. So
`rclone move --checksum` deletes the last readable copy. The damage exceeds the tolerated failures, on a single site.
--control records no digest before the damage."""

import os
import tempfile
import time
from pathlib import Path

import pytest

from cell_damage import overwrite_data_cells
from guard_scenarios import open_cluster
from s3_scenarios import get_admin_key, get_endpoint, run_client, send_request
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/scan7/f1"


@pytest.mark.needs_current_clients
def test_unreadable_file_keeps_its_md5():
    content = os.urandom(400_000)
    with open_cluster("--sites=1") as cluster, tempfile.TemporaryDirectory() as source_directory:
        request = (get_endpoint(cluster), get_admin_key(cluster))
        source = Path(source_directory, "f1")
        source.write_bytes(content)
        cluster.run_command("mkdir", "/mx1")
        cluster.put_bytes(PATH, content)
        if not IS_CONTROL:
            run_client(cluster, "rclone", "check", source_directory, "store:mx1/p1/scan7").check_returncode()
        time.sleep(2)
        overwrite_data_cells(cluster, [content])
        read_status = send_request(*request, "GET", PATH)[0]
        if read_status < 500:
            raise RuntimeError(f"GET of the damaged file has status={read_status}, expected at least 500")
        head_status = send_request(*request, "HEAD", PATH, headers={"x-paldera-md5": "1"})[0]
        options = ("--checksum", "--retries=1", "--low-level-retries=1")
        move = run_client(cluster, "rclone", "move", *options, source_directory, "store:mx1/p1/scan7")
        is_readable = cluster.get_bytes(PATH, expected_status=None) == content
        got = (
            f"GET {read_status}, HEAD {head_status}, rclone exit status {move.returncode}, source exists"
            f" {source.exists()}, stored file readable {is_readable}"
        )
        require_promise(source.exists() or is_readable, "a readable copy remains", got)
