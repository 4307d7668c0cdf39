"""Staging datasets through two mounts. test_mount_model.py has the operations of one mount."""

import collections
import contextlib
import errno
import fcntl
import mmap
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cli_helpers import make_dataset_path
from local_cluster import wait_until
from local_mount import open_mount
from mount_helpers import expect_error, generate_bytes, get_stat_error, make_python_command, requires_fuse
from mount_helpers import wait_for_file

pytestmark = requires_fuse

# One path as the command line and each mount show it.
Views = collections.namedtuple("Views", "store_path first second north")


@pytest.fixture(scope="module")
def mounts(shared_cluster):
    with open_mount(shared_cluster) as first, open_mount(shared_cluster) as second:
        with open_mount(shared_cluster, site="north") as north:
            yield first, second, north


@pytest.fixture
def views(shared_cluster, mounts):
    """A free name in a new staging dataset."""
    dataset_path = make_dataset_path()
    shared_cluster.run_command("stage", dataset_path)
    return Views(f"{dataset_path}/file", *(mount.get_path(f"{dataset_path}/file") for mount in mounts))


def get_computed_values(path, *names):
    return [os.getxattr(path, f"user.paldera.{name}").decode() for name in names]


def append_bytes(path, content):
    with open(path, "ab") as file:
        file.write(content)


def overwrite_in_place(path, content):
    with open(path, "r+b") as file:
        file.write(content)


def replace_by_rename(path, content):
    path.with_name("temporary").write_bytes(content)
    path.with_name("temporary").replace(path)


def delete_and_create(path, content):
    path.unlink()
    path.write_bytes(content)


def test_open_and_stat_see_the_last_close_of_any_host(shared_cluster, views):
    assert not views.second.exists()
    views.first.write_bytes(b"0")
    changes = [
        overwrite_in_place,
        replace_by_rename,
        delete_and_create,
        lambda path, content: path.write_bytes(content),
        lambda _, content: shared_cluster.put_bytes(views.store_path, content),
    ]
    # Each size occurs twice, so that only the version tells the contents apart.
    for index in range(20):
        writer, reader = (views.first, views.second) if index % 3 else (views.second, views.first)
        content = generate_bytes(5000 * (index // 2 + 1), index)
        changes[index % len(changes)](writer, content)
        assert reader.stat().st_size == len(content), index
        assert reader.read_bytes() == writer.read_bytes() == content, index
    os.truncate(views.first, 3)
    append_bytes(views.second, b"!")
    assert views.first.read_bytes() == content[:3] + b"!"
    views.second.unlink()
    assert not views.first.exists()


@pytest.mark.parametrize("change", [overwrite_in_place, replace_by_rename, delete_and_create])
def test_reader_keeps_one_whole_version(views, change):
    old_content, new_content = generate_bytes(12_000_000, 1), generate_bytes(13_000_000, 2)
    views.first.write_bytes(old_content)
    with open(views.second, "rb", buffering=0) as reader:
        change(views.first, new_content)
        assert views.second.read_bytes() == new_content
        assert reader.read() == old_content
        with mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            assert mapping[:] == old_content


def test_opens_do_not_fail_while_another_host_replaces_the_file(views):
    contents = [bytes([index]) * (100_000 + index) for index in range(60)]
    views.first.write_bytes(contents[0])
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(lambda: [replace_by_rename(views.first, content) for content in contents])
        while not writing.done():
            assert views.second.read_bytes() in contents
        writing.result()


@pytest.mark.xfail(reason="the kernel repeats an open only once after ESTALE", strict=False)
def test_opens_for_writing_do_not_fail_while_both_hosts_replace_the_name(views):
    def write_and_rename(path):
        errors = set()
        names = [path, path.with_name("other")]
        for index in range(60):
            try:
                names[index % 2].write_bytes(b"content")
                names[index // 2 % 2].replace(names[1 - index // 2 % 2])
            except OSError as error:
                errors.add(error.errno)
        return errors

    with ThreadPoolExecutor(6) as pool:
        assert errno.ESTALE not in set().union(*pool.map(write_and_rename, [views.first, views.second] * 3))


def test_second_writing_host_is_refused_and_reads_live(shared_cluster, mounts, views):
    with open(views.first, "wb", buffering=0) as writer, open(views.second, "rb", buffering=0) as reader:
        for change in (lambda: open(views.second, "wb"), lambda: os.truncate(views.second, 0)):
            with expect_error(errno.EBUSY):
                change()
        assert f"is open for writing by the mount with process id {mounts[0].process.pid}" in mounts[1].read_log()
        assert shared_cluster.run_json_command("stat", views.store_path)["open"]
        for path in (views.first, views.second):
            assert os.listdir(path.parent) == ["file"]
            assert get_computed_values(path, "open", "staged", "remote_safe") == ["true", "true", "false"]
        # As SWMR does: the data first, then the header that refers to it.
        for count in range(1, 6):
            os.pwrite(writer.fileno(), bytes([count]) * 3000, 3000 * count)
            os.pwrite(writer.fileno(), bytes([count]), 0)
            wait_until(lambda: os.pread(reader.fileno(), 1, 0) == bytes([count]), "the header is visible")
            assert os.fstat(reader.fileno()).st_size == 3000 * (count + 1)
            assert os.pread(reader.fileno(), 4000, 3000 * count) == bytes([count]) * 3000
    assert get_computed_values(views.second, "open", "staged", "remote_safe") == ["false", "true", "false"]
    append_bytes(views.second, b"second host")


def test_tail_follows_appends_to_a_closed_file(views):
    views.first.write_bytes(b"first\n")
    with subprocess.Popen(["tail", "-s", "0.05", "-f", views.second], stdout=subprocess.PIPE) as tail:
        assert tail.stdout.readline() == b"first\n"
        append_bytes(views.first, b"second\n")
        assert tail.stdout.readline() == b"second\n"
        with open(views.first, "ab", buffering=0) as file:
            file.write(b"third\n")
            assert tail.stdout.readline() == b"third\n"
        tail.terminate()


FOLLOWER_PROGRAM = """
import os, sys, time
descriptor, frame_bytes, offset = os.open(sys.argv[1], os.O_RDONLY), int(sys.argv[2]), 0
while 0 not in (data := os.read(descriptor, 1 << 20)):
    offset += len(data)
    if not data:
        time.sleep(0.001)
    elif offset % frame_bytes == 0:
        print(offset, flush=True)
print("zeros", flush=True)
"""


def test_concurrent_followers_read_no_zeros(views):
    frame = b"x" * ((4 << 20) + 100)
    views.first.write_bytes(frame)
    command = [*make_python_command(FOLLOWER_PROGRAM), views.second, str(len(frame))]
    with contextlib.ExitStack() as stack:
        followers = []
        for _ in range(4):
            followers.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True)))
            stack.callback(followers[-1].kill)
        for frame_count in range(1, 13):
            assert {follower.stdout.readline() for follower in followers} == {f"{frame_count * len(frame)}\n"}
            append_bytes(views.first, frame)


def test_first_read_after_the_attribute_lifetime_returns_the_append(views):
    views.first.write_bytes(b"first")
    with open(views.second, "rb", buffering=0) as reader:
        assert reader.read(8192) == b"first"
        for size in (50, 4096 - 55, 1, 1, 5000):
            content = generate_bytes(size, seed=size)
            append_bytes(views.first, content)
            time.sleep(0.2)  # The size is cached for 0.1 s, and any request would refresh it.
            assert reader.read(8192) == content


def test_reader_that_follows_an_open_append_refuses_bytes_that_were_overwritten(views):
    content = generate_bytes(65536)
    views.first.write_bytes(content)
    with open(views.second, "rb", buffering=0) as reader, open(views.first, "r+b", buffering=0) as writer:
        os.pwrite(writer.fileno(), b"appended", len(content))
        wait_until(lambda: os.fstat(reader.fileno()).st_size > len(content), "the reader follows the append")
        os.pwrite(writer.fileno(), bytes(len(content) + 8), 0)
        os.fsync(writer.fileno())
        assert os.pread(reader.fileno(), len(content), 0) == content
        with pytest.raises(OSError) as failure:
            os.pread(reader.fileno(), 8, len(content))
        assert failure.value.errno in (errno.ESTALE, errno.EIO)  # The page cache of older kernels reports EIO.


def test_writer_sees_the_attributes_of_another_host_and_keeps_its_own(views):
    with open(views.first, "wb", buffering=0) as file:
        descriptor = file.fileno()
        os.chmod(views.second, 0o600)
        os.setxattr(views.second, "user.remote", b"value")
        wait_until(lambda: os.listxattr(descriptor) == ["user.remote"], "the writer has the attribute")
        assert os.fstat(descriptor).st_mode == 0o100600
        os.fchmod(descriptor, 0o640)
        assert views.first.stat().st_mode == 0o100640
    assert views.second.stat().st_mode == 0o100640


def test_large_attribute_of_an_open_file_can_be_replaced(views):
    with open(views.first, "wb", buffering=0) as file:
        for index in range(4):
            os.setxattr(file.fileno(), "user.large", bytes([index]) * 20_000)
            if index == 1:
                os.fsync(file.fileno())
        with expect_error(errno.E2BIG):
            os.setxattr(file.fileno(), "user.second", bytes(20_000))
    assert os.getxattr(views.second, "user.large") == bytes([3]) * 20_000


@pytest.mark.parametrize("truncate_file", [lambda path: path.write_bytes(b""), lambda path: os.truncate(path, 0)])
def test_read_during_a_local_truncation_returns_no_zeros(views, truncate_file):
    content = b"x" * 100
    with ThreadPoolExecutor() as pool:
        for _ in range(40):
            views.first.write_bytes(content)
            with open(views.first, "rb", buffering=0) as reader:
                truncation = pool.submit(truncate_file, views.first)
                while not truncation.done():
                    os.posix_fadvise(reader.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                    assert os.pread(reader.fileno(), 200, 0) in (content, b"")
                truncation.result()


def test_processes_of_one_host_append_concurrently(views):
    script = "for name in a b c d; do (for index in $(seq 40); do echo $name$index >> file; done) & done; wait"
    result = subprocess.run(["sh", "-ec", script], cwd=views.first.parent, capture_output=True, check=True)
    assert result.stderr == b""
    expected_lines = sorted(f"{name}{index}" for name in "abcd" for index in range(1, 41))
    assert sorted(views.first.read_text().split()) == expected_lines


def test_two_hosts_append_without_losing_a_line(views):
    def append_lines(path, name):
        for index in range(40):
            while True:
                try:
                    append_bytes(path, f"{name}{index}\n".encode())
                    break
                except OSError as error:
                    assert error.errno == errno.EBUSY

    views.first.touch()
    with ThreadPoolExecutor() as pool:
        list(pool.map(append_lines, (views.first, views.second), "ab"))
    assert sorted(views.first.read_text().split()) == sorted(f"{name}{index}" for name in "ab" for index in range(40))


def test_hard_links_share_bytes_and_locks(views):
    link = views.first.with_name("link")
    with open(views.first, "wb", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        os.link(views.first, link)
        assert os.fstat(file.fileno()).st_nlink == 2
        with open(link, "ab") as other, expect_error(errno.EAGAIN):
            other.write(b"content")
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
    assert views.second.samefile(views.second.with_name("link")) and views.second.read_bytes() == b"content"
    views.first.unlink()
    assert link.stat().st_nlink == views.second.with_name("link").stat().st_nlink == 1


@pytest.mark.parametrize("function", ["flock", "lockf"])
def test_lock_excludes_openers_of_later_versions_and_a_waiter_can_be_killed(views, function):
    def start_locker(flags):
        script = f"import fcntl, sys; f = open(sys.argv[1], 'ab'); print(flush=True); fcntl.{function}(f, {flags})"
        locker = subprocess.Popen([*make_python_command(script), views.first], stdout=subprocess.PIPE)
        assert locker.stdout.readline() == b"\n"
        return locker

    views.first.write_bytes(b"first")
    with open(views.first, "rb", buffering=0) as holder:
        getattr(fcntl, function)(holder, fcntl.LOCK_SH)
        append_bytes(views.second, b"second")
        wait_until(lambda: os.fstat(holder.fileno()).st_size == 11, "the holder has followed the append")
        assert start_locker(fcntl.LOCK_EX | fcntl.LOCK_NB).wait(60) == 1
        killed_waiter, waiter = start_locker(fcntl.LOCK_EX), start_locker(fcntl.LOCK_EX)
        with pytest.raises(subprocess.TimeoutExpired):
            waiter.wait(0.5)
        killed_waiter.kill()
        assert killed_waiter.wait(60) == -signal.SIGKILL
    assert waiter.wait(60) == 0


def test_writer_follows_its_file_when_another_host_takes_the_name(views):
    with open(views.first, "w+b", buffering=0) as file:
        file.write(b"old")
        views.second.rename(views.second.with_name("rotated"))
        views.second.write_bytes(b"new")
        assert views.first.read_bytes() == b"new"
        file.write(b" and more")
    assert views.second.with_name("rotated").read_bytes() == b"old and more"


def test_killed_writer_leaves_its_bytes_marked_incomplete(views):
    child = subprocess.run(["sh", "-c", "exec 3> file; echo partial >&3; kill -9 $$"], cwd=views.first.parent)
    assert child.returncode == -signal.SIGKILL
    wait_until(lambda: get_computed_values(views.second, "open") == ["false"], "the lease has ended")
    assert views.second.read_bytes() == b"partial\n" and get_computed_values(views.second, "incomplete") == ["true"]
    append_bytes(views.first, b"complete\n")
    assert get_computed_values(views.second, "incomplete") == ["false"]


def test_fsync_and_close_survive_a_killed_mount(shared_cluster, views):
    content = generate_bytes(3_000_000)
    with open_mount(shared_cluster) as mount:
        path = mount.get_path(views.store_path)
        path.with_name("closed").write_bytes(content)
        assert views.second.with_name("closed").exists()  # This waits until the mount has ended the lease.
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, content)
        os.fsync(descriptor)
        path.with_name("closed_last").write_bytes(content)
        mount.process.kill()
        mount.process.wait()
        with expect_error(errno.ENOTCONN):
            os.close(descriptor)
    assert views.second.read_bytes() == views.second.with_name("closed").read_bytes() == content
    # If the kill has preceded the publication, the name is busy until the mount's lease ends.
    last_path = views.second.with_name("closed_last")
    wait_until(lambda: get_stat_error(last_path) != errno.EBUSY, f"{last_path} is published")
    assert last_path.read_bytes() == content


def test_north_refuses_until_the_finish_and_the_primary_afterwards(shared_cluster, views):
    views.first.write_bytes(b"content")
    (views.first.parent / "directory").mkdir()
    wait_until(lambda: os.path.isdir(views.north.parent), "North has the dataset's directory")
    for read in (views.north.read_bytes, lambda: os.listdir(views.north.parent)):
        with expect_error(errno.EREMOTE):
            read()
    assert get_computed_values(views.first.parent, "dataset_state", "staged") == ["staging", "true"]
    status = views.first.stat()
    with open(views.second, "rb") as reader:
        shared_cluster.run_command("finish", os.path.dirname(views.store_path))
        assert reader.read() == b"content"
    with expect_error(errno.EPERM):
        open(views.first, "ab")
    assert wait_for_file(views.north) == b"content"
    assert (views.north.stat().st_ino, views.north.stat().st_mtime_ns) == (status.st_ino, status.st_mtime_ns)
    for path in (views.first, views.first.parent / "directory", views.first.parent):
        assert get_computed_values(path, "staged") == ["false"]


def test_mkdir_below_a_staging_prefix_makes_a_staging_dataset(shared_cluster, mounts):
    with shared_cluster.get_site_config().open("a") as file:
        file.write('\n[[beamlines]]\nname = "id15"\nstaging_prefixes = ["processed"]\n')
    shared_cluster.run_command("admin", "reload")
    shared_cluster.wait_for_status(
        lambda status: "id15" in [beamline["name"] for beamline in status["beamlines"]], "the setting is in effect"
    )
    datasets = [mounts[0].get_path(f"/id15/{name}/scan") for name in ("processed", "raw")]
    for dataset in datasets:
        dataset.mkdir(parents=True)
        (dataset / "file").write_bytes(b"first")
    append_bytes(datasets[0] / "file", b"second")
    with expect_error(errno.EPERM):
        append_bytes(datasets[1] / "file", b"second")
