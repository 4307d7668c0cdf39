"""Wrong configurations, devices and frames reach a server."""

import hashlib
import os
import socket
import struct
import subprocess

import pytest

from fault_helpers import swap_paths
from local_cluster import is_process_running, kill_servers, run_paldera

SMALL_DEVICES = ("--sites", 1, "--servers", 6, "--code", "2+3", "--flash-size", "32MiB", "--disk-size", "32MiB")


@pytest.fixture
def small_cluster(create_cluster):
    return create_cluster(*SMALL_DEVICES, "--shards", 2)


def run_failing_server(cluster, name, replacement=("", ""), expected_status=1):
    """Start a server from a changed copy of the site's configuration, and return its error output."""
    config_path = cluster.directory / "primary/changed.toml"
    config_path.write_text(cluster.get_site_config().read_text().replace(*replacement))
    arguments = ("server", "--config", config_path, "--name", name)
    return run_paldera(*arguments, expected_status=expected_status, timeout_s=120).stderr.decode()


def hash_files(paths):
    return [hashlib.sha256(path.read_bytes()).hexdigest() for path in paths]


def test_invalid_configuration_names_its_cause(small_cluster):
    cases = [
        (("2+3", "4+2"), "m = 2"),
        (("2+3", "10+4"), "needs at least 14 servers"),
        (("primary-01/disk-00.img", "primary-00/disk-00.img"), "primary-00 and primary-01 both use device"),
        (("shard_count", "shards"), "shards"),
        (("cluster.secret", "absent.secret"), "absent.secret"),
        (("cluster.secret", "ca.crt"), "has mode 0644"),
    ]
    for replacement, expected_message in cases:
        assert expected_message in run_failing_server(small_cluster, "primary-00", replacement, expected_status=2)
    assert "no server named 'other'" in run_failing_server(small_cluster, "other", expected_status=2)


def test_second_instance_of_running_server_is_refused(small_cluster):
    server = small_cluster.get_servers()[0]
    assert f"running process {server.pid}" in run_failing_server(small_cluster, server.name)
    assert "state" in run_failing_server(small_cluster, server.name, ("server.pid", "other.pid"))
    assert is_process_running(server.pid)


def test_setting_that_contradicts_stored_site_is_refused(small_cluster):
    server = small_cluster.get_servers()[5]
    kill_servers([server])
    assert "shard_count" in run_failing_server(small_cluster, server.name, ("shard_count = 2", "shard_count = 3"), 2)


def test_device_of_other_cluster_is_failed_and_unchanged(create_cluster):
    own, other = (create_cluster(*SMALL_DEVICES, "--shards", 2) for _ in range(2))
    other.stop_cluster()
    server = own.get_servers()[2]
    kill_servers([server])
    foreign_devices = other.get_servers()[2].devices
    expected_hashes = hash_files(foreign_devices)
    foreign_devices.pop().replace(server.devices[-1])
    own.start_cluster()
    own.wait_for_status(lambda status: status["failed_device_count"] == 1, "the device is failed")
    assert f"device {server.devices[-1]} belongs to cluster" in server.read_log()

    # With no device of its own, the server refuses to start.
    kill_servers([own.get_server(server.name)])
    for source, target in zip(foreign_devices, server.devices):
        source.replace(target)
    message = run_paldera("cluster", "up", own.directory, expected_status=1).stderr.decode()
    assert server.name in message and str(server.devices[0]) in message and "cluster" in message
    assert hash_files(server.devices) == expected_hashes
    assert is_process_running(own.get_servers()[0].pid)


def test_swapped_devices_count_as_failed_after_restart(small_cluster):
    restarted, running = small_cluster.get_servers()[:2]
    small_cluster.put_bytes("/b/p/d/file", b"content")
    kill_servers([restarted])
    swap_paths(restarted.flash_devices[0], running.flash_devices[0])
    small_cluster.start_cluster()
    small_cluster.wait_for_status(lambda status: status["failed_device_count"] == 2, "both devices are failed")
    assert small_cluster.get_bytes("/b/p/d/file") == b"content"


def test_device_in_use_by_other_server_is_failed(small_cluster):
    owner, other = small_cluster.get_servers()[:2]
    kill_servers([other])
    other.flash_devices[0].unlink()
    other.flash_devices[0].symlink_to(owner.flash_devices[0])
    small_cluster.start_cluster()
    status = small_cluster.wait_for_status(lambda status: status["failed_device_count"] > 0, "the device is failed")
    assert status["failed_device_count"] == 1
    assert "in use" in other.read_log() and "is failed" not in owner.read_log()


def test_new_server_does_not_format_unknown_data(small_cluster):
    server = small_cluster.get_servers()[0]
    kill_servers([server])
    devices = server.devices
    for device in devices:
        device.write_bytes(os.urandom(1 << 20) if device == devices[-1] else b"")
        os.truncate(device, 32 << 20)
    expected_hashes = hash_files(devices)
    assert f"{devices[-1]} holds unknown data" in run_failing_server(small_cluster, server.name, expected_status=2)
    assert hash_files(devices) == expected_hashes


def is_closed_after_sending(address, data):
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        try:
            connection.sendall(data)
            while connection.recv(65536):
                pass
        except ConnectionError:
            pass
        except TimeoutError:
            return False
    return True


def test_malformed_frame_closes_only_its_connection(small_cluster):
    upload = small_cluster.start_command("put", "-", "/tomo/p1/scan/frame", stdin=subprocess.PIPE)
    content = os.urandom(2_000_000)
    upload.stdin.write(content[:1_000_000])
    upload.stdin.flush()

    frames = [b"GET / HTTP/1.1\r\n\r\n", b"\xff" * 64, bytes(64), struct.pack("<II", 16, 0) + b"\xff" * 16, content]
    for server in small_cluster.get_servers():
        for frame in frames:
            assert is_closed_after_sending(server.address, frame), frame[:32]

    upload.communicate(content[1_000_000:])
    assert upload.returncode == 0
    assert small_cluster.get_bytes("/tomo/p1/scan/frame") == content
    assert all(is_process_running(server.pid) for server in small_cluster.get_servers())
