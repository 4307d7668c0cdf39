"""File locks behave as on a local disk, also between mounts. tests/simulation/site_lock_test.cpp has the faults."""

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

from cli_helpers import make_dataset_path
from local_cluster import make_environment, make_key_variables, pause_servers, wait_until
from local_mount import open_mount
from mount_helpers import expect_error, requires_fuse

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


@pytest.fixture(scope="module")
def other_mount(shared_cluster):
    with open_mount(shared_cluster) as opened_mount:
        yield opened_mount


def create_staging_dataset(cluster):
    dataset_path = make_dataset_path()
    cluster.run_command("stage", dataset_path)
    return dataset_path


def create_staged_file(cluster, content=b""):
    store_path = f"{create_staging_dataset(cluster)}/file"
    cluster.put_bytes(store_path, content)
    return store_path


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
        path = mount.get_path(f"{create_staging_dataset(single_site_cluster)}/file")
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


def test_flock_excludes_another_mount(shared_cluster, mount, other_mount):
    store_path = create_staged_file(shared_cluster)
    with open(other_mount.get_path(store_path)) as other, ThreadPoolExecutor(1) as pool:
        with open(mount.get_path(store_path)) as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            with expect_error(errno.EAGAIN):
                fcntl.flock(other, fcntl.LOCK_SH | fcntl.LOCK_NB)
            fcntl.flock(holder, fcntl.LOCK_SH)
            fcntl.flock(other, fcntl.LOCK_SH | fcntl.LOCK_NB)
            with expect_error(errno.EAGAIN):
                fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
            # The command is interrupted by its own timer, and exits with 1.
            command = ["flock", "--exclusive", "--timeout", "0.2", other.name, "true"]
            assert subprocess.run(command, timeout=60).returncode == 1
            request = pool.submit(fcntl.flock, other, fcntl.LOCK_EX)
        request.result(timeout=60)


def test_record_lock_excludes_another_mount_and_its_release_saves_the_writes(shared_cluster, mount, other_mount):
    store_path = create_staged_file(shared_cluster)
    with open(mount.get_path(store_path), "r+b", buffering=0) as holder:
        for offset in (10, 20):
            fcntl.lockf(holder, fcntl.LOCK_EX, 10, offset)
        with open(other_mount.get_path(store_path), "rb") as other:
            assert query_lock(other) == (fcntl.F_WRLCK, 10, 20)
            fcntl.lockf(other, fcntl.LOCK_SH | fcntl.LOCK_NB, 10, 30)
            with expect_error(errno.EAGAIN):
                fcntl.lockf(other, fcntl.LOCK_SH | fcntl.LOCK_NB, 10, 29)
            holder.write(b"content")
            fcntl.lockf(holder, fcntl.LOCK_UN)
            fcntl.lockf(other, fcntl.LOCK_SH | fcntl.LOCK_NB)
            assert other_mount.get_path(store_path).read_bytes() == b"content"


def test_counter_under_flock_loses_no_increment(shared_cluster, mount, other_mount):
    counter_path = create_staged_file(shared_cluster, b"0")
    shared_cluster.put_bytes(f"{counter_path}.lock", b"")

    def increment_counter(host_mount):
        path = host_mount.get_path(counter_path)
        for _ in range(15):
            with open(f"{path}.lock") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                path.write_text(str(int(path.read_text()) + 1))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(increment_counter, [mount, other_mount] * 2, timeout=120))
    assert shared_cluster.get_bytes(counter_path) == b"60"


def test_lock_of_a_read_key_yields_to_a_writer_and_its_holder_gets_an_error(shared_cluster, mount):
    def has_lost_lock(descriptor):
        try:
            os.fsync(descriptor)
        except OSError as error:
            return error.errno == errno.EIO
        return False

    store_path = create_staged_file(shared_cluster, b"content")
    key = shared_cluster.run_json_command("key", "create", "--read", os.path.dirname(store_path))
    with open_mount(shared_cluster, env=make_environment(make_key_variables(key))) as reader_mount:
        descriptor = os.open(reader_mount.get_path(store_path), os.O_RDONLY)
        with expect_error(errno.ENOLCK):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        with open(mount.get_path(store_path), "r+b") as writer:
            fcntl.flock(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)
        wait_until(lambda: has_lost_lock(descriptor), "the reader has lost its lock")
        with expect_error(errno.EIO):
            os.read(descriptor, 1)
        with expect_error(errno.EIO):
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        with expect_error(errno.EIO):
            os.close(descriptor)
        assert reader_mount.get_path(store_path).read_bytes() == b"content"


def test_locks_of_ordinary_files_need_no_server(single_site_cluster):
    with open_mount(single_site_cluster) as mount:
        dataset = mount.create_dataset()
        (dataset / "closed").write_bytes(b"content")
        with open(dataset / "open", "wb") as writer, open(dataset / "closed", "rb") as reader:
            with pause_servers(single_site_cluster.get_servers()):
                fcntl.flock(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)
                fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
                with expect_error(errno.ENOLCK):
                    fcntl.flock(reader, fcntl.LOCK_EX)
