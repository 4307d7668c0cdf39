"""A write() through a descriptor with O_SYNC is a write followed by fsync(), so its bytes must be saved.

One record is written to a staged and to an ordinary file with O_SYNC, and the mount is killed when the calls have
returned. --control opens without O_SYNC and calls fsync() after each write.
"""

import contextlib
import os
import time

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

STAGED_PATH = "/mx1/p1/analysis/journal.dat"
ORDINARY_PATH = "/mx1/p1/raw/journal.dat"
RECOVERED_PATH = "/mx1/p1/raw/.recovered/journal.dat"
RECORD_COUNT = 20


def test_o_sync_write_is_not_durable():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", os.path.dirname(STAGED_PATH))
        cluster.run_command("mkdir", os.path.dirname(ORDINARY_PATH))
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
            flags = os.O_WRONLY | os.O_CREAT | (0 if IS_CONTROL else os.O_SYNC)
            try:
                descriptors = [os.open(mount.get_path(path), flags) for path in (STAGED_PATH, ORDINARY_PATH)]
            except OSError as error:
                require_promise(True, "the records, or a refusal of O_SYNC", repr(error))
                return
            for descriptor in descriptors:
                os.write(descriptor, b"header\n")
                os.fsync(descriptor)
            for index in range(RECORD_COUNT):
                for descriptor in descriptors:
                    os.write(descriptor, b"record %d\n" % index)
                    if IS_CONTROL:
                        os.fsync(descriptor)
            mount.process.kill()
            mount.process.wait()
            for descriptor in descriptors:
                with contextlib.suppress(OSError):
                    os.close(descriptor)
        time.sleep(55)
        counts = {}
        for path in (STAGED_PATH, RECOVERED_PATH):
            wait_until(
                lambda: cluster.run_command("get", path, "-", expected_status=None).returncode == 0,
                f"the lease of {path} has ended",
                60,
            )
            counts[path] = cluster.get_bytes(path).count(b"record")
        require_promise(set(counts.values()) == {RECORD_COUNT}, f"{RECORD_COUNT} records in each file", counts)
