"""The mount publishes a half-written file if `dup` reuses the number of a descriptor that another thread is closing.

The process has over 256 descriptors. One thread closes a file with dirty mapped pages: the kernel frees the
descriptor's number at once, and sends FLUSH only after the write-back. Meanwhile the main thread duplicates the
descriptor of `frames.dat` and closes the original. The mount skips the reused number in its search, and publishes.
--control lets the other thread's close return first.
"""

import mmap
import os
import threading
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

MAPPED_BYTES = 48 << 20


def is_descriptor_open(descriptor):
    return os.path.lexists(f"/proc/self/fd/{descriptor}")


def write_files(cluster, mount, dataset_path):
    """Return the error of the second write, and the stored bytes."""
    dataset = mount.get_path(dataset_path)
    dataset.mkdir(parents=True)
    mapped_descriptor = os.open(dataset / "mapped.dat", os.O_RDWR | os.O_CREAT)
    os.ftruncate(mapped_descriptor, MAPPED_BYTES)
    with mmap.mmap(mapped_descriptor, MAPPED_BYTES) as mapping:
        descriptor = os.open(dataset / "frames.dat", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"first half,")
        (dataset / "other.txt").write_bytes(b"This close fills the mount's descriptor cache.")
        mapping[:] = os.urandom(MAPPED_BYTES)
        closer = threading.Thread(target=os.close, args=(mapped_descriptor,))
        closer.start()
        while is_descriptor_open(mapped_descriptor) or (IS_CONTROL and closer.is_alive()):
            time.sleep(0.0005)
        duplicate = os.dup(descriptor)
        os.close(descriptor)
        closer.join()
    write_error = None
    try:
        os.write(duplicate, b"second half")
    except OSError as error:
        write_error = error
    os.close(duplicate)
    return write_error, cluster.get_bytes(f"{dataset_path}/frames.dat")


def test_dup_during_close_of_other_file_publishes_prefix():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, "-o", "threads=2") as mount:
        unused_descriptors = [os.open(os.devnull, os.O_RDONLY) for _ in range(300)]
        outcomes = [write_files(cluster, mount, f"/mx1/p1/scan{index}") for index in range(3)]
        for descriptor in unused_descriptors:
            os.close(descriptor)
        expected = (None, b"first half,second half")
        require_promise(all(outcome == expected for outcome in outcomes), f"3 times {expected}", outcomes)
