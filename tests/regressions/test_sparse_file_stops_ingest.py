"""One ftruncate puts 1 TiB into the backlog, far past its hard limit, and every beamline is then refused."""

import os
import time

from local_mount import open_mount
from stress_scenarios import log_step, open_cluster
from verdict import IS_CONTROL, require_promise

SPARSE_FILE_BYTES = 1 << 40
BACKLOG_LIMIT = "720GB"  # The campus's limit at the stand-in's scale of 1 to 1,000.
PROBE_COUNT = 8


def test_sparse_file_stops_ingest():
    with open_cluster(backlog_limit=BACKLOG_LIMIT) as cluster, open_mount(cluster) as mount:
        dataset = mount.get_path("/mx1/p1/scan")
        dataset.mkdir(parents=True)
        try:
            with open(dataset / "volume.raw", "wb") as file:
                file.write(b"header")
                if not IS_CONTROL:
                    file.truncate(SPARSE_FILE_BYTES)
        except OSError as error:
            log_step(f"the sparse file was refused: {error}")
        exit_statuses = []
        for index in range(PROBE_COUNT):
            time.sleep(8)
            result = cluster.run_command(
                "put", "-", f"/bl2/p2/scan/frame{index}", stdin=os.urandom(1 << 20), expected_status=None
            )
            log_step(f"put: exit status {result.returncode} {result.stderr.decode().strip()}")
            exit_statuses.append(result.returncode)
        require_promise(
            exit_statuses[-1] == 0,
            "another beamline can write a minute after a file with 6 stored bytes was closed",
            f"exit statuses {exit_statuses}",
        )
