"""A close that creates its removed directory again gives it the owner and mode of an earlier directory of that path.

The writer can then not read its own file. With --control no earlier directory has had the path.
"""

import os
import subprocess
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

EARLIER_OWNER_ID, WRITER_ID = 1000, 1001
NAME_CACHE_EXPIRY_S = 1.2
WRITER_PROGRAM = "file = open('out/table', 'w'); print(flush=True); input(); file.write('rows'); file.close()"


def test_recreated_directory_gets_earlier_owner():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        os.chown(dataset, WRITER_ID, WRITER_ID)
        directory = dataset / "out"
        if not IS_CONTROL:
            directory.mkdir(0o700)
            os.chown(directory, EARLIER_OWNER_ID, EARLIER_OWNER_ID)
            directory.rename(dataset / "archived")
        cluster.put_bytes(f"{mount.get_store_path(directory)}/input", b"input")
        time.sleep(NAME_CACHE_EXPIRY_S)
        print(f"before the removal: {directory.stat()}")
        options = {"user": WRITER_ID, "group": WRITER_ID, "extra_groups": [], "cwd": dataset}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        writer = subprocess.Popen(["/usr/bin/python3", "-c", WRITER_PROGRAM], **pipes, **options)
        assert writer.stdout.readline() == b"\n"
        cluster.run_command("rm", "-r", mount.get_store_path(directory))
        writer.communicate(b"\n", timeout=60)
        assert writer.returncode == 0
        time.sleep(NAME_CACHE_EXPIRY_S)
        read = subprocess.run(["cat", "out/table"], capture_output=True, timeout=60, **options)
        status = directory.stat()
        require_promise(
            read.stdout == b"rows",
            "the writer reads its file",
            f"{read.stderr}; the directory has uid={status.st_uid} mode={status.st_mode:o}",
        )
