"""A stream into a new file bypasses the page cache, and the file behaves as before."""

import errno
import fcntl
import mmap
import os
import random
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_mount import open_mount
from mount_helpers import expect_error, generate_bytes, make_python_command, requires_fuse, requires_root, wait_for_file

pytestmark = [requires_fuse, requires_root]

MIB = 1 << 20
MIN_STREAM_BYTES = 16 * MIB
# The mount changes a flag only while the caller sleeps, and else tries again with its next request.
MAX_CALL_COUNT = 200
BLOCK = generate_bytes(MIB)
TIMEOUT_S = 120
COUNTER_PROGRAM = """
import itertools, mmap, os, select
with mmap.mmap(os.open("out", os.O_RDWR), 4096) as mapping:
    print(flush=True)
    for count in itertools.count():
        mapping[:8] = count.to_bytes(8, "little")
        if count % 100 == 0 and select.select([0], [], [], 0)[0]:
            break
"""
KILLED_WRITER = """
import fcntl, os, signal, sys
descriptor = os.open("out", os.O_WRONLY | os.O_CREAT)
size = 0
while not fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT and size < 200 << 20:
    size += os.write(descriptor, b"x" * (1 << 20))
os.write(1, b"%d" % size)
os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.fixture(scope="module")
def mounts(shared_cluster):
    with open_mount(shared_cluster) as writing_mount, open_mount(shared_cluster) as other_mount:
        yield writing_mount, other_mount


@pytest.fixture
def paths(mounts):
    """One new path, on the writing mount and on the other."""
    path = mounts[0].create_dataset() / "out"
    return path, mounts[1].get_path(mounts[0].get_store_path(path))


def is_direct(file):
    return fcntl.fcntl(file, fcntl.F_GETFL) & os.O_DIRECT != 0


def repeat_until_flag(file, expected, function):
    """Return the number of calls of `function` after which is_direct(file) is `expected`."""
    for count in range(1, MAX_CALL_COUNT + 1):
        function()
        if is_direct(file) == expected:
            return count
    raise AssertionError(f"O_DIRECT is not {expected} after {MAX_CALL_COUNT} calls")


def write_until_flag(file, expected):
    """Return the appended bytes."""
    return BLOCK * repeat_until_flag(file, expected, lambda: file.write(BLOCK))


def test_close_right_after_the_change_of_the_flag_publishes_the_file(paths):
    for index in range(10):
        path, other_path = (path.with_name(str(index)) for path in paths)
        with open(path, "wb", buffering=0) as file:
            content = write_until_flag(file, True)
        assert other_path.read_bytes() == content and len(content) >= MIN_STREAM_BYTES
        assert os.getxattr(other_path, "user.paldera.incomplete") == b"false"


def test_change_of_the_flag_keeps_the_file_open_locked_and_appending(paths):
    path, other_path = paths
    with open(path, "ab", buffering=0) as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        # A child's copy of the descriptor is no holder of the lock.
        locker = make_python_command("import fcntl; fcntl.lockf(1, fcntl.LOCK_EX | fcntl.LOCK_NB)")
        content = write_until_flag(file, True)
        file.seek(0)
        file.write(b"appended")
        assert b"BlockingIOError" in subprocess.run(locker, stdout=file, stderr=subprocess.PIPE).stderr
        assert not other_path.exists()
    assert other_path.read_bytes() == content + b"appended"


def test_writer_reads_its_direct_writes_and_returns_to_the_page_cache(paths):
    path, other_path = paths
    generator = random.Random(1)
    with open(path, "w+b", buffering=0) as file:
        content = bytearray(write_until_flag(file, True))

        def overwrite_range():
            offset, data = generator.randrange(len(content)), generator.randbytes(generator.randrange(1, 2 * MIB))
            assert os.pwrite(file.fileno(), data, offset) == len(data)
            content[offset : offset + len(data)] = data

        def compare_content():
            assert os.pread(file.fileno(), len(content) + 1, 0) == content

        for _ in range(10):
            overwrite_range()
        assert is_direct(file)
        repeat_until_flag(file, False, compare_content)
        for _ in range(10):
            overwrite_range()
            compare_content()
        assert not is_direct(file)
    assert other_path.read_bytes() == content


def test_flags_of_staged_small_and_direct_writers_stay(shared_cluster, mounts, paths):
    staging_dataset = mounts[0].create_dataset()
    shared_cluster.run_command("stage", mounts[0].get_store_path(staging_dataset))
    cases = [(staging_dataset / "out", 0, MIB), (paths[0], 0, 16384), (paths[0].with_name("direct"), os.O_DIRECT, MIB)]
    for path, flags, write_bytes in cases:
        with open(os.open(path, os.O_RDWR | os.O_CREAT | flags), "r+b", buffering=0) as file:
            file.writelines([BLOCK[:write_bytes]] * (2 * MIN_STREAM_BYTES // write_bytes))
            assert is_direct(file) == bool(flags)
            assert os.pread(file.fileno(), write_bytes, 0) == BLOCK[:write_bytes]
            assert is_direct(file) == bool(flags)


def test_mapping_keeps_the_records_that_a_stream_writes_to_its_page(paths):
    path, other_path = paths
    records = [b"%08d" % index for index in range(500)]
    with open(path, "wb", buffering=0) as file:
        # The first page is still cached, so the mapping needs no READ before the first record.
        write_until_flag(file, True)
        command = make_python_command(COUNTER_PROGRAM)
        with subprocess.Popen(command, cwd=path.parent, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as counter:
            counter.stdout.readline()
            for index, record in enumerate(records):
                os.pwrite(file.fileno(), record, 8 + 8 * index)
            counter.communicate(b"\n", timeout=TIMEOUT_S)
        assert counter.returncode == 0
        write_until_flag(file, False)
    assert other_path.read_bytes()[8:].startswith(b"".join(records))


@pytest.mark.parametrize("uses_mapping", [False, True])
def test_followers_that_join_a_direct_stream_read_its_bytes(paths, uses_mapping):
    path, other_path = paths
    tail = generate_bytes(24 * MIB, seed=2)
    generator = random.Random(3)

    def follow_file(begin_offset):
        with open(path, "rb", buffering=0) as file:
            offset = 0
            while offset < len(tail):
                has_ended = is_written.is_set()
                if uses_mapping:
                    # Only a read shows that the kernel has the size, without which an access raises SIGBUS.
                    size = offset + len(os.pread(file.fileno(), MIB, begin_offset + offset))
                    with mmap.mmap(file.fileno(), begin_offset + size, prot=mmap.PROT_READ) as mapping:
                        data = mapping[begin_offset + offset :]
                else:
                    data = os.pread(file.fileno(), MIB, begin_offset + offset)
                assert tail.startswith(data, offset) and (data or not has_ended), offset
                offset += len(data)

    is_written = threading.Event()
    with open(path, "wb", buffering=0) as file, ThreadPoolExecutor() as pool:
        head = write_until_flag(file, True)
        followers = [pool.submit(follow_file, len(head)) for _ in range(3)]
        try:
            for offset in iter(lambda: file.tell() - len(head), len(tail)):
                file.write(tail[offset : offset + generator.randrange(1, 300_000)])
        finally:
            is_written.set()
        for follower in followers:
            follower.result(TIMEOUT_S)
    assert other_path.read_bytes() == head + tail


def test_stat_during_a_direct_write_does_not_change_the_size_in_the_kernel(paths):
    """The kernel would then truncate its page cache without the inode's lock."""
    path, _ = paths
    data = BLOCK * 64
    script = """
import ctypes, os, select
AT_EMPTY_PATH, AT_STATX_FORCE_SYNC, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x2000, 0x4000, 0x200
statx, status, descriptor = ctypes.CDLL(None).statx, ctypes.create_string_buffer(256), os.open("out", os.O_RDONLY)
sizes = set()
print(flush=True)
while not select.select([0], [], [], 0)[0]:
    os.stat("out")
    for flag in (AT_STATX_FORCE_SYNC, AT_STATX_DONT_SYNC):
        assert statx(descriptor, b"", AT_EMPTY_PATH | flag, STATX_SIZE, status) == 0
    sizes.add(int.from_bytes(status[40:48], "little"))
print(*sizes)
"""
    with open(path, "wb", buffering=0) as file:
        initial_size = len(write_until_flag(file, True))
        command = make_python_command(script)
        with subprocess.Popen(command, cwd=path.parent, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as observer:
            observer.stdout.readline()
            assert file.write(data) == len(data)
            output, _ = observer.communicate(b"\n", timeout=TIMEOUT_S)
        assert observer.returncode == 0 and is_direct(file)
    assert set(map(int, output.split())) <= {initial_size, initial_size + len(data)}


def test_kernel_learns_the_mode_of_a_direct_stream_that_has_lost_its_private_directory(shared_cluster, mounts):
    directory = mounts[0].create_dataset() / "private"
    directory.mkdir(0o700)
    with open(directory / "out", "wb", buffering=0) as file:
        os.fchmod(file.fileno(), 0o644)
        write_until_flag(file, True)
        shared_cluster.run_command("rm", "-r", mounts[0].get_store_path(directory))
        shared_cluster.run_command("mkdir", "-p", mounts[0].get_store_path(directory))
        file.write(BLOCK)
        os.close(os.dup(file.fileno()))
        for cache_mode in ("never", "always"):
            command = ["stat", f"--cached={cache_mode}", "--format=%a", "-"]
            assert subprocess.check_output(command, stdin=file, timeout=TIMEOUT_S) == b"600\n", cache_mode


def test_writer_that_is_killed_right_after_the_change_of_the_flag_is_recovered(paths):
    path, other_path = paths
    command = make_python_command(KILLED_WRITER)
    result = subprocess.run(command, cwd=path.parent, stdout=subprocess.PIPE, timeout=TIMEOUT_S)
    assert result.returncode == -signal.SIGKILL and int(result.stdout) < MAX_CALL_COUNT * MIB
    assert wait_for_file(other_path.parent / ".recovered/out") == b"x" * int(result.stdout)
    assert not other_path.exists()


def test_close_of_a_direct_stream_reports_its_failure(shared_cluster, mounts, paths):
    path, other_path = paths
    with expect_error(errno.EPERM), open(path, "wb", buffering=0) as file:
        content = write_until_flag(file, True) + BLOCK
        file.write(BLOCK)
        os.fsync(file.fileno())
        shared_cluster.run_command("finish", "--aborted", mounts[0].get_store_path(path.parent))
    assert wait_for_file(other_path.parent / ".recovered/out") == content


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_mount_ends_after_a_signal_right_after_the_change_of_the_flag(shared_cluster, signal_number):
    with open_mount(shared_cluster) as mount:
        with expect_error(errno.ENOTCONN), open(mount.create_dataset() / "out", "wb", buffering=0) as file:
            write_until_flag(file, True)
            mount.process.send_signal(signal_number)
            assert mount.process.wait(TIMEOUT_S) == (0 if signal_number == signal.SIGTERM else -signal_number)
