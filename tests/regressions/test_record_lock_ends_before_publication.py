"""A close ends the writer's record locks only after it has published the file, as in 0.3.0.

A consumer waits in lockf() for the writer's close, and then asks another host for the file. The mount grants the lock
when FLUSH arrives, before it saves the bytes, so the other host answers ENOENT. --control uses flock().
"""

import fcntl
import multiprocessing
import os

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

FILE_COUNT = 15
lock_file = fcntl.flock if IS_CONTROL else fcntl.lockf


def consume_files(connection):
    while True:
        path, other_path = connection.recv()
        with open(path, "rb") as file:
            connection.send("opened")
            lock_file(file, fcntl.LOCK_SH)
            connection.send(other_path.exists())


def test_record_lock_ends_before_publication():
    with open_cluster("--sites=1") as cluster:
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            dataset = mount.create_dataset()
            connection, consumer_connection = multiprocessing.Pipe()
            consumer = multiprocessing.Process(target=consume_files, args=(consumer_connection,), daemon=True)
            consumer.start()
            missing_count = 0
            for index in range(FILE_COUNT):
                path = dataset / f"frame{index}"
                with open(path, "wb") as file:
                    lock_file(file, fcntl.LOCK_EX)
                    connection.send((path, other_mount.get_path(mount.get_store_path(path))))
                    connection.recv()
                    file.write(os.urandom(1 << 20))
                missing_count += not connection.recv()
            consumer.kill()
            require_promise(missing_count == 0, "ENOENT for no unlocked file", f"{missing_count} of {FILE_COUNT}")
