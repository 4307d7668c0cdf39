"""`put -r` makes its private dataset again, without mode or owner, if another client removes that meanwhile.

The remaining files are then readable by the proposal's group. With --control the dataset is not removed.
"""

import signal
import subprocess

from local_cluster import wait_until
from two_site_scenarios import list_entries, open_cluster, try_command
from verdict import IS_CONTROL, require_promise

FILE_COUNT = 4000
DATASET = "/b/p/private"


def test_put_recreates_private_dataset():
    with open_cluster("--sites", 1) as (cluster, scratch_directory):
        source_directory = scratch_directory / "private"
        source_directory.mkdir(0o700)
        (source_directory / "subdirectory").mkdir(0o755)
        for name in [*map(str, range(FILE_COUNT)), "subdirectory/file"]:
            (source_directory / name).write_bytes(b"private")
            (source_directory / name).chmod(0o644)
        cluster.run_command("mkdir", "-p", "/b/p")
        upload = cluster.start_command("put", "-r", source_directory, "/b/p/", stderr=subprocess.DEVNULL)
        wait_until(lambda: try_command(cluster, "stat", DATASET).returncode == 0, "the dataset is stored")
        if not IS_CONTROL:
            upload.send_signal(signal.SIGSTOP)
            try:
                wait_until(lambda: try_command(cluster, "rm", "-r", DATASET).returncode == 0, "the dataset is removed")
                cluster.put_bytes(f"{DATASET}/public", b"")  # Makes the dataset again, as the upload's rows would.
            finally:
                upload.send_signal(signal.SIGCONT)
        upload.wait(timeout=300)
        entries = list_entries(cluster, "primary", "/b/p")
        readable_paths = [
            path
            for path, entry in entries.items()
            if entry.get("size") == len(b"private") and entry.get("mode") != "0600"
        ]
        is_private = entries[DATASET].get("mode") == "0700"
        require_promise(is_private or not readable_paths, "the files stay private", readable_paths[:5])
