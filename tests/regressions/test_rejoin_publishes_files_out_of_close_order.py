"""`admin rejoin` copies 16 files at a time, and each gets its event when its copy ends. If the returning site fails
again meanwhile, North has a dataset with a gap. With --control ordinary replication copies the same files.
"""

import os

from local_cluster import wait_until
from two_site_scenarios import (
    list_entries,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/scan"
FILE_SIZES = {"frame0": 100, "frame1": 100, "frame2": 30_000_000, "frame3": 100, "master": 100}


def test_rejoin_publishes_files_out_of_close_order():
    with open_cluster("--wan-rate", "5MB/s") as (cluster, _):
        paths = [f"{DATASET}/{name}" for name in FILE_SIZES]
        for path, size in zip(paths, FILE_SIZES.values()):
            cluster.put_bytes(path, os.urandom(size))
            if path == paths[0]:
                wait_until_remote_safe(cluster)
                wait_for_contact(cluster)
                cluster.cut_wan()
        if IS_CONTROL:
            cluster.heal_wan()
        else:
            lose_primary(cluster)
            restart_lost_primary(cluster)
            cluster.start_command("admin", "rejoin", "--not-restored", "--yes")
        wait_until(lambda: paths[-1] in list_entries(cluster, "north"), "North lists the last file")
        visible_paths = sorted(list_entries(cluster, "north", DATASET))
        wait_until(lambda: len(list_entries(cluster, "north", DATASET)) == len(paths), "North lists all files")
        sequences = {path: entry["sequence"] for path, entry in list_entries(cluster, "north", DATASET).items()}
        require_promise(
            visible_paths == paths,
            "North lists the last file only with all earlier ones",
            f"{visible_paths=}, and finally {sequences=}",
        )
