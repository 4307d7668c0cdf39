"""A whole site that returns to an older copy of its directories, and replication of many new datasets."""

import os
import re
import shutil

from cli_helpers import write_files
from local_cluster import copy_sparse, kill_servers, wait_until
from local_mount import open_mount
from mount_helpers import requires_fuse
from promise_check.gateway_pool import GatewayPool
from promise_check.s3_client import S3Client
from status_helpers import fetch_document

SITES = ("primary", "north")
SMALL_SITES = ("--servers", 6, "--code", "2+3", "--disks-per-server", 1, "--shards", 2)


def snapshot_site(cluster, site, snapshot_directory):
    """Copy the directories of the stopped `site`, and return a function that puts the copy back."""
    cluster.stop_cluster()
    copy_sparse(cluster.directory / site, snapshot_directory)
    cluster.start_cluster()

    def roll_back_site():
        kill_servers(cluster.get_servers(site))
        # An etcd member outlives its server by a moment, and could create files in a directory that is being deleted.
        shutil.move(cluster.directory / site, cluster.directory / f"replaced-{site}")
        copy_sparse(snapshot_directory, cluster.directory / site)
        cluster.start_cluster()

    return roll_back_site


def wait_until_remote_safe(cluster):
    cluster.run_command("wait", "/", "--remote-safe", "--timeout", 120)


def has_diverged_metric(server, count):
    return re.search(rf"(?m)^paldera_diverged_datasets(\{{.*\}})? {count}$", fetch_document(server, "/metrics")[1])


def test_rolled_back_primary_is_refused_at_both_sites_and_reconciled_without_loss(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_SITES)
    for dataset in ("rewritten", "idle", "purged", "intact"):
        cluster.put_bytes(f"/b/p/{dataset}/first", b"first")
    wait_until_remote_safe(cluster)
    roll_back_primary = snapshot_site(cluster, "primary", tmp_path / "snapshot")
    north_content = os.urandom(3_000_000)
    for dataset in ("rewritten", "idle", "new"):
        cluster.put_bytes(f"/b/p/{dataset}/second", north_content)
    cluster.run_command("rm", "/b/p/purged/first")
    cluster.run_command("admin", "purge", "/b/p/purged", "--yes")
    wait_until_remote_safe(cluster)
    cluster.cut_wan()
    roll_back_primary()
    cluster.put_bytes("/b/p/rewritten/second", b"after the rollback")
    cluster.heal_wan()

    diverged_paths = ["/b/p", "/b/p/idle", "/b/p/new", "/b/p/purged", "/b/p/rewritten"]
    for site in SITES:
        cluster.wait_for_status(
            lambda status: status.get("diverged_dataset_count") == 5, "five datasets have diverged", site, timeout_s=60
        )
        assert b"ALERT" in cluster.run_command("status", site=site).stdout
        wait_until(lambda: has_diverged_metric(cluster.get_servers(site)[0], 5), "the metric counts them")
        assert [row["path"] for row in cluster.run_json_lines_command("admin", "diverged", site=site)] == diverged_paths
        for path in ("rewritten/second", "idle/second", "new/second", "purged/first"):
            assert b"diverged" in cluster.run_command("get", f"/b/p/{path}", "-", site=site, expected_status=4).stderr
        assert cluster.get_bytes("/b/p/intact/first", site=site) == b"first"
        gateway = S3Client(GatewayPool(cluster, cluster.get_servers(site), cluster.read_description()))
        assert [gateway.list_dataset(path).answer for path in ("/b/p/idle", "/b/p", "/b/p/intact")] == [
            "503",
            "503",
            "200",
        ]
    for path in ("/b/p/purged/first", "/b/p/rewritten/second", "/"):
        cluster.run_command("wait", path, "--remote-safe", "--timeout", 1, expected_status=4)
    cluster.put_bytes("/b/p/idle/third", b"refused", expected_status=1)
    cluster.run_command("admin", "reconcile", "/", "--yes", expected_status=1)

    rows = cluster.run_json_lines_command("admin", "reconcile", "/", "--yes", site="north")
    assert [row["path"] for row in rows] == diverged_paths
    assert [row["path"] for row in rows if row["set_aside_count"]] == ["/b/p/rewritten"]
    cluster.put_bytes("/b/p/idle/third", b"accepted")
    wait_until_remote_safe(cluster)
    expected_files = {
        "/b/p/rewritten/second": b"after the rollback",
        "/reconciled/b/p/rewritten/second": north_content,
        "/b/p/idle/second": north_content,
        "/b/p/new/second": north_content,
        "/b/p/idle/third": b"accepted",
        "/b/p/purged/first": b"first",
    }
    for site in SITES:
        assert {path: cluster.get_bytes(path, site=site) for path in expected_files} == expected_files
        cluster.wait_for_status(lambda status: status["diverged_dataset_count"] == 0, "the alert has ended", site)
        cluster.run_command("admin", "fsck", site=site)


@requires_fuse
def test_mount_does_not_serve_cached_bytes_of_a_file_that_was_rolled_back(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_SITES, "--sites", 1)
    cluster.put_bytes("/b/p/d/first", b"first")
    roll_back_primary = snapshot_site(cluster, "primary", tmp_path / "snapshot")
    with open_mount(cluster) as mount:
        cluster.put_bytes("/b/p/d/second", b"old bytes")
        assert mount.get_path("/b/p/d/second").read_bytes() == b"old bytes"
        roll_back_primary()
        cluster.put_bytes("/b/p/d/second", b"NEW bytes")
        assert mount.get_path("/b/p/d/second").read_bytes() == b"NEW bytes"


def test_rolled_back_north_serves_no_old_bytes_while_it_catches_up(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_SITES, "--wan-rate", "2MB/s")
    cluster.put_bytes("/b/p/d/f", b"old bytes")
    wait_until_remote_safe(cluster)
    roll_back_north = snapshot_site(cluster, "north", tmp_path / "snapshot")
    cluster.put_bytes("/b/p/d/large", os.urandom(10_000_000))
    cluster.run_command("rm", "/b/p/d/f")
    wait_until_remote_safe(cluster)
    cluster.put_bytes("/b/p/d/f", b"NEW bytes")
    wait_until_remote_safe(cluster)
    roll_back_north()

    def is_at_north():
        assert cluster.run_command("get", "/b/p/d/f", "-", site="north").stdout == b"NEW bytes"
        is_remote_safe = cluster.run_json_command("stat", "/b/p/d/f")["remote_safe"]
        result = cluster.run_command("get", "--no-redirect", "/b/p/d/f", "-", site="north", expected_status=None)
        assert (result.returncode, result.stdout) == (0, b"NEW bytes") or (
            result.returncode == 4 and not is_remote_safe
        )
        return result.returncode == 0

    wait_until(is_at_north, "North has caught up")


def test_more_new_datasets_than_replication_slots_replicate_after_a_cut(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_SITES, "--flash-size", "512MiB", "--disk-size", "1GiB")
    write_files(tmp_path / "tree", {f"d{index}/f": b"" for index in range(1500)})
    cluster.cut_wan()
    cluster.run_command("put", "-r", tmp_path / "tree", "/tomo/p1")
    cluster.heal_wan()
    wait_until_remote_safe(cluster)
    assert len(cluster.run_json_lines_command("ls", "/tomo/p1", site="north")) == 1500
