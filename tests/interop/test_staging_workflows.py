"""Real programs give the same bytes in a staging dataset as on a local disk, and after `finish` also at North."""

import contextlib
import os
import subprocess

import pytest

from cli_helpers import make_dataset_path, read_files
from client_installation import require_current_clients
from local_cluster import wait_until
from local_mount import open_mount
from mount_helpers import make_python_command, requires_fuse
from s3_helpers import BUCKET, Gateway, get_object_key
from workflows import WORKFLOWS, Workflow, create_source_tree, run_workflow

pytestmark = requires_fuse

# Each line of standard input adds a frame.
SWMR_WRITER = """
import h5py, sys
def create_file(name):
    # As mode "w" with libver="latest", but the root group does not record the time.
    creation, access = h5py.h5p.create(h5py.h5p.FILE_CREATE), h5py.h5p.create(h5py.h5p.FILE_ACCESS)
    creation.set_obj_track_times(False)
    access.set_libver_bounds(h5py.h5f.LIBVER_LATEST, h5py.h5f.LIBVER_LATEST)
    return h5py.File(h5py.h5f.create(name.encode(), fcpl=creation, fapl=access))
layout = h5py.VirtualLayout((8, 256, 256), "uint32")
layout.dcpl.set_obj_track_times(False)
layout[:] = h5py.VirtualSource("frames.h5", "data", layout.shape)
with create_file("master.h5") as master:
    master.create_virtual_dataset("data", layout)
with create_file("frames.h5") as file:
    data = file.create_dataset("data", (0, 256, 256), "uint32", maxshape=(None, 256, 256), chunks=(1, 256, 256))
    file.swmr_mode = True
    print(flush=True)
    for index, _ in enumerate(sys.stdin):
        data.resize(index + 1, axis=0)
        data[index] = index + 1
        data.flush()
"""
# Prints a line for each frame that it has seen and checked.
SWMR_READER = """
import h5py, time
def check_frame(data, index):
    assert (data[index] == index + 1).all(), f"frame {index} of {data.file.filename} differs"
with h5py.File("frames.h5", "r", libver="latest", swmr=True) as file:
    print(flush=True)
    data = file["data"]
    for index in range(8):
        while len(data) <= index:
            time.sleep(0.005)
            data.refresh()
        check_frame(data, index)
        print(flush=True)
with h5py.File("master.h5", "r", libver="latest", swmr=True) as master:
    for index in range(8):
        check_frame(master["data"], index)
"""
S3FS_SCRIPT = """
mkdir -p a/b
echo hello > a/text
echo again >> a/text
cat "$SOURCE/large.raw" "$SOURCE/large.raw" > a/b/large
printf patch | dd of=a/b/large bs=1 seek=12000000 conv=notrunc status=none
truncate -s 25000000 a/b/large
echo new > text.tmp
cp a/text target
mv text.tmp target
chmod 600 target
touch -d 2020-01-01 target a/b
chmod 750 a/b
mv a renamed
echo gone > removed
rm removed
stat -c %a renamed/b
"""
LOCK_SCRIPT = """
for index in 1 2 3 4 5; do
    (set -C; echo $index > job.lock); flock state.lock sh -c "echo $index >> state"; rm job.lock state.lock
    mkdir directory.lock; ln -s $index link.lock; rmdir directory.lock; rm link.lock
done
"""


@pytest.fixture(scope="module")
def mounts(shared_cluster):
    """The writer's mount, that of another host at the primary site, and North's."""
    with open_mount(shared_cluster) as writer, open_mount(shared_cluster) as other:
        with open_mount(shared_cluster, site="north") as north:
            yield writer, other, north


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    return create_source_tree(tmp_path_factory.mktemp("workflows"))


@pytest.fixture
def dataset_path(shared_cluster):
    path = make_dataset_path()
    shared_cluster.run_command("stage", path)
    return path


def check_files(cluster, mounts, dataset_path, local_directory, volatile_names=()):
    """Compare the dataset with `local_directory` on both hosts, finish it, and compare it at North."""
    written = read_files(mounts[0].get_path(dataset_path))
    expected = read_files(local_directory)
    assert expected and sorted(written) == sorted(expected)
    stable_names = [name for name in expected if os.path.basename(name) not in volatile_names]
    assert [name for name in stable_names if written[name] != expected[name]] == []
    is_equal = read_files(mounts[1].get_path(dataset_path)) == written
    assert is_equal, "the files differ on the other host"
    cluster.run_command("finish", dataset_path)
    cluster.run_command("wait", dataset_path, "--remote-safe")
    is_equal = read_files(mounts[2].get_path(dataset_path)) == written
    assert is_equal, "the files differ at North"


@pytest.mark.parametrize("name", WORKFLOWS)
def test_workflow_gives_the_bytes_of_a_local_disk(shared_cluster, mounts, dataset_path, source, tmp_path, name):
    workflow = WORKFLOWS[name]
    python = require_current_clients("analysis-clients") / "python" if workflow.needs_conda else None
    expected_output = run_workflow(workflow, tmp_path, source, python)
    assert run_workflow(workflow, mounts[0].get_path(dataset_path), source, python) == expected_output
    check_files(shared_cluster, mounts, dataset_path, tmp_path, workflow.volatile_names)


@contextlib.contextmanager
def start_python(script, directory):
    """Enter the block when the script has printed its first line."""
    options = {"cwd": directory, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(make_python_command(script), **options) as process:
        try:
            assert process.stdout.readline() == b"\n"
            yield process
        except BaseException:
            process.kill()
            raise
    assert process.returncode == 0


def run_swmr(writer_directory, reader_directory):
    with start_python(SWMR_WRITER, writer_directory) as writer:
        header = (writer_directory / "frames.h5").read_bytes()
        wait_until(lambda: (reader_directory / "frames.h5").read_bytes() == header, "the header is published", 5)
        with start_python(SWMR_READER, reader_directory) as reader:
            for _ in range(8):
                writer.stdin.write(b"\n")
                assert reader.stdout.readline() == b"\n"


def test_swmr_reader_on_another_host_sees_each_frame(shared_cluster, mounts, dataset_path, tmp_path):
    run_swmr(tmp_path, tmp_path)
    run_swmr(mounts[0].get_path(dataset_path), mounts[1].get_path(dataset_path))
    check_files(shared_cluster, mounts, dataset_path, tmp_path)


def test_swmr_reader_on_the_same_host_needs_no_staging_dataset(shared_cluster, mounts, tmp_path):
    dataset = mounts[0].create_dataset()
    for directory in (tmp_path, dataset):
        run_swmr(directory, directory)
    check_files(shared_cluster, mounts, mounts[0].get_store_path(dataset), tmp_path)


@contextlib.contextmanager
def mount_with_s3fs(gateway, directory):
    """Yield the mount point of BUCKET."""
    mount_point = directory / "s3fs"
    mount_point.mkdir()
    environment = gateway.get_client_environment(directory)
    environment.update(AWSACCESSKEYID=gateway.access_key, AWSSECRETACCESSKEY=gateway.secret_key)
    options = f"url={gateway.endpoint},use_path_request_style,sigv4"
    with subprocess.Popen(["s3fs", BUCKET, mount_point, "-f", "-o", options], env=environment) as process:
        try:
            wait_until(lambda: os.path.ismount(mount_point) or process.poll() is not None, "s3fs has mounted")
            assert process.poll() is None
            yield mount_point
        finally:
            subprocess.run(["fusermount3", "-uz", mount_point], check=False)
            process.terminate()


def test_s3fs_fuse_gives_the_bytes_of_a_local_disk(shared_cluster, mounts, dataset_path, source, tmp_path):
    (tmp_path / "local").mkdir()
    with mount_with_s3fs(Gateway.create_for_admin(shared_cluster), tmp_path) as mount_point:
        for directory in (tmp_path / "local", mount_point / get_object_key(dataset_path)):
            assert run_workflow(Workflow(S3FS_SCRIPT), directory, source) == b"750\n"
    check_files(shared_cluster, mounts, dataset_path, tmp_path / "local")


def test_lock_files_are_reused_during_a_wan_cut(shared_cluster, mounts, dataset_path, source, tmp_path):
    shared_cluster.cut_wan()
    try:
        for directory in (tmp_path, tmp_path, mounts[0].get_path(dataset_path), mounts[1].get_path(dataset_path)):
            run_workflow(Workflow(LOCK_SCRIPT), directory, source)
    finally:
        shared_cluster.heal_wan()
    check_files(shared_cluster, mounts, dataset_path, tmp_path)
