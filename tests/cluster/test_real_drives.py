"""Bad sectors, raw block devices whose names change, and a full file system under sparse devices."""

import contextlib
import errno
import os
import subprocess
import time

import pytest

from fault_helpers import (
    assert_all_cells_intact,
    assert_files_intact,
    list_devices,
    store_files,
    swap_paths,
    wait_until_protected,
)
from hardware_helpers import create_device, get_device_status, set_configured_devices
from local_cluster import REPOSITORY, copy_sparse, kill_servers, pause_servers, run_paldera, wait_until
from mount_helpers import requires_fuse, requires_root

FAULTY_FILE = REPOSITORY / "build/release/bin/faulty_file"
BLOCK_SIZE = 4096
DEVICE_SIZE = 128 << 20
SITE = ("--sites", 1, "--servers", 6, "--code", "2+3", "--shards", 4, "--disks-per-server", 2)
SMALL_SITE = (*SITE, "--flash-size", DEVICE_SIZE, "--disk-size", DEVICE_SIZE)
# Two checks of a failed device and a heartbeat.
ATTACHMENT_PERIOD_S = 5


@pytest.fixture
def cleanups():
    """Request it before `create_cluster`, so that its mounts and loop devices outlast the servers."""
    with contextlib.ExitStack() as stack:
        yield stack


def add_bad_sector(cleanups, device, fault, offset):
    """Return the process of the mock that covers `device`."""
    file_system_id = device.stat().st_dev
    process = subprocess.Popen([FAULTY_FILE, device, fault, str(offset)], stdout=subprocess.PIPE)
    cleanups.callback(remove_bad_sector, process)
    wait_until(lambda: device.stat().st_dev != file_system_id, f"{device} is covered")
    os.set_blocking(process.stdout.fileno(), False)
    return process


def remove_bad_sector(process):
    process.terminate()
    process.wait(60)


def find_journal_block(device):
    """Return the offset of the first written block after the journal's headers."""
    with open(device, "rb") as file:
        offset = file.seek(6 * BLOCK_SIZE)
        while not any(file.read(BLOCK_SIZE)):
            offset += BLOCK_SIZE
    return offset


@requires_fuse
def test_unreadable_sectors_fail_no_device_and_are_rewritten(create_cluster):
    cluster = create_cluster(*SMALL_SITE, "--scrub-period", "10s")
    files = store_files(cluster, "before", file_count=12)
    cluster.wait_until_drained()
    device_ids = set(list_devices(cluster))
    cluster.stop_cluster()
    disks = [
        max(server.capacity_devices, key=lambda disk: disk.stat().st_blocks) for server in cluster.get_servers()[:6]
    ]
    # Each superblock copy, a copy of each header, the journal's first block and its unwritten tail.
    offsets = [0, BLOCK_SIZE, 2 * BLOCK_SIZE, 5 * BLOCK_SIZE]
    offsets += [find_journal_block(disks[4]), find_journal_block(disks[5]) + 24 * BLOCK_SIZE]
    with contextlib.ExitStack() as cleanups:
        mocks = [add_bad_sector(cleanups, disk, "unreadable", offset) for disk, offset in zip(disks, offsets)]
        cleanups.callback(cluster.stop_cluster)
        cluster.start_cluster()
        assert cluster.get_status()["failed_device_count"] == 0
        for mock in mocks:
            wait_until(mock.stdout.read, f"{mock.args} is rewritten", timeout_s=60)
        wait_until_protected(cluster)
        assert set(list_devices(cluster)) == device_ids
        assert not any("is failed" in server.read_log() for server in cluster.get_servers())
        assert_files_intact(cluster, files)
        assert_all_cells_intact(cluster)


@requires_fuse
def test_device_with_unwritable_sector_stays_failed_until_it_is_replaced(create_cluster):
    cluster = create_cluster(*SMALL_SITE)
    server = cluster.get_servers()[0]
    disk = server.capacity_devices[0]
    kill_servers([server])
    with contextlib.ExitStack() as cleanups:
        add_bad_sector(cleanups, disk, "unwritable", 3 << 20)
        cluster.start_cluster()
        files = {}

        def write_until_failure():
            files.update(store_files(cluster, f"file-{len(files)}", file_count=8))
            return "is failed" in server.read_log()

        wait_until(write_until_failure, "the sector is written")
        time.sleep(2 * ATTACHMENT_PERIOD_S)
        assert "attached device" not in server.read_log()
        wait_until_protected(cluster, failed_device_count=1)
        assert str(disk) in cluster.run_command("status").stdout.decode()
        # The server keeps running, and must not see the bare file before it is blank.
        server = cluster.get_server(server.name)
        with pause_servers([server]):
            cleanups.close()
            create_device(disk.with_name("blank"), DEVICE_SIZE).rename(disk)
    wait_until_protected(cluster)
    assert_files_intact(cluster, files)
    assert_all_cells_intact(cluster)


def attach_loop_device(cleanups, image, sector_size):
    command = ["losetup", "--find", "--show", "--sector-size", str(sector_size), create_device(image, DEVICE_SIZE)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip(f"cannot create a loop device: {result.stderr}")
    cleanups.callback(subprocess.run, ["losetup", "--detach", result.stdout.strip()], check=True)
    return result.stdout.strip()


def point_path(path, target):
    path.unlink()
    path.symlink_to(target)


def mount_file_system(cleanups, directory, *arguments):
    directory.mkdir()
    subprocess.run(["mount", *arguments, directory], check=True)
    cleanups.callback(subprocess.run, ["umount", directory], check=True)


@requires_root
@pytest.mark.parametrize("sector_size", [512, 4096])
def test_block_devices_survive_changes_of_their_names(tmp_path, cleanups, create_cluster, sector_size):
    loop_devices = [attach_loop_device(cleanups, tmp_path / f"image-{index}", sector_size) for index in range(6)]
    *own_devices, mounted_device, blank_device = loop_devices
    subprocess.run(["mkfs.ext4", "-q", mounted_device], check=True)
    mount_file_system(cleanups, tmp_path / "system", mounted_device)
    cluster = create_cluster(*SMALL_SITE)
    server = cluster.get_servers()[0]
    kill_servers([server])
    for path, device in zip(server.devices, own_devices):
        point_path(path, device)
    cluster.start_cluster()
    files = store_files(cluster, "before", file_count=8)
    cluster.wait_until_drained()
    wait_until_protected(cluster)
    flash, _, disk, other_disk = server.devices
    old_ids = [get_device_status(cluster, server, path)["id"] for path in (flash, disk)]

    kill_servers([cluster.get_server(server.name)])
    swap_paths(flash, disk)
    point_path(server.flash_devices[1], blank_device)
    point_path(other_disk, mounted_device)
    cluster.start_cluster()
    wait_until_protected(cluster, failed_device_count=2)
    assert [get_device_status(cluster, server, path)["id"] for path in (disk, flash)] == old_ids
    files.update(store_files(cluster, "between"))
    time.sleep(ATTACHMENT_PERIOD_S)
    with open(blank_device, "rb") as file:
        assert not any(file.read(1 << 20))

    cluster.run_command("admin", "device", "replace", server.name, server.flash_devices[1], "--timeout", 60)
    point_path(other_disk, own_devices[3])
    wait_until_protected(cluster)
    assert_files_intact(cluster, files)
    assert_all_cells_intact(cluster)


@requires_root
def test_new_block_device_is_formatted_only_by_the_command_that_names_it(tmp_path, cleanups, create_cluster):
    devices = [attach_loop_device(cleanups, tmp_path / f"image-{index}", 512) for index in range(2)]
    cluster = create_cluster(*SMALL_SITE)
    server = cluster.get_servers()[0]
    set_configured_devices(cluster, server, "capacity_devices", [*server.capacity_devices, *devices])
    cluster.run_command("admin", "device", "add", server.name, devices[0])
    cluster.run_command("admin", "reload")
    wait_until_protected(cluster, failed_device_count=1)
    with open(devices[1], "rb") as file:
        assert not any(file.read(1 << 20))
    cluster.run_command("admin", "device", "add", server.name, devices[1])
    wait_until_protected(cluster)


def test_generate_needs_the_sizes_of_listed_devices(tmp_path):
    hosts, output_directory = tmp_path / "hosts", tmp_path / "deployment"
    devices = f"flash={tmp_path}/flash disk={tmp_path}/disk"
    hosts.write_text("".join(f"primary p{index} host{index} {devices}{index}\n" for index in range(5)))
    arguments = ("cluster", "generate", hosts, output_directory, "--code", "2+3")
    assert b"--flash-size and --disk-size" in run_paldera(*arguments, expected_status=2).stderr
    assert not output_directory.exists()
    run_paldera(*arguments, "--flash-size", "1TiB", "--disk-size", "16TB")
    assert 'chunk_size = "256MiB"' in (output_directory / "primary/site.toml").read_text()


def fill_file_system(path):
    with open(path, "ab", buffering=0) as file, pytest.raises(OSError) as failure:
        while True:
            file.write(bytes(1 << 20))
    assert failure.value.errno == errno.ENOSPC


@requires_root
def test_full_file_system_refuses_writes_serves_reads_and_recovers(tmp_path, cleanups, create_cluster):
    directory = tmp_path / "devices"
    mount_file_system(cleanups, directory, "-t", "tmpfs", "-o", "size=256m", "tmpfs")
    cluster = create_cluster(*SMALL_SITE)
    cluster.stop_cluster()
    for server in cluster.get_servers():
        for device in server.devices:
            copy_sparse(device, directory / f"{server.name}-{device.name}")
            point_path(device, directory / f"{server.name}-{device.name}")
    cluster.start_cluster()
    files = store_files(cluster, "before", file_count=8)

    fill_file_system(directory / "filler")
    cluster.wait_for_status(lambda status: status["admission"] == "refusing", "writes are refused", timeout_s=60)
    cluster.put_bytes("/tomo/p1/full/frame", b"data", expected_status=5)
    assert_files_intact(cluster, files)
    # After a restart, every shard must write a new log segment before it serves a read.
    kill_servers(cluster.get_servers())
    fill_file_system(directory / "filler")
    cluster.start_cluster()
    assert_files_intact(cluster, files)
    cluster.put_bytes("/tomo/p1/full/frame", b"data", expected_status=5)

    (directory / "filler").unlink()
    cluster.wait_for_status(lambda status: status["admission"] == "open", "writes are admitted")
    files.update(store_files(cluster, "after"))
    cluster.wait_until_drained()
    wait_until_protected(cluster)
    assert not any("is failed" in server.read_log() for server in cluster.get_servers())
    assert_files_intact(cluster, files)
    assert_all_cells_intact(cluster)
