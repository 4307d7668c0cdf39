"""What each interface calls remote-safe, and what North answers, while the WAN is cut."""

import errno
import itertools
import os
import time

import pytest

import paldera
from cli_helpers import make_dataset_path, parse_json_lines, read_files
from cluster_factory import open_cluster_factory
from local_cluster import run_paldera
from local_mount import open_mount
from mount_helpers import expect_error, get_stat_error, requires_fuse
from s3_helpers import Gateway
from site_helpers import SMALL_CLUSTER, put_files

pytestmark = [requires_fuse, pytest.mark.timeout(180)]

MIN_LEASE_S = 40  # The primary renews North's lease of 58 s every 12 s.


@pytest.fixture(scope="module")
def two_sites():
    with open_cluster_factory() as create_cluster:
        yield create_cluster(*SMALL_CLUSTER)


@pytest.fixture
def cluster(two_sites):
    yield two_sites
    two_sites.heal_wan()


def cut_wan_when_remote_safe(cluster):
    """Return the monotonic time just before the cut."""
    cluster.run_command("wait", "/", "--remote-safe")
    cut_time = time.monotonic()
    cluster.cut_wan()
    return cut_time


def append_own_checksum(payload):
    """All results of one size have the same CRC-64/XZ."""
    mask = 2**64 - 1
    checksum = mask
    for byte in payload:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0xC96C5795D7870F42 if checksum & 1 else 0)
    return payload + (checksum ^ mask).to_bytes(8, "little")


def test_all_interfaces_agree_after_a_restore_and_renames(cluster, tmp_path):
    dataset = make_dataset_path()
    files = put_files(cluster, [f"{dataset}/{name}" for name in ("restored", "old", "old_tree/f", "kept/f")], size=100)
    cluster.run_command("rm", f"{dataset}/restored")
    lease_end_time = cut_wan_when_remote_safe(cluster) + MIN_LEASE_S
    cluster.run_command("restore", f"{dataset}/restored")
    cluster.run_command("mv", f"{dataset}/old", f"{dataset}/new")
    cluster.run_command("mv", f"{dataset}/old_tree", f"{dataset}/new_tree")
    sources = {"restored": "restored", "new": "old", "new_tree/f": "old_tree/f"}
    expected = {f"{dataset}/{name}": False for name in (*sources, "new_tree")}
    expected |= {f"{dataset}/kept": True, f"{dataset}/kept/f": True}

    def check_answer(path, is_remote_safe):
        may_lack_lease = time.monotonic() > lease_end_time
        assert is_remote_safe == expected[path] or (may_lack_lease and not is_remote_safe), path

    gateway = Gateway.create_for_admin(cluster)
    through_gateway = run_paldera("ls", "-r", "--json", dataset, environment=gateway.get_paldera_environment()).stdout
    native_listing = cluster.run_json_lines_command("ls", "-r", dataset)
    assert {entry["path"]: entry["acknowledged"] for entry in native_listing} == expected
    for listing in (native_listing, parse_json_lines(through_gateway)):
        assert {entry["path"] for entry in listing} == expected.keys()
        for entry in listing:
            check_answer(entry["path"], entry["remote_safe"])
    expected |= {path: False for path in (dataset, os.path.dirname(dataset), "/mx1", "/")}
    with open_mount(cluster) as mount:
        for path, is_acknowledged in expected.items():
            entry = cluster.run_json_command("stat", path)
            assert entry["acknowledged"] == is_acknowledged, path
            check_answer(path, entry["remote_safe"])
            check_answer(path, os.getxattr(mount.get_path(path), "user.paldera.remote_safe") == b"true")
            wait = cluster.run_command("wait", path, "--remote-safe", "--timeout", 0, expected_status=None)
            check_answer(path, {0: True, 4: False}[wait.returncode])
    for path in (f"{dataset}/{name}" for name in (*sources, "kept/f")):
        status = gateway.send_request("HEAD", path).headers["x-amz-replication-status"]
        check_answer(path, {"COMPLETED": True, "PENDING": False}[status])
    events = itertools.islice(paldera.follow(dataset, connection=gateway.get_connection()), 10)
    safe_paths = [event.path for event in events if event.remote_safe and event.type != "delete"]
    assert safe_paths in ([], [f"{dataset}/kept/f"])
    check_answer(f"{dataset}/kept/f", bool(safe_paths))
    cluster.run_command("admin", "export-unreplicated", tmp_path)
    exported_files = read_files(tmp_path / dataset[1:])
    assert exported_files == {name: files[f"{dataset}/{source}"] for name, source in sources.items()}


def test_wait_at_north_covers_files_that_it_has_not_seen(cluster):
    dataset = make_dataset_path()
    cluster.put_bytes(f"{dataset}/first", b"first")
    cut_wan_when_remote_safe(cluster)
    cluster.put_bytes(f"{dataset}/second", b"second")
    cluster.run_command("wait", dataset, "--remote-safe", "--timeout", 1, site="north", expected_status=4)
    assert not cluster.run_json_command("stat", dataset, site="north")["remote_safe"]
    cluster.heal_wan()
    cluster.run_command("wait", dataset, "--remote-safe")
    cluster.run_command("wait", dataset, "--remote-safe", site="north")
    assert cluster.run_json_command("stat", dataset, site="north")["remote_safe"]


def test_vacated_names_accept_nothing_that_north_would_contradict(cluster):
    dataset = make_dataset_path()
    cluster.put_bytes(f"{dataset}/frame", append_own_checksum(b"old bytes"))
    cluster.put_bytes(f"{dataset}/run1/f", b"old bytes")
    with open_mount(cluster) as mount:
        mount.get_path(f"{dataset}/latest").symlink_to("run1")
        cut_wan_when_remote_safe(cluster)
        cluster.run_command("rm", f"{dataset}/frame", f"{dataset}/latest")
        cluster.put_bytes(f"{dataset}/frame", append_own_checksum(b"new bytes"), expected_status=1)
        cluster.put_bytes(f"{dataset}/latest/f", b"new bytes", expected_status=1)
    cluster.put_bytes(f"{dataset}/frame", append_own_checksum(b"old bytes"))


def test_reader_that_probes_for_optional_files_works_at_north(cluster):
    """Zarr looks for the metadata of other versions, and takes an absent chunk for the fill value."""
    dataset = make_dataset_path()
    files = put_files(cluster, [f"{dataset}/volume.zarr/{name}" for name in ("zarr.json", "c/0", "c/1")], size=100)
    cluster.put_bytes(f"{dataset}/restorable", b"content")
    cluster.run_command("rm", f"{dataset}/restorable")
    cluster.run_command("finish", dataset)
    cut_wan_when_remote_safe(cluster)
    gateway = Gateway.create_for_admin(cluster).select_server("north")
    with open_mount(cluster, site="north") as mount:
        assert {path: mount.get_path(path).read_bytes() for path in files} == files
        for path in (f"{dataset}/volume.zarr/{name}" for name in (".zarray", ".zattrs", "c/2")):
            assert get_stat_error(mount.get_path(path)) == errno.ENOENT
            assert gateway.send_request("GET", path).status == 404
            cluster.run_command("stat", path, site="north", expected_status=3)
        with expect_error(errno.EHOSTUNREACH):
            mount.get_path(f"{dataset}/restorable").stat()
    cluster.run_command("mv", f"{dataset}/volume.zarr/c/1", f"{dataset}/volume.zarr/c/2", expected_status=1)


def test_purge_refuses_the_source_of_a_move_whose_target_is_not_remote_safe(cluster):
    source, target = (make_dataset_path() + "/frame" for _ in range(2))
    cluster.put_bytes(source, b"moved bytes")
    cut_wan_when_remote_safe(cluster)
    cluster.put_bytes(target, b"moved bytes")
    cluster.run_command("rm", source)
    message = cluster.run_command("admin", "purge", source, "--yes", expected_status=1).stderr.decode()
    assert f"{source} may have been moved to {target}" in message
    assert cluster.run_json_command("admin", "purge", source, "--yes", "--force")["purged_count"] == 1

    # A copy that the same command purges holds nothing back.
    cluster.put_bytes(source + "2", b"moved bytes")
    cluster.run_command("rm", target, source + "2")
    cluster.run_command("admin", "purge", target, "--yes", expected_status=1)
    assert cluster.run_json_command("admin", "purge", "/", "--yes")["purged_count"] >= 2
