"""After the last close, the file opens on every host of the site.

The writer has sent an unrelated descriptor (/dev/null) to a busy worker, which has not received it yet. The mount takes
every close of the writer for one that is not the last, and publishes the file only after close() has returned.
--control sends bytes without a descriptor.
"""

import multiprocessing
import multiprocessing.reduction
import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

FILE_COUNT = 30


def test_unrelated_queued_descriptor_delays_publication():
    with open_cluster("--sites=1") as cluster:
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            dataset = mount.create_dataset()
            other_dataset = other_mount.get_path(mount.get_store_path(dataset))
            connection, worker_connection = multiprocessing.Pipe()
            worker = multiprocessing.Process(target=time.sleep, args=(300,), daemon=True)
            worker.start()
            worker_connection.close()
            if IS_CONTROL:
                connection.send_bytes(b"job")
            else:
                with open(os.devnull, "rb") as unrelated_file:
                    multiprocessing.reduction.send_handle(connection, unrelated_file.fileno(), worker.pid)
            missing_count = 0
            for index in range(FILE_COUNT):
                (dataset / f"frame{index}").write_bytes(b"frame")
                missing_count += not (other_dataset / f"frame{index}").exists()
            worker.kill()
            require_promise(missing_count == 0, "ENOENT for no closed file", f"{missing_count} of {FILE_COUNT}")
