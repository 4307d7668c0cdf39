"""Real writers give the same bytes through a mount as on a local disk, and killed ones publish nothing."""

import contextlib
import errno
import os
import signal
import socket
import subprocess
import time

import pytest

from cli_helpers import describe_tree, read_files, write_files
from local_cluster import wait_until
from local_mount import open_mount
from mount_helpers import expect_error, generate_bytes, make_python_command, requires_fuse, wait_for_file

pytestmark = requires_fuse

# A close that has waited this long for another mount may overtake that mount's file.
ANSWER_TIMEOUT_S = 0.8

H5PY_CHUNKED = """
import h5py, numpy
frames = numpy.random.default_rng(1).integers(0, 999, (24, 256, 512), dtype="uint16")
with h5py.File("out", "w") as file:
    for name, options in [("raw", {}), ("gzip", {"compression": "gzip", "shuffle": True})]:
        data = file.create_dataset(name, frames.shape, "uint16", chunks=(1, 128, 512), track_times=False, **options)
        for index in reversed(range(len(frames))):
            data[index] = frames[index]
        data.attrs["exposure"] = 0.1
        file.flush()
"""
H5PY_SWMR = """
import h5py, numpy
# As libver="latest", but without the creation time in the root group, which would differ between two runs.
creation, access = h5py.h5p.create(h5py.h5p.FILE_CREATE), h5py.h5p.create(h5py.h5p.FILE_ACCESS)
creation.set_obj_track_times(False)
access.set_libver_bounds(h5py.h5f.LIBVER_LATEST, h5py.h5f.LIBVER_LATEST)
with h5py.File(h5py.h5f.create(b"out", fcpl=creation, fapl=access)) as file:
    shape = (1024, 1024)
    data = file.create_dataset("data", (0, *shape), "uint32", maxshape=(None, *shape), chunks=(1, *shape),
                               track_times=False)
    file.swmr_mode = True
    for index in range(4):
        data.resize(index + 1, axis=0)
        data[index] = numpy.arange(1 << 20).reshape(shape) + index
        data.flush()
"""
FABIO_CBF = """
import fabio.cbfimage, numpy
fabio.cbfimage.CbfImage(data=numpy.random.default_rng(2).integers(0, 9999, (619, 487), dtype="int32")).write("out")
"""
NUMPY_MEMMAP = """
import numpy
array = numpy.memmap("out", dtype="uint32", mode="w+", shape=(2000, 1000))
array[:] = numpy.arange(1000)
del array
"""
AREA_DETECTOR = """
import os
descriptor = os.open("out.tmp", os.O_WRONLY | os.O_CREAT)
os.fchmod(descriptor, 0o664)
os.write(descriptor, b"frame" * 500000)
os.close(descriptor)
os.rename("out.tmp", "out")
"""
SUBPROCESS_WHILE_WRITING = """
import os, subprocess
with open("out", "wb", buffering=0) as file:
    for start_child in [lambda: subprocess.run(["true"]), lambda: os.system("true"), lambda: os.fork() or os._exit(0)]:
        file.write(b"before the child")
        start_child()
    os.wait()
    file.write(b"after the children")
"""
CHILD_WRITES_AFTER_OPENER = """
import subprocess
with open("out", "wb", buffering=0) as file:
    file.write(b"parent")
    child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
child.communicate(b"child")
"""
ORPHAN_WRITES_AFTER_OPENER = """
import os
(start_input, start_output), (end_input, end_output) = os.pipe(), os.pipe()
file = open("out", "wb", buffering=0)
if os.fork() == 0:
    if os.fork() == 0:
        file.write(os.read(start_input, 6))
        file.close()
    os._exit(0)
os.wait()
file.close()
os.close(end_output)
os.write(start_output, b"orphan")
os.read(end_input, 1)
"""
KILLED_HELPER = """
import multiprocessing
with open("out", "wb") as file:
    pool = multiprocessing.get_context("fork").Pool(2)
    file.write(b"".join(pool.map(bytes, range(100))))
pool.terminate()
"""
EXIT_WITHOUT_CLOSE = """
import os
os.write(os.open("out", os.O_WRONLY | os.O_CREAT, 0o644), b"unclosed")
os._exit(3)
"""
# These end with a close() or an exit, so the file exists on every host when they return.
SYNCHRONOUS_WRITERS = {
    "h5py_chunked": make_python_command(H5PY_CHUNKED),
    "h5py_swmr": make_python_command(H5PY_SWMR),
    "fabio_cbf": make_python_command(FABIO_CBF),
    "area_detector": make_python_command(AREA_DETECTOR),
    "subprocess_while_writing": make_python_command(SUBPROCESS_WHILE_WRITING),
    "child_writes_after_opener": make_python_command(CHILD_WRITES_AFTER_OPENER),
    "orphan_writes_after_opener": make_python_command(ORPHAN_WRITES_AFTER_OPENER),
    "exit_without_close": make_python_command(EXIT_WITHOUT_CLOSE),
    "dd": ["sh", "-c", "seq 2000000 | dd of=out bs=100k seek=40 iflag=fullblock conv=fsync status=none"],
    "echo": ["bash", "-c", "echo hello > out"],
    "append_to_new_file": ["bash", "-c", "seq 100000 >> out"],
    "touch": ["touch", "out"],
    "exec_redirection": ["bash", "-c", "exec 3>out; echo a >&3; /bin/echo b >&3; echo c >&3; exec 3>&-"],
    "group_redirection": ["bash", "-c", "{ echo a; seq 9 | cat; (echo b); } > out 2>&1"],
}
# The last reference of these can end without a FLUSH that decides, so the file follows within milliseconds.
ASYNCHRONOUS_WRITERS = {
    "numpy_memmap": make_python_command(NUMPY_MEMMAP),
    "killed_helper": make_python_command(KILLED_HELPER),
}

WAIT_FOR_SIGNAL = "\nprint(flush=True)\nimport time\ntime.sleep(600)"
KILLED_WRITERS = {
    "write": "file = open('out', 'wb', buffering=0); file.write(b'saved')",
    "threads": "import threading, time; threading.Thread(target=time.sleep, args=[600]).start()\n"
    "file = open('out', 'wb', buffering=0); file.write(b'saved')",
    "memmap": "import numpy; array = numpy.memmap('out', mode='w+', shape=5); array[:] = list(b'saved')",
    "mapping_without_descriptor": """
import ctypes, os
descriptor = os.open("out", os.O_RDWR | os.O_CREAT, 0o644)
os.ftruncate(descriptor, 5)
mmap = ctypes.CDLL(None).mmap
mmap.restype = ctypes.c_void_p
address = mmap(None, ctypes.c_size_t(5), 3, 1, descriptor, ctypes.c_long(0))
os.close(descriptor)
ctypes.memmove(address, b"saved", 5)
""",
}


@pytest.fixture(scope="module")
def mounts(shared_cluster):
    """The writer's mount, that of another host at the primary site, and North's."""
    with open_mount(shared_cluster) as writer, open_mount(shared_cluster) as other:
        with open_mount(shared_cluster, site="north") as north:
            yield writer, other, north


def create_dataset(mounts):
    """Return one new dataset as each of the mounts shows it."""
    store_path = mounts[0].get_store_path(mounts[0].create_dataset())
    return [mount.get_path(store_path) for mount in mounts]


@pytest.mark.parametrize("name", [*SYNCHRONOUS_WRITERS, *ASYNCHRONOUS_WRITERS])
def test_writer_gives_the_bytes_of_a_local_disk_at_both_sites(mounts, tmp_path, name):
    command = {**SYNCHRONOUS_WRITERS, **ASYNCHRONOUS_WRITERS}[name]
    written, other, north = create_dataset(mounts)
    expected_status = subprocess.run(command, cwd=tmp_path).returncode
    assert not (other / "out").exists()
    assert subprocess.run(command, cwd=written).returncode == expected_status
    if name in ASYNCHRONOUS_WRITERS:
        wait_for_file(other / "out")
    assert read_files(other) == read_files(written) == read_files(tmp_path)
    assert wait_for_file(north / "out") == (tmp_path / "out").read_bytes()


@pytest.mark.parametrize(
    "command",
    ['rsync -aX "$0/" tree', 'cp -a "$0" tree', 'mkdir tree; tar -C "$0" -c --format=posix . | tar -C tree -x'],
)
def test_copy_keeps_contents_modes_times_and_links_at_both_sites(shared_cluster, mounts, tmp_path, command):
    contents = {"empty": b"", "a/small": b"x", "a/b/large": generate_bytes(6_000_000), "a/b/odd name\n": b"y"}
    write_files(tmp_path, contents)
    (tmp_path / "a/small").chmod(0o440)
    os.utime(tmp_path / "a/b/large", ns=(1, 1_234_567_890_123_456_789))
    (tmp_path / "link").symlink_to("a/small")
    (tmp_path / "a/dangling").symlink_to("../missing")
    # rsync does not set a time that is within the same second as the target's.
    for name in ("a", "a/b", "a/small", "a/b/odd name\n", "a/dangling", "empty", "link"):
        os.utime(tmp_path / name, ns=(0, 10**18 + len(name)), follow_symlinks=False)
    datasets = create_dataset(mounts)
    subprocess.run(["sh", "-ec", command, tmp_path], cwd=datasets[0], check=True)
    shared_cluster.run_command("wait", mounts[0].get_store_path(datasets[0]), "--remote-safe")
    for dataset in datasets:
        assert describe_tree(dataset / "tree") == describe_tree(tmp_path)


def test_h5py_reads_at_both_sites_and_cannot_overwrite(mounts):
    written, _, north = create_dataset(mounts)
    subprocess.run(make_python_command(H5PY_SWMR), cwd=written, check=True)
    content = wait_for_file(north / "out")
    for mode in ("w", "a", "r+"):
        result = subprocess.run(
            make_python_command(f"import h5py; h5py.File('out', '{mode}')"), cwd=written, capture_output=True
        )
        assert b"Operation not permitted" in result.stderr
    reader = "import h5py; assert h5py.File('out')['data'][3, 1, 2] == 1029"
    for dataset in (written, north):
        subprocess.run(make_python_command(reader), cwd=dataset, check=True)
        assert (dataset / "out").read_bytes() == content


@contextlib.contextmanager
def run_writer(script, dataset, signal_number):
    """Enter the block when `script` has run, and send `signal_number` to its process on exit."""
    command = make_python_command(script + WAIT_FOR_SIGNAL)
    with subprocess.Popen(command, cwd=dataset, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"\n"
            yield
        finally:
            process.send_signal(signal_number)


def test_killed_writers_publish_only_under_recovered(mounts):
    datasets = {name: create_dataset(mounts) for name in KILLED_WRITERS}
    for name, (written, other, _) in datasets.items():
        with run_writer(KILLED_WRITERS[name], written, signal.SIGTERM if name == "threads" else signal.SIGKILL):
            assert os.getxattr(written / "out", "user.paldera.open") == b"true"
            assert not (other / "out").exists()
    for name, views in datasets.items():
        # The writer's own mount shows the open file until it has the site's reply to the recovery.
        wait_until(lambda path=views[0]: "out" not in os.listdir(path), f"the file of writer={name} is released")
        for dataset in views:
            assert wait_for_file(dataset / ".recovered/out") == b"saved", name
            assert os.listdir(dataset) == [".recovered"]
            assert os.getxattr(dataset / ".recovered/out", "user.paldera.incomplete") == b"true"
        (views[0] / "out").write_bytes(b"second attempt")
        assert (views[1] / "out").read_bytes() == b"second attempt"


def test_killed_sole_writer_marks_the_file_after_the_creator_has_closed(mounts):
    written, other, _ = create_dataset(mounts)
    with open(written / "out", "wb") as file:
        child = subprocess.Popen(
            ["sh", "-c", "read line; echo partial; kill -9 $$"], stdin=subprocess.PIPE, stdout=file
        )
    child.communicate(b"\n")
    assert child.returncode == -signal.SIGKILL
    assert read_files(other) == {"out": b"partial\n"}
    assert os.getxattr(other / "out", "user.paldera.incomplete") == b"true"


def test_other_host_cannot_take_a_name_after_a_close_that_is_not_the_last(shared_cluster, mounts):
    written, other, _ = create_dataset(mounts)
    with open(written / "first", "wb", buffering=0) as file:
        file.write(b"mount")
        os.close(os.dup(file.fileno()))
        with expect_error(errno.EBUSY):
            (other / "first").mkdir()
        (written / "first").rename(written / "second")
        (other / "first").write_bytes(b"other host")
        result = shared_cluster.run_command("mkdir", mounts[0].get_store_path(written / "second"), expected_status=1)
        assert b"is reserved" in result.stderr
    with open(written / "third", "wb", buffering=0) as file:
        file.write(b"unlinked")
        os.close(os.dup(file.fileno()))
        (written / "third").unlink()
        (written / "third").write_bytes(b"successor")
    assert read_files(other) == {"first": b"other host", "second": b"mount", "third": b"successor"}


def test_open_file_follows_its_directory_when_another_host_renames_it(mounts):
    written, other, _ = create_dataset(mounts)
    for name in ("old/inner", "removed"):
        (written / name).mkdir(parents=True)
    with open(written / "old/inner/out", "wb") as moved_file, open(written / "removed/out", "wb") as orphaned_file:
        moved_file.write(b"moved")
        orphaned_file.write(b"orphaned")
        (other / "old").rename(other / "new")
        (other / "removed").rmdir()
    assert read_files(other) == {"new/inner/out": b"moved", "removed/out": b"orphaned"}


def test_close_of_a_writer_with_an_idle_socket_publishes_the_file(mounts):
    written, other, _ = create_dataset(mounts)
    own_socket, peer_socket = socket.socketpair()
    with peer_socket, subprocess.Popen(["cat"], stdin=peer_socket), own_socket:
        for index in range(5):
            (written / f"out-{index}").write_bytes(b"content")
            assert (other / f"out-{index}").read_bytes() == b"content"


def test_duplicate_among_many_descriptors_keeps_the_file_open(mounts):
    written, other, _ = create_dataset(mounts)
    (written / "input").write_bytes(b"input")
    replaced_files = [(written / "input", os.O_RDONLY), (written / "input", os.O_PATH), (written, os.O_RDONLY)]
    with contextlib.ExitStack() as stack:
        for index in range(400):
            stack.enter_context(open(written / "input" if index % 50 else os.devnull, "rb"))
        for index, (path, flags) in enumerate([*replaced_files, (os.devnull, os.O_RDONLY)]):
            descriptor = os.open(path, flags)
            (written / f"before-{index}").write_bytes(b"this close inspects the descriptor")
            assert (other / f"before-{index}").exists()
            with open(written / f"out-{index}", "wb") as file:
                file.write(b"first")
                os.dup2(file.fileno(), descriptor)
            assert not (other / f"out-{index}").exists()
            os.write(descriptor, b"second")
            os.close(descriptor)
            assert (other / f"out-{index}").read_bytes() == b"firstsecond"


def test_concurrent_writers_that_start_programs_publish_whole_files(mounts):
    script = """
import os, threading
def write_files(prefix):
    for index in range(15):
        with open(f"{prefix}-{index}", "wb", buffering=0) as file:
            file.write(b"first")
            os.waitpid(os.posix_spawnp("true", ["true"], {}), 0)
            file.write(b"second")
for prefix in "abcd":
    threading.Thread(target=write_files, args=[prefix]).start()
"""
    written, other, _ = create_dataset(mounts)
    subprocess.run(make_python_command(script), cwd=written, check=True)
    wait_until(lambda: len(os.listdir(other)) == 60, "every file is published")
    assert set(read_files(other).values()) == {b"firstsecond"}


def test_closes_on_two_hosts_are_visible_at_once_and_get_sequences_in_their_order(mounts):
    views = create_dataset(mounts)[:2]
    durations_s = []
    for index in range(60):
        start_time = time.monotonic()
        (views[index % 3 // 2] / f"{index:02}").write_bytes(b"frame")
        durations_s.append(time.monotonic() - start_time)
        if index % 4 == 0:
            assert len(os.listdir(views[1 - index % 3 // 2])) == index + 1
    sequences = [int(os.getxattr(path, "user.paldera.sequence")) for path in sorted(views[0].iterdir())]
    assert len(sequences) == 60
    overtaking_indexes = [index for index in range(1, 60) if sequences[index] < sequences[index - 1]]
    assert [index for index in overtaking_indexes if durations_s[index] < ANSWER_TIMEOUT_S] == []


def test_stopped_mount_holds_back_no_other_name_and_keeps_its_open_file(shared_cluster, mounts, tmp_path):
    written, other, _ = create_dataset(mounts)
    script = "exec 3>out; printf first >&3; echo; read line; printf second >&3"
    with subprocess.Popen(["bash", "-ec", script], cwd=written, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        assert shell.stdout.readline() == b"\n"
        mounts[0].process.send_signal(signal.SIGSTOP)
        try:
            os.waitid(os.P_PID, mounts[0].process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            (other / "mount").write_bytes(b"mount")
            shared_cluster.put_bytes(mounts[1].get_store_path(other / "put"), b"put")
            assert (other / "mount").read_bytes() == b"mount"
            with expect_error(errno.EBUSY):
                os.listdir(other)
            store_path = mounts[1].get_store_path(other)
            shared_cluster.run_command("wait", f"{store_path}/put", "--remote-safe")
            shared_cluster.run_command("get", "-r", store_path, tmp_path / "copy", site="north", expected_status=4)
        finally:
            mounts[0].process.send_signal(signal.SIGCONT)
        shell.communicate(b"\n", timeout=60)
    assert read_files(other) == {"out": b"firstsecond", "mount": b"mount", "put": b"put"}


def test_dataset_is_listed_while_a_script_with_a_lock_starts_programs(mounts):
    written, other, _ = create_dataset(mounts)
    script = "exec 9>lock; flock 9; echo; until read -t 0; do sleep 0.05; done"
    with subprocess.Popen(["bash", "-ec", script], cwd=written, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        assert shell.stdout.readline() == b"\n"
        assert os.listdir(other) == []
        shell.communicate(b"\n", timeout=60)
    assert os.listdir(other) == ["lock"]
