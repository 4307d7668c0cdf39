"""A full state directory stops no server and no read, refuses writes only where it must, and ends by itself."""

import contextlib
import errno
import os
import shutil
import subprocess
import threading

from fault_helpers import assert_files_intact, store_files, wait_until_protected
from local_cluster import is_process_running, wait_until
from mount_helpers import requires_root

pytestmark = requires_root
CLUSTER_OPTIONS = ("--sites", 1, "--servers", 7, "--code", "2+3", "--shards", 4, "--repair-grace", "2s")
INGEST_OPTIONS = ("--file-size", "100B", "--writers", 64, "--threads", 1, "--max-bytes", "2MB", "--duration", "10m")


@contextlib.contextmanager
def mount_state_directories(cluster, servers):
    """Restart the cluster with the state directory of each of `servers` on a tmpfs of its own."""
    cluster.stop_cluster()
    with contextlib.ExitStack() as stack:
        for server in servers:
            directory = server.state_directory
            original = directory.rename(directory.with_name("original-state"))
            directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,mode=700", "tmpfs", directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
            shutil.copytree(original, directory, dirs_exist_ok=True)
            shutil.rmtree(original)
        stack.callback(cluster.stop_cluster)
        cluster.start_cluster()
        yield


def fill_state_directories(servers):
    for server in servers:
        with open(server.state_directory / "filler", "ab", buffering=0) as filler:
            try:
                while True:
                    filler.write(bytes(1 << 20))
            except OSError as error:
                assert error.errno == errno.ENOSPC


@contextlib.contextmanager
def keep_state_directories_full(servers):
    """Also take all space that the servers free meanwhile."""
    is_done = threading.Event()

    def refill():
        while not is_done.wait(0.05):
            fill_state_directories(servers)

    fill_state_directories(servers)
    thread = threading.Thread(target=refill)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


def free_state_directories(cluster, servers):
    for server in servers:
        os.remove(server.state_directory / "filler")
    cluster.wait_for_status(
        lambda status: status["full_state_directory_count"] == 0 and status["admission"] == "open", "writes resume"
    )


def assert_site_recovered(cluster, files):
    files |= store_files(cluster, "resumed")
    wait_until_protected(cluster)
    assert_files_intact(cluster, files)
    wait_until(
        lambda: all((server.state_directory / "reserve").stat().st_size for server in cluster.get_servers()),
        "the reserves are back",
    )
    assert cluster.run_json_lines_command("admin", "fsck")[-1]["error_count"] == 0


def assert_refusing(cluster):
    cluster.wait_for_status(lambda status: status["admission_cause"] == "state", "writes are refused")
    result = cluster.run_command("put", "-", "/other/p/d/file", stdin=b"1", expected_status=5)
    assert b"state directories" in result.stderr


def test_one_full_state_directory_stops_neither_its_server_nor_ingest(create_cluster):
    cluster = create_cluster(*CLUSTER_OPTIONS)
    files = store_files(cluster, "before")
    servers = cluster.get_servers()[:1]
    with mount_state_directories(cluster, servers):
        pid = cluster.get_servers()[0].pid
        with keep_state_directories_full(servers):
            report = cluster.run_json_command("bench", "ingest", *INGEST_OPTIONS)
            assert (report["error_count"], report["mismatch_count"]) == (0, 0)
            assert is_process_running(pid)
            cluster.stop_cluster()
            cluster.start_cluster()
            status = cluster.wait_for_status(lambda status: status["full_state_directory_count"] == 1, "it is reported")
            assert status["admission"] == "open" and status["servers"][0]["state_directory_full"]
            files |= store_files(cluster, "full")
        free_state_directories(cluster, servers)
        assert_site_recovered(cluster, files)


def test_all_state_directories_full_refuse_writes_and_serve_reads_across_a_restart(create_cluster):
    cluster = create_cluster(*CLUSTER_OPTIONS)
    servers = cluster.get_servers()
    with mount_state_directories(cluster, servers):
        files = store_files(cluster, "before")
        pids = [server.pid for server in cluster.get_servers()]
        fill_state_directories(servers)
        assert_refusing(cluster)
        cluster.run_command("rm", files.popitem()[0])
        assert_files_intact(cluster, files)
        assert all(map(is_process_running, pids))

        cluster.stop_cluster()
        fill_state_directories(servers)
        cluster.start_cluster()
        assert_refusing(cluster)
        assert_files_intact(cluster, files)
        with keep_state_directories_full(servers):
            reserves = [server.state_directory / "reserve" for server in servers]
            wait_until(lambda: not any(path.stat().st_size for path in reserves), "the reserves are used up")
            assert_refusing(cluster)
            assert_files_intact(cluster, files)
        free_state_directories(cluster, servers)
        assert_site_recovered(cluster, files)
