"""A mount's reader keeps its whole version when another host changes a closed staged file.

The reader opens the file just before the writer on the same mount closes it, and reads 50 s after another mount has
overwritten it. --control opens it just after that close.
"""

import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

STORE_PATH = "/mx1/p1/analysis/result.bin"
FILE_BYTES = 4 << 20


def test_reader_opened_beside_local_writer_loses_version():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount_a, open_mount(
        cluster, *MOUNT_ARGUMENTS
    ) as mount_b:
        cluster.run_command("stage", os.path.dirname(STORE_PATH))
        path = mount_a.get_path(STORE_PATH)
        with open(path, "wb", buffering=0) as writer:
            writer.write(b"1" * FILE_BYTES)
            if IS_CONTROL:
                writer.close()
            reader = open(path, "rb", buffering=0)
        with reader:
            mount_b.get_path(STORE_PATH).write_bytes(b"2" * FILE_BYTES)
            time.sleep(50)
            try:
                content = reader.readall()
            except OSError as error:
                print(mount_a.read_log()[-300:])
                require_promise(False, "one whole version", repr(error))
                return
        is_whole = content in (b"1" * FILE_BYTES, b"2" * FILE_BYTES)
        require_promise(is_whole, "one whole version", f"{len(content)} bytes with the values {set(content)}")
