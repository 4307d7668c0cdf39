"""`admin rejoin` stores a closed file as a staged one, which a writer at the promoted site then replaces.

The former primary discards its own copy, and the acknowledged bytes are at neither site. With --control the dataset at
the promoted site is an ordinary one.
"""

import time

from two_site_scenarios import (
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/analysis"
OLD_CONTENT = b"closed and acknowledged at the former primary"
NEW_CONTENT = b"written by the analysis at the promoted site"
LATER_FILE_COUNT = 4000
MAX_MERGE_WAIT_S = 10


def test_rejoin_into_staging_dataset_loses_closed_file():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/raw/f", b"raw")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.put_bytes(f"{DATASET}/result", OLD_CONTENT)
        for index in range(LATER_FILE_COUNT):
            (scratch_directory / f"tile{index}").write_bytes(b"%d" % index)
        cluster.run_command("put", "-r", scratch_directory, f"{DATASET}/tiles")
        lose_primary(cluster)
        cluster.run_command("mkdir" if IS_CONTROL else "stage", DATASET, site="north")
        restart_lost_primary(cluster)

        rejoin = cluster.start_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 120)
        deadline = time.monotonic() + MAX_MERGE_WAIT_S
        while (
            time.monotonic() < deadline and try_command(cluster, "stat", f"{DATASET}/result", site="north").returncode
        ):
            time.sleep(0.02)
        write = try_command(cluster, "put", "-", f"{DATASET}/result", site="north", stdin=NEW_CONTENT)
        report = rejoin.communicate(timeout=150)[0].decode()
        print(report)
        if rejoin.returncode == 0:
            try_command(cluster, "finish", DATASET, site="north")
            wait_until_remote_safe(cluster, "north", timeout_s=90)

        copies = [
            f"{site}:{path}"
            for site in ("north", "primary")
            for path, entry in list_entries(cluster, site).items()
            if entry["size"] == len(OLD_CONTENT)
            and entry["type"] == "file"
            and cluster.get_bytes(path, site=site) == OLD_CONTENT
        ]
        if try_command(cluster, "get", "--no-redirect", f"{DATASET}/result", "-").stdout == OLD_CONTENT:
            copies.append("the former primary")
        for site in ("north", "primary"):
            deleted = cluster.run_json_lines_command("ls", "-r", "--deleted", "/", site=site)
            copies += [f"{site}:deleted:{entry['path']}" for entry in deleted if entry["size"] == len(OLD_CONTENT)]
        got = f"put exits with {write.returncode}, rejoin with {rejoin.returncode}; copies of the closed file: {copies}"
        require_promise(bool(copies), "the closed file exists at its own path or below /reconciled", got)
