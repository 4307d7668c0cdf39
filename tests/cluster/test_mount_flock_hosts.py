"""An exclusive `flock` excludes the exclusive ones of other mounts."""

import contextlib
import errno
import fcntl
import os
import shutil
import signal
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from local_mount import open_mount
from mount_helpers import expect_error, requires_fuse

pytestmark = requires_fuse

MOUNT_ARGUMENTS = ("-o", "threads=2")
TIMEOUT_S = 60


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture(scope="module")
def mounts(cluster):
    with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
        yield mount, other_mount


def create_lock_file(cluster, is_staged=True):
    dataset = f"/mx1/p{uuid.uuid4().hex[:8]}/analysis"
    if is_staged:
        cluster.run_command("stage", dataset)
    cluster.put_bytes(f"{dataset}/directory/lock", b"")
    return f"{dataset}/directory/lock"


def try_lock(file, operation=fcntl.LOCK_EX):
    with contextlib.suppress(BlockingIOError):
        fcntl.flock(file, operation | fcntl.LOCK_NB)
        return True
    return False


@pytest.mark.parametrize("is_staged, first_mode", [(True, "rb"), (True, "ab"), (False, "rb")])
def test_flock_has_one_holder_also_after_a_rename(cluster, mounts, is_staged, first_mode):
    path = create_lock_file(cluster, is_staged)
    with open(mounts[0].get_path(path), first_mode) as first_file:
        assert try_lock(first_file)
        cluster.run_command("mv", path, f"{path}.renamed")
        with open(mounts[1].get_path(f"{path}.renamed"), "rb") as second_file:
            assert not try_lock(second_file)
            fcntl.flock(first_file, fcntl.LOCK_UN)
            assert try_lock(second_file)
            assert not try_lock(first_file)


def test_flock_protects_counter_of_two_hosts(cluster, mounts, tmp_path):
    path, counter_path = create_lock_file(cluster), tmp_path / "counter"
    counter_path.write_text("0")

    def increment_counter(mount):
        for _ in range(5):
            script = 'count=$(cat "$0"); sleep 0.02; echo $((count + 1)) > "$0"'
            command = ["flock", mount.get_path(path), "sh", "-c", script, counter_path]
            subprocess.run(command, check=True, timeout=TIMEOUT_S)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(increment_counter, mounts * 2))
    assert int(counter_path.read_text()) == 20


def test_signal_ends_wait_for_flock_of_another_host(cluster, mounts):
    path = create_lock_file(cluster)
    with open(mounts[0].get_path(path), "rb") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        command = ["flock", "--timeout", "0.3", "--conflict-exit-code", "7", mounts[1].get_path(path), "true"]
        assert subprocess.run(command, timeout=TIMEOUT_S).returncode == 7
    subprocess.run(["flock", mounts[1].get_path(path), "true"], check=True, timeout=TIMEOUT_S)


def test_stopped_mount_releases_its_flock(cluster, mounts):
    path = create_lock_file(cluster)
    with open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        descriptor = os.open(mount.get_path(path), os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        mount.process.send_signal(signal.SIGTERM)
        assert mount.process.wait(TIMEOUT_S) == 0
        with contextlib.suppress(OSError):
            os.close(descriptor)
    with open(mounts[0].get_path(path), "rb") as file:
        assert try_lock(file)


@pytest.mark.parametrize("is_staged", [False, True])
def test_flock_has_one_holder_across_a_finish(cluster, mounts, is_staged):
    path = create_lock_file(cluster, is_staged)
    with open(mounts[0].get_path(path), "rb") as holder:
        assert try_lock(holder)
        cluster.run_command("finish", path.removesuffix("/directory/lock"))
        with open(mounts[1].get_path(path), "rb") as file:
            assert not try_lock(file)
            fcntl.flock(holder, fcntl.LOCK_UN)
            assert try_lock(file)


def test_exclusive_flock_is_refused_at_north(cluster):
    path = create_lock_file(cluster, is_staged=False)
    cluster.run_command("wait", "--remote-safe", path)
    with open_mount(cluster, *MOUNT_ARGUMENTS, site="north") as mount, open(mount.get_path(path), "rb") as file:
        with expect_error(errno.ENOLCK):
            fcntl.flock(file, fcntl.LOCK_EX)
        assert try_lock(file, fcntl.LOCK_SH)


def test_flock_does_not_create_a_removed_dataset(cluster, mounts):
    path = create_lock_file(cluster, is_staged=False)
    dataset = path.removesuffix("/directory/lock")
    with open(mounts[0].get_path(path), "rb") as file:
        shutil.rmtree(mounts[1].get_path(dataset))
        with expect_error(errno.ENOLCK):
            fcntl.flock(file, fcntl.LOCK_EX)
        cluster.run_command("stat", dataset, expected_status=3)


def test_local_handovers_do_not_starve_another_host(cluster, mounts):
    path, has_begun, is_done = create_lock_file(cluster), threading.Event(), threading.Event()

    def lock_repeatedly():
        with open(mounts[0].get_path(path), "rb") as file:
            while not is_done.is_set():
                fcntl.flock(file, fcntl.LOCK_EX)
                has_begun.set()
                is_done.wait(0.2)
                fcntl.flock(file, fcntl.LOCK_UN)

    with ThreadPoolExecutor(3) as pool:
        lockers = [pool.submit(lock_repeatedly) for _ in range(3)]
        try:
            assert has_begun.wait(TIMEOUT_S)
            subprocess.run(["flock", mounts[1].get_path(path), "true"], check=True, timeout=TIMEOUT_S)
        finally:
            is_done.set()
    assert [locker.exception() for locker in lockers] == [None] * 3


def test_claim_that_passes_to_the_writer_of_a_new_file_ends(mounts):
    path = mounts[0].create_dataset() / "log"
    with open(path, "wb") as writer, open(path, "rb") as reader, ThreadPoolExecutor(1) as pool:
        fcntl.flock(reader, fcntl.LOCK_EX)
        request = pool.submit(fcntl.flock, writer, fcntl.LOCK_EX)
        wait([request], timeout=0.3)  # A request that arrives after the unlock takes over no claim, and passes too.
        fcntl.flock(reader, fcntl.LOCK_UN)
        request.result(TIMEOUT_S)
    other_path = mounts[1].get_path(mounts[0].get_store_path(path))
    subprocess.run(["flock", other_path, "true"], check=True, timeout=TIMEOUT_S)
