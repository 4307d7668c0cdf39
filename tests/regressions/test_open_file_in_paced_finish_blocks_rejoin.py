"""A file that is closed during the finish of a staging dataset blocks the rejoin of its site for good.

The finish waits for North, so the file's bytes stay in an acknowledged draft. A fenced site neither continues the
finish nor recovers the draft. With --control the upload is killed instead, and leaves no such draft.
"""

import os

from local_cluster import wait_until
from two_site_scenarios import (
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
)
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/mx/p1/analysis"
UNREPLICATED_PATH = "/mx/p2/scan/frame"
# The first step of the finish ends after this file, which exceeds a quarter of the backlog limit.
LARGE_FILE_BYTES = 65 << 20
# Exceeds the lease of a draft, which is 60 s.
REJOIN_TIMEOUT_S = 90


def test_open_file_in_paced_finish_blocks_rejoin():
    with open_cluster("--backlog-limit", "200MiB") as (cluster, scratch_directory):
        cluster.run_command("stage", DATASET_PATH)
        cluster.put_bytes(f"{DATASET_PATH}/a", os.urandom(LARGE_FILE_BYTES))
        cluster.put_bytes(f"{DATASET_PATH}/b", b"result")
        cluster.cut_wan()
        cluster.put_bytes(UNREPLICATED_PATH, b"frame")
        read_descriptor, write_descriptor = os.pipe()
        upload = cluster.start_command("put", "-", f"{DATASET_PATH}/log", stdin=read_descriptor)
        with open(write_descriptor, "wb") as stream:
            stream.write(os.urandom(1 << 20))
            stream.flush()
            finish = cluster.start_command("finish", DATASET_PATH)
            wait_until(lambda: cluster.get_status()["backlog_bytes"] >= LARGE_FILE_BYTES, "the finish has begun", 30)
            if IS_CONTROL:
                upload.kill()
        upload.wait(60)
        finish.kill()
        lose_primary(cluster)
        restart_lost_primary(cluster)
        rejoin = try_command(
            cluster, "admin", "rejoin", "--not-restored", "--yes", "--timeout", REJOIN_TIMEOUT_S, timeout_s=200
        )
        if rejoin.returncode != 0:
            for arguments in (
                ("finish", "--aborted", DATASET_PATH),
                ("rm", "-r", DATASET_PATH),
                ("admin", "export-unreplicated", scratch_directory),
            ):
                print(arguments, format_result(try_command(cluster, *arguments)))
        print(sorted(list_entries(cluster, "north")))
        require_promise(rejoin.returncode == 0, "the rejoin ends", format_result(rejoin))
