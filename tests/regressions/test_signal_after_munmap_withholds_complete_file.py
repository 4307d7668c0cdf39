"""A signal to a process that no longer has a file open or mapped must have no effect on that file.

Scenario 1: a worker writes a numpy.memmap file, releases it and reports that. Its parent then ends it with SIGTERM.
Scenario 2: a process creates a memmap file, a second one opens it, the first releases it and is ended 1 s later.
--control lets the same processes exit normally.
"""

import multiprocessing
import os
import signal
import time

import numpy

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/raw"
FRAME_COUNT = 200


def create_frame(path):
    frame = numpy.memmap(path, mode="w+", dtype="u2", shape=(512, 512))
    frame[:] = 7
    frame.flush()
    return frame


def run_frame_writer(path, connection):
    create_frame(path)
    connection.send("released")
    connection.recv()


def write_frame_in_worker(path):
    connection, child_connection = multiprocessing.Pipe()
    worker = multiprocessing.Process(target=run_frame_writer, args=(path, child_connection))
    worker.start()
    connection.recv()
    connection.send("exit") if IS_CONTROL else worker.terminate()
    worker.join()


def hand_over_frame(path, connection):
    frame = create_frame(path)
    connection.send("created")
    connection.recv()
    del frame
    connection.send("released")
    connection.recv()


def write_shared_frame(path):
    connection, child_connection = multiprocessing.Pipe()
    creator = multiprocessing.Process(target=hand_over_frame, args=(path, child_connection))
    creator.start()
    connection.recv()
    with open(path, "r+b") as file:
        connection.send("opened")
        connection.recv()
        time.sleep(1)
        connection.send("exit") if IS_CONTROL else creator.terminate()
        creator.join()
        file.write(b"header")


def test_signal_after_munmap_withholds_complete_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.get_path(DATASET)
        dataset.mkdir(parents=True)
        frame_names = [f"frame{index}.raw" for index in range(FRAME_COUNT)]
        for name in frame_names:
            write_frame_in_worker(dataset / name)
        write_shared_frame(dataset / "shared.raw")
        time.sleep(3)
        stored_names = set(os.listdir(dataset))
        missing_names = [name for name in frame_names if name not in stored_names]
        print(mount.read_log()[-1000:])
        require_promise(
            not missing_names and "shared.raw" in stored_names,
            f"all {len(frame_names)} files of the workers, and shared.raw",
            f"{len(missing_names)} missing {missing_names[:3]}; shared.raw exists: {'shared.raw' in stored_names}",
        )


# The cluster's context installs a SIGTERM handler, which forked workers must not inherit.
os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
