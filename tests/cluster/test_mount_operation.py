"""Mounting, unmounting, and the mount under failures."""

import ctypes
import errno
import json
import mmap
import os
import shutil
import signal
import subprocess
import time

import pytest

from local_cluster import PALDERA, destroy_device, kill_servers, make_environment, wait_until
from local_mount import create_mount_point, is_mounted, open_mount
from mount_helpers import expect_error, generate_bytes, get_stat_error, requires_fuse, requires_root, wait_for_file
from prerequisites import mark_prerequisite

pytestmark = requires_fuse

MAX_FILE_COUNT = 4096  # Bounds the disk space of a test that is never refused.
MAX_STOP_DELAY_S = 0.5  # Half of the time for which a mount expects the RELEASE of a closed file.


def test_unmount_ends_the_process_and_sigterm_unmounts(shared_cluster):
    with open_mount(shared_cluster) as mount:
        subprocess.run(["fusermount3", "-u", mount.root], check=True)
        assert mount.process.wait(60) == 0
    with open_mount(shared_cluster) as mount, open_mount(shared_cluster) as other:
        dataset = mount.create_dataset()
        descriptor = os.open(dataset / "open", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"written")
        mount.process.terminate()
        assert mount.process.wait(60) == 0 and not is_mounted(mount.root)
        with expect_error(errno.ENOTCONN):
            os.close(descriptor)
        assert wait_for_file(other.get_path(mount.get_store_path(dataset / ".recovered/open"))) == b"written"


def test_invalid_arguments_fail_without_mounting(shared_cluster):
    with create_mount_point() as root:
        for arguments, status, message in [
            ([root / "missing"], 1, b"No such file"),
            ([root / "missing", "--background"], 1, b"No such file"),
            ([root, "-o", "threads=0"], 2, b"threads=0"),
            ([root, "-o", "umask=8"], 2, b"umask=8"),
            ([root, "-o", "threads=4,memory_budget=20MiB"], None, b"less than 16MiB"),
            ([root, "-o", "unknown"], None, b"unknown"),
        ]:
            result = shared_cluster.run_command("mount", *arguments, expected_status=status)
            assert result.returncode != 0 and message in result.stderr and not is_mounted(root)


@requires_root
@mark_prerequisite(shutil.which("mount.fuse3", path="/sbin:/usr/sbin"), "needs mount.fuse3")
def test_fstab_entry_mounts_in_the_background(shared_cluster, tmp_path):
    shared_cluster.put_bytes("/mx1/fstab/scan/file", b"content")
    with create_mount_point() as root:
        # The type fuse.paldera needs the installed program. This form names the program and passes the same arguments.
        source = f"{PALDERA}#{shared_cluster.get_client_config()}"
        (tmp_path / "fstab").write_text(f"{source} {root} fuse ro,_netdev,nofail,threads=1,uid=77 0 0\n")
        subprocess.run(
            ["mount", "--fstab", tmp_path / "fstab", root], env=make_environment(None), check=True, timeout=120
        )
        assert (root / "mx1/fstab/scan/file").read_bytes() == b"content"
        assert (root / "mx1/fstab/scan/file").stat().st_uid == 77
        assert os.statvfs(root).f_flag & os.ST_NOSUID
        with expect_error(errno.EROFS):
            (root / "mx1/fstab/scan/new").touch()
        subprocess.run(["umount", root], check=True)


def test_killed_mount_loses_nothing_acknowledged_or_written_earlier(shared_cluster):
    content = generate_bytes(3_000_000)
    with open_mount(shared_cluster) as mount, open_mount(shared_cluster) as other:
        dataset = mount.create_dataset()
        (dataset / "closed").write_bytes(content)
        # As HDF5 does, this writer updates a header after each frame and never calls fsync().
        frames, written_descriptor = generate_bytes(800_000), os.open(
            dataset / "written", os.O_RDWR | os.O_CREAT, 0o600
        )
        for offset in range(0, len(frames), 20_000):
            os.pwrite(written_descriptor, frames[offset : offset + 20_000], 8 + offset)
            os.pwrite(written_descriptor, b"%08d" % (offset + 20_000), 0)
            time.sleep(0.05)
        time.sleep(6)  # The draft is invisible. The simulation tests check the exact delay.
        descriptors = [os.open(dataset / name, os.O_WRONLY | os.O_CREAT) for name in ("synchronized", "flushed")]
        for descriptor in descriptors:
            os.write(descriptor, content)
        os.fsync(descriptors[0])
        os.close(os.dup(descriptors[1]))
        mount.process.kill()
        mount.process.wait()
        for descriptor in [*descriptors, written_descriptor]:
            with expect_error(errno.ENOTCONN):
                os.close(descriptor)
        dataset = other.get_path(mount.get_store_path(dataset))
        for name in ("closed", ".recovered/synchronized", "flushed"):
            assert wait_for_file(dataset / name) == content
        assert sorted(os.listdir(dataset)) == [".recovered", "closed", "flushed"]
        marks = [os.getxattr(dataset / name, "user.paldera.incomplete") for name in ("closed", "flushed")]
        assert marks == [b"false", b"true"]
        assert (dataset / ".recovered/written").read_bytes() == b"00800000" + frames
        assert (dataset / ".recovered/written").stat().st_mode & 0o777 == 0o600


def test_north_shows_the_replicated_prefix_and_says_what_it_cannot_know(cluster):
    with open_mount(cluster) as mount, open_mount(cluster, site="north") as north:
        dataset = mount.create_dataset()
        replica = north.get_path(mount.get_store_path(dataset))
        for name in ("first", "vacated"):
            (dataset / name).write_bytes(b"content")
        assert wait_for_file(replica / "vacated") == b"content"
        with expect_error(errno.ENOENT):
            (replica / "missing").stat()
        for change in [(replica / "new").touch, (replica / "new").mkdir, (replica / "first").unlink]:
            with expect_error(errno.EROFS):
                change()
        with expect_error(errno.EROFS):
            open(replica / "first", "wb")

        cluster.cut_wan()
        (dataset / "second").write_bytes(b"later")
        (dataset / "vacated").unlink()
        with expect_error(errno.EBUSY):
            os.open(dataset / "vacated", os.O_WRONLY | os.O_CREAT)
        assert os.getxattr(dataset / "second", "user.paldera.remote_safe") == b"false"
        assert sorted(os.listdir(replica)) == ["first", "vacated"]
        with expect_error(errno.EHOSTUNREACH):
            (replica / "second").stat()
        cluster.heal_wan()
        cluster.run_command("wait", mount.get_store_path(dataset), "--remote-safe")
        assert (replica / "second").read_bytes() == b"later"


def test_file_behind_a_slow_wan_is_eremote(create_cluster):
    cluster = create_cluster("--wan-rate", "1MB/s")
    with open_mount(cluster) as mount, open_mount(cluster, site="north") as north:
        path = mount.create_dataset() / "large"
        cluster.run_command("wait", mount.get_store_path(path.parent), "--remote-safe")
        path.write_bytes(generate_bytes(100_000_000))
        replica = north.get_path(mount.get_store_path(path))
        wait_until(lambda: get_stat_error(replica) == errno.EREMOTE, "North knows that the primary has the file")
        assert os.listdir(replica.parent) == []


def test_full_backlog_refuses_at_create(create_cluster):
    cluster = create_cluster("--backlog-limit", "8MiB")
    content = generate_bytes(1 << 20)
    with open_mount(cluster) as mount:
        dataset = mount.create_dataset()
        cluster.cut_wan()
        for index in range(MAX_FILE_COUNT):
            try:
                file = open(dataset / str(index), "wb")
            except OSError as error:
                assert error.errno == errno.ENOSPC
                break
            with file:
                file.write(content)
        else:
            raise AssertionError(f"{MAX_FILE_COUNT} files were created without ENOSPC")
        assert "backlog" in mount.read_log()
        assert len(os.listdir(dataset)) == index and (dataset / "0").read_bytes() == content


def test_beamtime_through_mounts_keeps_the_promises_under_failures(cluster):
    servers = cluster.get_servers()
    with open_mount(cluster) as mount, open_mount(cluster, site="north") as north:
        options = ["--mount", mount.root, "--north-mount", north.root, "--rate", "4MB/s", "--size-scale", 0.05]
        bench = cluster.start_command("bench", "beamtime", *options, "--duration", "8s", "--json")
        wait_until(lambda: os.listdir(mount.root), "the first file is written")
        destroy_device(servers[0].capacity_devices[0])
        destroy_device(servers[1].flash_devices[0])
        kill_servers([servers[2]])
        report = json.loads(bench.communicate()[0])
    assert bench.returncode == 0 and report["violation_count"] == 0 and report["error_count"] == 0, report


def test_server_and_disk_failures_are_invisible_to_an_open_file(single_site_cluster):
    servers = single_site_cluster.get_servers()
    content = generate_bytes(8_000_000)
    faults = [
        lambda: kill_servers([servers[0]]),
        lambda: destroy_device(servers[1].flash_devices[0]),
        lambda: servers[2].send_signal(signal.SIGSTOP),
    ]
    with open_mount(single_site_cluster) as mount:
        dataset = mount.create_dataset()
        try:
            with open(dataset / "large", "w+b", buffering=0) as file:
                for index, inject_fault in enumerate(faults):
                    file.write(content)
                    inject_fault()
                    (dataset / str(index)).write_bytes(content)
                os.pwrite(file.fileno(), b"header", 0)
            assert (dataset / "large").read_bytes() == b"header" + (content * len(faults))[6:]
            assert all((dataset / str(index)).read_bytes() == content for index in range(len(faults)))
        finally:
            servers[2].send_signal(signal.SIGCONT)


def unmount_after_close(cluster, is_closed_by_child):
    """Stop the mount from the end of a close until the unmount has dropped its RELEASE.

    Return whether the file is marked incomplete, and the seconds from the start of the close to the stop.
    """
    with open_mount(cluster) as mount:
        path = mount.create_dataset() / "frame"
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"frame")
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        address = libc.mmap(None, ctypes.c_size_t(5), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[descriptor]) if is_closed_by_child else None
        close_time = time.monotonic()
        os.close(descriptor)
        if child:
            time.sleep(1.5)  # Until the mount no longer expects a RELEASE after that close.
            close_time = time.monotonic()
            child.communicate(timeout=60)
        mount.process.send_signal(signal.SIGSTOP)
        try:
            os.waitid(os.P_PID, mount.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            stop_delay_s = time.monotonic() - close_time
            assert libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(5)) == 0
            assert libc.umount2(bytes(mount.root), 0) == 0
        finally:
            mount.process.send_signal(signal.SIGCONT)
    (entry,) = cluster.run_json_lines_command("ls", mount.get_store_path(path.parent))
    assert (entry["path"], entry["size"]) == (mount.get_store_path(path), 5)
    return entry.get("incomplete", False), stop_delay_s


@requires_root
@pytest.mark.skipif(not os.path.isdir("/sys/class/bdi"), reason="the mount cannot see the end of its superblock")
@pytest.mark.parametrize("is_closed_by_child", [False, True])
def test_unmount_right_after_a_close_leaves_a_complete_file(shared_cluster, is_closed_by_child):
    """A mount that runs for 1 s without the RELEASE rightly marks the file, so only such an attempt is repeated."""

    def is_file_complete():
        is_marked, stop_delay_s = unmount_after_close(shared_cluster, is_closed_by_child)
        assert not is_marked or stop_delay_s > MAX_STOP_DELAY_S
        return not is_marked

    wait_until(is_file_complete, f"the mount is stopped within {MAX_STOP_DELAY_S} s of a close")
