"""A `get -r` that runs across `admin rejoin` stores other files' bytes under the listed names.

SIGSTOP stands for a long download. With --control the download starts after the rejoin.
"""

import os
import signal
import subprocess
import time

from two_site_scenarios import open_cluster, wait_for_role, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/scan"
FILE_COUNT = 990
FILE_SIZE = 20_000


def test_get_stores_other_file_after_rejoin():
    with open_cluster() as (cluster, scratch_directory):
        source_directory, output_directory = scratch_directory / "source", scratch_directory / "output"
        source_directory.mkdir()
        files = {f"frame{index:04}": os.urandom(FILE_SIZE) for index in range(FILE_COUNT)}
        for name, content in files.items():
            (source_directory / name).write_bytes(content)
        cluster.put_bytes(f"{DATASET}/notes", b"notes")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.run_command("put", "-r", source_directory, DATASET)
        cluster.put_bytes(f"{DATASET}/summary", b"summary")

        def start_download():
            return cluster.start_command("get", "-r", DATASET, output_directory, stderr=subprocess.STDOUT)

        if not IS_CONTROL:
            download = start_download()
            deadline = time.monotonic() + 30
            while not (output_directory.exists() and any(output_directory.glob("frame*"))):
                if time.monotonic() > deadline:
                    raise TimeoutError("get -r stored no file within 30 s")
            download.send_signal(signal.SIGSTOP)
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        cluster.heal_wan()
        wait_for_role(cluster, "primary", "fenced")
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 120)
        wait_until_remote_safe(cluster, "north")
        if IS_CONTROL:
            download = start_download()
        download.send_signal(signal.SIGCONT)
        print(download.communicate(timeout=120)[0].decode()[-600:])

        local_paths = list(output_directory.glob("frame*"))
        wrong_names = sorted(path.name for path in local_paths if path.read_bytes() != files[path.name])
        got = (
            f"get -r exits with {download.returncode}; {len(wrong_names)} of {len(local_paths)} local files have other"
            " bytes"
        )
        require_promise(not wrong_names, "every local file has the bytes of its name", got)
