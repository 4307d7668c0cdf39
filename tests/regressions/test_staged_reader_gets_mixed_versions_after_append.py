"""A reader of a closed staged file must keep its whole version when another host changes the file.

Mount B opens the file, appends one byte, and later overwrites it. The reader on mount A calls fstat() in between.
--control leaves out that fstat().
"""

import collections
import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

FILE_BYTES = 64 << 20
BLOCK_BYTES = 1 << 20
DATASET = "/mx1/p1/analysis"


def test_staged_reader_gets_mixed_versions_after_append():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount_a, open_mount(
        cluster, *MOUNT_ARGUMENTS
    ) as mount_b:
        cluster.run_command("stage", DATASET)
        reader_path, writer_path = (mount.get_path(DATASET + "/result.bin") for mount in (mount_a, mount_b))
        writer_path.write_bytes(b"1" * FILE_BYTES)
        with open(reader_path, "rb", buffering=0) as reader:
            content = reader.read(BLOCK_BYTES)
            with open(writer_path, "r+b", buffering=0) as writer:
                os.pwrite(writer.fileno(), b"+", FILE_BYTES)
                time.sleep(0.5)
                if not IS_CONTROL:
                    os.fstat(reader.fileno())
                os.pwrite(writer.fileno(), b"2" * FILE_BYTES, 0)
            try:
                while len(content) < FILE_BYTES and (block := reader.read(BLOCK_BYTES)):
                    content += block
            except OSError as error:
                require_promise(True, "one whole version or an error", repr(error))
                return
        counts = {chr(value): count for value, count in collections.Counter(content[:FILE_BYTES]).items()}
        require_promise(counts == {"1": FILE_BYTES}, f"byte counts {{'1': {FILE_BYTES}}}", f"byte counts {counts}")
