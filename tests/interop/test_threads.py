"""Servers with I/O loops and a metadata loop, whatever the machine's cores. `make race-test` runs this under TSan."""

import os
from pathlib import Path

import pytest

from cluster_factory import open_cluster_factory
from fault_helpers import assert_files_intact, store_files
from hardware_helpers import list_audit_records
from local_cluster import REPOSITORY, destroy_device, kill_servers, wait_until
from local_mount import open_mount
from mount_helpers import requires_fuse
from s3_helpers import BUCKET, create_bucket_gateway
from site_helpers import count_files

SITE = ("--servers", 6, "--code", "2+3", "--shards", 4, "--failure-timeout", "3s", "--repair-grace", "6s", "--tls")
IO_LOOP_COUNT = 2
SUPPRESSIONS = REPOSITORY / "tests/support/tsan_suppressions.txt"


@pytest.fixture(scope="module")
def threaded_cluster(tmp_path_factory):
    """Fails if any process, also one that has exited, has written a report of ThreadSanitizer."""
    report_directory = tmp_path_factory.mktemp("races")
    with pytest.MonkeyPatch.context() as patch, open_cluster_factory() as factory:
        patch.setenv("TSAN_OPTIONS", f"log_path={report_directory}/report suppressions={SUPPRESSIONS}")
        cluster = factory(*SITE)
        cluster.stop_cluster()
        for site in ("primary", "north"):
            cluster.set_io_loop_count(site, IO_LOOP_COUNT)
        cluster.start_cluster()
        yield cluster
    reports = [path.read_text(errors="replace") for path in report_directory.iterdir()]
    assert not reports, reports[0][:20_000]


def run_ingest(cluster, *options):
    report = cluster.run_json_command("bench", "ingest", "--writers", 4, "--duration", "2s", *options)
    assert report["file_count"] > 0
    assert (report["error_count"], report["mismatch_count"]) == (0, 0)


def list_thread_names(server):
    return [path.read_text().strip() for path in Path(f"/proc/{server.pid}/task").glob("*/comm")]


def check_ingest_reads_and_replication(cluster):
    assert {"metadata", "s3-gateway", "io-1"} <= set(list_thread_names(cluster.get_servers()[0]))
    files = store_files(cluster, "native")
    run_ingest(cluster, "--file-size", "2KiB")
    run_ingest(cluster, "--file-size", "1MiB", "--max-bytes", "32MiB")
    cluster.wait_until_drained()
    assert_files_intact(cluster, files)
    cluster.wait_for_status(lambda status: status["backlog_bytes"] == 0, "North has every file")
    assert_files_intact(cluster, files, site="north")


def check_audit_log(cluster):
    cluster.put_bytes("/tomo/p1/audited/file", b"content")
    cluster.run_command("rm", "/tomo/p1/audited/file")
    (record,) = list_audit_records(cluster, "DeleteFile")
    assert record["succeeded"] and "/tomo/p1/audited/file" in record["subject"]


def check_s3_over_tls(cluster):
    ca_file = cluster.read_description()["ca_file"]
    run_ingest(cluster, "--s3", "--ca-file", ca_file, "--file-size", "1MiB", "--max-bytes", "32MiB")
    client = create_bucket_gateway(cluster).create_boto3_client()
    # The connection moves to an I/O loop at the second size, and then serves a small object again.
    for index, size in enumerate((10, 3_000_000, 10)):
        content = os.urandom(size)
        client.put_object(Bucket=BUCKET, Key=f"p1/s3/{index}", Body=content)
        assert client.get_object(Bucket=BUCKET, Key=f"p1/s3/{index}")["Body"].read() == content


def check_repair_and_restart(cluster):
    files = store_files(cluster, "repaired")
    servers = cluster.get_servers()
    destroy_device(servers[0].capacity_devices[0])
    destroy_device(servers[1].flash_devices[0])
    kill_servers(servers[-1:])
    wait_until(cluster.list_repair_starts, "a repair has started")
    assert_files_intact(cluster, files)
    cluster.start_cluster()
    cluster.wait_for_status(lambda status: status["degraded_segment_count"] == 0, "full protection")
    # The servers shut down while a client keeps all their loops busy.
    bench = cluster.start_command("bench", "ingest", "--writers", 4, "--file-size", "256KiB", "--rate", "8MB/s")
    file_count = count_files(cluster.get_status())
    cluster.wait_for_status(lambda status: count_files(status) > file_count, "the client writes")
    cluster.stop_cluster()
    bench.kill()
    assert all("stops on a signal" in server.read_log() for server in servers)
    cluster.start_cluster()
    assert_files_intact(cluster, files)


@requires_fuse
def test_mount(threaded_cluster):
    content = os.urandom(5_000_000)
    with open_mount(threaded_cluster) as mount:
        path = mount.create_dataset() / "frame"
        path.write_bytes(content)
        assert path.read_bytes() == content
        assert threaded_cluster.get_bytes(mount.get_store_path(path)) == content


def test_services(threaded_cluster):
    check_ingest_reads_and_replication(threaded_cluster)
    check_audit_log(threaded_cluster)
    check_s3_over_tls(threaded_cluster)
    check_repair_and_restart(threaded_cluster)
