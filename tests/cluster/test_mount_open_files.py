"""An open file of an ordinary dataset is shared on its own mount, and survives `finish` and signalled children."""

import errno
import os
import signal
import subprocess
import time

import pytest

from local_cluster import PALDERA, make_environment
from local_mount import open_mount
from mount_helpers import expect_error, generate_bytes, make_python_command, requires_fuse, wait_for_file

pytestmark = requires_fuse

POOL_WRITER = """
import multiprocessing, os, time
descriptor = os.open("out", os.O_WRONLY | os.O_CREAT, 0o644)
def write_record(index):
    os.pwrite(descriptor, b"record", 6 * index)
    written.release()
    time.sleep(600)
context = multiprocessing.get_context("fork")
written = context.Semaphore(0)
with context.Pool({0}) as pool:
    pool.map_async(write_record, range({0}), chunksize=1)
    for _ in range({0}):
        written.acquire()
os.close(descriptor)
"""


@pytest.fixture(scope="module")
def mounts(shared_cluster):
    with open_mount(shared_cluster) as primary, open_mount(shared_cluster, site="north") as north:
        yield primary, north


def test_finish_is_refused_until_a_saved_file_is_closed(shared_cluster, mounts):
    dataset = mounts[0].create_dataset()
    store_path = mounts[0].get_store_path(dataset)
    with open(dataset / "out", "wb", buffering=0) as file:
        file.write(b"first")
        os.fsync(file.fileno())
        assert b"still open" in shared_cluster.run_command("finish", store_path, expected_status=1).stderr
        file.write(b"second")
    shared_cluster.run_command("finish", store_path)
    assert (dataset / "out").read_bytes() == b"firstsecond"


def test_file_without_a_draft_at_finish_is_recovered_at_both_sites(shared_cluster, mounts):
    primary, north = mounts
    dataset = primary.create_dataset()
    store_path = primary.get_store_path(dataset)
    content = generate_bytes(3_000_000)
    # It starts first, because a later child would close its copy of the descriptor, which saves a draft.
    command = [
        "sh",
        "-c",
        'read line; exec "$0" --config "$1" finish "$2"',
        PALDERA,
        shared_cluster.get_client_config(),
    ]
    finish = subprocess.Popen([*command, store_path], stdin=subprocess.PIPE, env=make_environment(None))
    with expect_error(errno.EPERM), open(dataset / "out", "wb", buffering=0) as file:
        finish.communicate(b"\n")
        file.write(content)
    assert finish.returncode == 0
    # The recovery follows the RELEASE, and then North's acknowledgement that the names are no longer sealed.
    assert wait_for_file(dataset / ".recovered/out") == content
    shared_cluster.run_command("wait", store_path, "--remote-safe")
    assert north.get_path(f"{store_path}/.recovered/out").read_bytes() == content


def test_stream_that_is_open_at_finish_is_recovered_and_a_later_one_is_not(shared_cluster, mounts):
    dataset = mounts[0].create_dataset()
    store_path = mounts[0].get_store_path(dataset)
    content = generate_bytes(20_000_000)
    with shared_cluster.start_command("put", "-", f"{store_path}/out", stdin=subprocess.PIPE) as put:
        put.stdin.write(content)
        put.stdin.flush()
        shared_cluster.run_command("finish", store_path)
        put.communicate()
    assert put.returncode == 1
    assert (dataset / ".recovered/out").read_bytes() == content
    time.sleep(3)  # A file that is created within one round trip after the end counts as open.
    shared_cluster.put_bytes(f"{store_path}/late", b"late", expected_status=1)
    assert os.listdir(dataset / ".recovered") == ["out"]


@pytest.mark.parametrize("worker_count", [1, 4])
def test_creator_publishes_what_terminated_pool_workers_wrote(mounts, worker_count):
    dataset = mounts[0].create_dataset()
    subprocess.run(make_python_command(POOL_WRITER.format(worker_count)), cwd=dataset, check=True)
    assert os.listdir(dataset) == ["out"]
    assert (dataset / "out").read_bytes() == b"record" * worker_count
    assert os.getxattr(dataset / "out", "user.paldera.incomplete") == b"true"


def test_truncated_output_of_a_killed_child_is_marked_at_both_sites(mounts):
    dataset = mounts[0].create_dataset()
    with open(dataset / "out", "wb") as file:
        child = subprocess.run(["sh", "-c", "echo partial; kill -9 $$"], stdout=file)
        assert child.returncode == -signal.SIGKILL
    for mount in mounts:
        path = mount.get_path(mounts[0].get_store_path(dataset / "out"))
        assert wait_for_file(path) == b"partial\n"
        assert os.getxattr(path, "user.paldera.incomplete") == b"true"


def test_other_processes_list_read_and_write_an_open_file_only_on_its_mount(shared_cluster, mounts):
    dataset = mounts[0].create_dataset()
    store_path = mounts[0].get_store_path(dataset)
    (dataset / "closed").touch()
    with open(dataset / "out", "ab", buffering=0) as file:
        file.write(b"first\n")
        script = "ls; stat -c %s out; echo second >> out; cat out"
        assert subprocess.check_output(["sh", "-ec", script], cwd=dataset) == b"closed\nout\n6\nfirst\nsecond\n"
        with subprocess.Popen(["tail", "-s", "0.05", "-n", "1", "-f", dataset / "out"], stdout=subprocess.PIPE) as tail:
            assert tail.stdout.readline() == b"second\n"
            file.write(b"third\n")
            assert tail.stdout.readline() == b"third\n"
            tail.terminate()
        values = [os.getxattr(dataset / "out", f"user.paldera.{name}") for name in ("open", "staged", "remote_safe")]
        assert values == [b"true", b"false", b"false"]
        shared_cluster.run_command("stat", f"{store_path}/out", expected_status=3)
    assert os.getxattr(dataset / "out", "user.paldera.open") == b"false"
    assert shared_cluster.get_bytes(f"{store_path}/out") == b"first\nsecond\nthird\n"


def test_file_that_is_closed_during_a_listing_appears_once(mounts):
    dataset = mounts[0].create_dataset()
    names = [f"{index:0200}" for index in range(300)]
    files = [open(dataset / name, "wb") for name in names]
    with os.scandir(dataset) as entries:
        listed = [next(entries).name]
        for file in files:
            file.close()
        listed += [entry.name for entry in entries]
    assert sorted(listed) == names


def test_name_that_is_open_here_and_closed_at_the_site_is_listed_once(shared_cluster, mounts):
    dataset = mounts[0].create_dataset()
    with expect_error(errno.EPERM), open(dataset / "both", "wb"), open(dataset / "open", "wb"):
        for name in ("both", "closed"):
            shared_cluster.put_bytes(mounts[0].get_store_path(dataset / name), b"content")
        assert sorted(os.listdir(dataset)) == ["both", "closed", "open"]


def test_killed_second_writer_publishes_nothing(mounts):
    dataset = mounts[0].create_dataset()
    with expect_error(errno.EIO), open(dataset / "out", "wb", buffering=0) as file:
        file.write(b"first\n")
        child = subprocess.run(["sh", "-c", "exec 3>> out; echo partial >&3; kill -9 $$"], cwd=dataset)
        assert child.returncode == -signal.SIGKILL
    assert wait_for_file(dataset / ".recovered/out") == b"first\npartial\n"
    assert not (dataset / "out").exists()
