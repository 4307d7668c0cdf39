"""SIGINT of `get -r` onto the mount publishes temporary files under `.recovered/`, whose names `get -r` then refuses.

--control sends no signal.
"""

import os
import signal
import time

from client_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

SOURCE, DESTINATION = "/mx1/p1/scan", "/mx1/p1/copy"
INTERRUPTION_COUNT = 0 if IS_CONTROL else 10


def test_interrupted_get_onto_mount_publishes_temporary_file():
    with open_cluster("--sites=1") as (cluster, output_directory), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        for index in range(12):
            cluster.put_bytes(f"{SOURCE}/frame{index}", os.urandom(12 << 20))
        arguments = ("get", "-r", SOURCE, mount.get_path(DESTINATION))
        for _ in range(INTERRUPTION_COUNT):
            download = cluster.start_command(*arguments)
            while download.poll() is None and not any(mount.get_path(DESTINATION).glob(".paldera-*")):
                time.sleep(0.005)
            download.send_signal(signal.SIGINT)
            download.communicate(timeout=60)
            time.sleep(0.3)
        cluster.run_command(*arguments, expected_status=None)
        paths = [entry["path"] for entry in cluster.run_json_lines_command("ls", "-r", DESTINATION)]
        temporary_paths = [path for path in paths if ".paldera-" in path]
        result = cluster.run_command("get", "-r", DESTINATION, output_directory, expected_status=None)
        require_promise(
            not temporary_paths and result.returncode == 0,
            "no temporary file is published, and get -r of the copy exits with 0",
            f"exit status {result.returncode}, {len(temporary_paths)} files such as {temporary_paths[:1]}",
        )
