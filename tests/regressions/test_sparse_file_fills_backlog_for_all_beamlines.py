"""The holes of one file count as backlog without passing admission, so that every beamline's files are refused."""

import os
import time

from guard_scenarios import create_key, open_cluster
from local_cluster import make_environment, make_key_variables
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

FILE_SIZE = 2**20 if IS_CONTROL else 2**40


def test_sparse_file_fills_backlog_for_all_beamlines():
    with open_cluster(
        "--flash-size=32MiB", "--disk-size=128MiB", "--backlog-limit=100GiB", "--wan-rate=10MB/s"
    ) as cluster:
        cluster.run_command("mkdir", "-p", "/bl/p1/scan1", "/other/p2")
        key = create_key(cluster, "--write", "/bl/p1", "--read", "/bl/p1")
        with open_mount(cluster, env=make_environment(make_key_variables(key))) as mount:
            try:
                with open(mount.get_path("/bl/p1/scan1/volume.h5"), "wb") as file:
                    file.write(b"header")
                    file.truncate(FILE_SIZE)
            except OSError as error:
                print(f"refused: {error}")
        time.sleep(15)
        upload = cluster.run_command(
            "put", "-", "/other/p2/scan1/frame", stdin=os.urandom(3_000_000), expected_status=None, timeout_s=100
        )
        require_promise(
            upload.returncode == 0,
            "after 6 written bytes in one proposal, `put` in another beamline succeeds",
            f"exit status {upload.returncode} {upload.stderr.decode().strip()}",
        )
