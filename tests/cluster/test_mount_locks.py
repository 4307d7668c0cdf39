"""Record locks of processes and of open file descriptions behave on the mount as on a local disk."""

import errno
import fcntl
import mmap
import os
import random
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from local_cluster import pause_servers
from local_mount import open_mount
from mount_helpers import requires_fuse

pytestmark = requires_fuse

FLOCK_FORMAT = "hhqqi4x"
MIB = 1 << 20
LOCKER_PROGRAM = """
import fcntl, sys
file, offset = open(sys.argv[1], "r+b"), int(sys.argv[2])
fcntl.lockf(file, fcntl.LOCK_EX, 1, offset)
print(flush=True)
sys.stdin.read()
try:
    fcntl.lockf(file, fcntl.LOCK_EX, 1, 1 - offset)
except OSError as error:
    sys.exit(error.errno)
"""


@pytest.fixture(scope="module")
def mount(shared_cluster):
    with open_mount(shared_cluster) as opened_mount:
        yield opened_mount


def query_lock(file, offset=0):
    """Return l_type, l_start and l_len of the first lock from `offset` on."""
    result = fcntl.fcntl(file, fcntl.F_OFD_GETLK, struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, offset, 0, 0))
    lock_type, _, start_offset, length, _ = struct.unpack(FLOCK_FORMAT, result)
    return lock_type, start_offset, length


def call_fcntl(file, command, lock_type, offset=0):
    """Apply `command` to the byte at `offset`, and return the resulting l_type."""
    result = fcntl.fcntl(file, command, struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, offset, 1, 0))
    return struct.unpack(FLOCK_FORMAT, result)[0]


def test_cycle_of_open_file_descriptions_is_no_deadlock(mount):
    path = mount.create_dataset() / "file"
    with open(path, "wb") as first, open(path, "r+b") as second, ThreadPoolExecutor(2) as pool:
        call_fcntl(first, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 0)
        call_fcntl(second, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 1)
        requests = [
            pool.submit(call_fcntl, first, fcntl.F_OFD_SETLKW, fcntl.F_WRLCK, 1),
            pool.submit(call_fcntl, second, fcntl.F_OFD_SETLKW, fcntl.F_WRLCK, 0),
        ]
        early_requests, _ = wait(requests, timeout=0.5)
        call_fcntl(first, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 0)
        call_fcntl(second, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 1)
        assert [request.exception(timeout=30) for request in requests] == [None, None]
        assert not early_requests


def test_cycle_of_processes_is_a_deadlock(mount):
    path = mount.create_dataset() / "file"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with open(path, "wb"):
        lockers = [subprocess.Popen([sys.executable, "-c", LOCKER_PROGRAM, path, offset], **pipes) for offset in "01"]
        try:
            for locker in lockers:
                with locker.stdout:
                    locker.stdout.readline()
            for locker in lockers:
                locker.stdin.close()
            assert sorted(locker.wait(timeout=30) for locker in lockers) == [0, errno.EDEADLK]
        finally:
            for locker in lockers:
                locker.kill()


def test_query_omits_the_lock_of_a_closed_descriptor(single_site_cluster):
    with open_mount(single_site_cluster) as mount:
        path = mount.create_dataset() / "file"
        single_site_cluster.put_bytes(mount.get_store_path(path), os.urandom(8 * MIB))
        with open(path, "rb") as holder, open(path, "rb") as observer, pause_servers(single_site_cluster.get_servers()):
            call_fcntl(holder, fcntl.F_OFD_SETLK, fcntl.F_RDLCK)
            os.close(os.dup(holder.fileno()))
            assert call_fcntl(observer, fcntl.F_OFD_GETLK, fcntl.F_WRLCK) == fcntl.F_RDLCK
            os.posix_fadvise(holder.fileno(), 6 * MIB, MIB, os.POSIX_FADV_WILLNEED)  # Delays the RELEASE.
            holder.close()
            assert call_fcntl(observer, fcntl.F_OFD_GETLK, fcntl.F_WRLCK) == fcntl.F_UNLCK


@pytest.mark.parametrize("open_flags", [0, os.O_DIRECT])
def test_lock_request_does_not_fail_the_reads_of_the_holder(single_site_cluster, open_flags):
    content, buffer = os.urandom(8 * MIB), mmap.mmap(-1, MIB)
    with open_mount(single_site_cluster) as mount, ThreadPoolExecutor(1) as pool:
        path = mount.create_dataset() / "file"
        single_site_cluster.put_bytes(mount.get_store_path(path), content)
        with open(os.open(path, os.O_RDONLY | open_flags), "rb") as holder, open(path, "rb") as other:
            fcntl.flock(holder, fcntl.LOCK_SH)
            with pause_servers(single_site_cluster.get_servers()):
                read = pool.submit(os.preadv, holder.fileno(), [buffer], 6 * MIB)
                time.sleep(0.2)
                os.close(os.dup(holder.fileno()))
                with pytest.raises(BlockingIOError):
                    fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
            assert read.result(timeout=60) == MIB
    assert buffer[:] == content[6 * MIB : 7 * MIB]


def test_query_reports_merged_ranges_as_a_local_disk_does(mount, tmp_path):
    def query_after_each_change(path):
        generator, results = random.Random(1), []
        with open(path, "w+b") as holder, open(path, "rb") as observer:
            for _ in range(300):
                operation = generator.choice([fcntl.LOCK_EX, fcntl.LOCK_SH, fcntl.LOCK_UN])
                fcntl.lockf(holder, operation, generator.randrange(6), generator.randrange(20))
                results.append(query_lock(observer, generator.randrange(20)))
        return results

    assert query_after_each_change(mount.create_dataset() / "file") == query_after_each_change(tmp_path / "file")
