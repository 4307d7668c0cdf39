"""Bytes of a staged file are saved when fsync() succeeds.

Mount A is paused until its write lease has ended, and mount B appends to the file. The writer on A then calls write(),
stat() and fsync(). --control leaves out the stat().
"""

import os
import signal

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"
STORE_PATH = DATASET + "/results.log"
RECORD = b"record written on host A after the pause\n"


def test_fsync_succeeds_after_staged_lease_is_lost():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount_a, open_mount(
        cluster, *MOUNT_ARGUMENTS
    ) as mount_b:
        cluster.run_command("stage", DATASET)
        path = mount_a.get_path(STORE_PATH)
        # A child of this process would close the descriptor in execve(), which waits for the paused mount.
        path_b = mount_b.get_path(STORE_PATH)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(descriptor, b"first record of host A\n")
        os.fsync(descriptor)
        mount_a.process.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: os.getxattr(path_b, "user.paldera.open") == b"false", "the lease has ended", 120)
            with open(path_b, "ab") as file:
                file.write(b"record of host B\n")
        finally:
            mount_a.process.send_signal(signal.SIGCONT)
        try:
            os.write(descriptor, RECORD)
            if not IS_CONTROL:
                os.stat(path)
            os.fsync(descriptor)
            outcome = "write and fsync succeeded"
        except OSError as error:
            outcome = repr(error)
        try:
            os.close(descriptor)
        except OSError as error:
            print("close:", repr(error))
        content = cluster.get_bytes(STORE_PATH)
        is_lost = outcome.endswith("succeeded") and RECORD not in content
        require_promise(
            not is_lost, "an error from write or fsync, or the record in the file", f"{outcome}, content={content}"
        )
