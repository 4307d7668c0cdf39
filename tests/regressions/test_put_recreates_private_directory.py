"""`put -r` makes its private directory again, without mode or owner, if another client renames that meanwhile.

With --control the rename follows the put.
"""

import signal
import subprocess

from local_cluster import wait_until
from local_mount import open_mount
from two_site_scenarios import list_entries, open_cluster, try_command
from verdict import IS_CONTROL, require_promise

FILE_COUNT = 8000
STORED_DIRECTORY = "/b/p/scan/private"


def test_put_recreates_private_directory():
    with open_cluster("--sites", 1) as (cluster, scratch_directory), open_mount(cluster) as mount:
        source_directory = scratch_directory / "private"
        source_directory.mkdir(0o700)
        for index in range(FILE_COUNT):
            (source_directory / str(index)).write_bytes(b"private")
        cluster.run_command("mkdir", "-p", "/b/p/scan")
        upload = cluster.start_command("put", "-r", source_directory, "/b/p/scan/", stderr=subprocess.DEVNULL)
        if IS_CONTROL:
            upload.wait(timeout=300)
        wait_until(lambda: try_command(cluster, "stat", STORED_DIRECTORY).returncode == 0, "the directory is stored")
        upload.send_signal(signal.SIGSTOP)
        try:
            mount.get_path(STORED_DIRECTORY).rename(mount.get_path("/b/p/scan/renamed"))
        finally:
            upload.send_signal(signal.SIGCONT)
        exit_status = upload.wait(timeout=300)
        paths = list_entries(cluster, "primary", "/b/p/scan")
        require_promise(STORED_DIRECTORY not in paths, f"{STORED_DIRECTORY} does not return", f"{exit_status=}")
        stored_count = sum(path.startswith("/b/p/scan/renamed/") for path in paths)
        assert (exit_status == 0) == (stored_count == FILE_COUNT), f"{exit_status=} {stored_count=}"
