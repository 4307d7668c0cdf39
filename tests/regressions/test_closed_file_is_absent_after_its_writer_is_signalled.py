"""The creator's `close` succeeds, SIGTERM later ends the child that writes the file, and the name never appears.

The bytes are published below `.recovered/`. With --control the child exits by itself.
"""

import os
import subprocess

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

CONTENT = b"a line of the log\n"


def test_closed_file_is_absent_after_its_writer_is_signalled():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        path = mount.create_dataset() / "job.log"
        with open(path, "wb") as file:
            writer = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file, bufsize=0)
        writer.stdin.write(CONTENT)
        wait_until(lambda: path.stat().st_size == len(CONTENT), "the child has written")
        if IS_CONTROL:
            writer.stdin.close()
        else:
            writer.terminate()
        writer.wait(60)

        def list_file_paths():
            entries = cluster.run_json_lines_command("ls", "-r", mount.get_store_path(path.parent))
            return [entry["path"] for entry in entries if entry["type"] == "file"]

        file_paths = wait_until(list_file_paths, "the file is published")
        require_promise(file_paths == [mount.get_store_path(path)], "the file has its name", file_paths)
        is_marked = os.getxattr(path, "user.paldera.incomplete") == b"true"
        require_promise(is_marked != IS_CONTROL, f"incomplete={not IS_CONTROL}", is_marked)
