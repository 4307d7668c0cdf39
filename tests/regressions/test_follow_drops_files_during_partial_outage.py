"""`follow --output-directory` gives up on files during a short partial outage, and `--resume` then exits with 0 without
them.

6 of 16 servers are down for 15 s, and no data is lost. The follower prints the events of the files that it could not
read, so the documented `--resume log >> log` continues after them. `--control` stops no server.
"""

import os
import signal
import subprocess
import time

from client_scenarios import open_cluster
from local_cluster import kill_servers, wait_until
from verdict import IS_CONTROL, require_promise

PROPOSAL = "/mx1/p1"
DATASET_COUNT = 12
FILE_COUNT = 3


def test_follow_drops_files_during_partial_outage():
    options = ["--sites=1", "--servers=16", "--code=10+4", "--flash-size=64MiB", "--disk-size=256MiB"]
    with open_cluster(*options) as (cluster, work_directory):
        mirror, log_path, source = work_directory / "mirror", work_directory / "log", work_directory / "source"
        datasets = [f"{PROPOSAL}/scan{index}" for index in range(DATASET_COUNT)]
        source.mkdir()
        for index in range(FILE_COUNT):
            (source / f"frame{index}.h5").write_bytes(os.urandom(600_000))
        cluster.run_command("mkdir", "-p", *datasets)
        arguments = ["follow", PROPOSAL, "--json", "--output-directory", mirror, "--resume", log_path]
        with open(log_path, "ab") as log:
            follower = cluster.start_command(*arguments, stdout=log, stderr=subprocess.DEVNULL)
        wait_until(lambda: log_path.read_text().count("\n") == DATASET_COUNT, "all datasets are followed", 30)
        follower.send_signal(signal.SIGSTOP)  # The follower is behind when the outage begins.
        for dataset in datasets:
            cluster.run_command("put", "-r", source, dataset)
        if not IS_CONTROL:
            kill_servers(cluster.get_servers()[-6:])
        follower.send_signal(signal.SIGCONT)
        time.sleep(15)
        cluster.start_cluster()
        for path in [*datasets, PROPOSAL]:
            cluster.run_command("finish", path)
        first_status = follower.wait(100)
        cluster.run_command("verify", PROPOSAL)
        printed_count = log_path.read_text().count('"type": "file"')
        resumed_status = cluster.run_command(*arguments, expected_status=None, timeout_s=60).returncode
        local_count, stored_count = len(list(mirror.rglob("frame*.h5"))), DATASET_COUNT * FILE_COUNT
        require_promise(
            local_count == stored_count or resumed_status != 0,
            f"all {stored_count} files are local when the resumed command exits with 0",
            f"first_status={first_status} with {printed_count} file events printed; resumed_status={resumed_status} "
            f"with {local_count} local files",
        )
