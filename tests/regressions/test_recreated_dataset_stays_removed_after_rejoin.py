"""After a rejoin and a switch back, North lacks the remote-safe files of a dataset that was created again.

An interrupted upload creates a removed dataset again just before the primary is lost. The promoted site purges the
dataset's deleted file, so the rejoin keeps the former primary's record. With --control the purge follows the rejoin.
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
    update_role_settings,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/mx/p1/scan"
FILE_PATH = f"{DATASET_PATH}/frame"
CONTENT = b"second exposure"


def interrupt_upload(cluster):
    """Kill a `put` that has stored rows, and has published nothing."""
    read_descriptor, write_descriptor = os.pipe()
    upload = cluster.start_command("put", "-", f"{DATASET_PATH}/interrupted", stdin=read_descriptor)
    with open(write_descriptor, "wb") as stream:
        stream.write(os.urandom(8 << 20))
        wait_until(lambda: DATASET_PATH in list_entries(cluster, "primary"), "the upload has created the dataset", 30)
        upload.kill()
        upload.wait(30)


def purge_deleted_file(cluster):
    """A server refuses the purge until it has the cluster map in which purges are resumed."""
    arguments = ("admin", "purge", "--yes", DATASET_PATH)
    wait_until(lambda: try_command(cluster, *arguments, site="north").returncode == 0, "the file is purged", 30)


def test_recreated_dataset_stays_removed_after_rejoin():
    with open_cluster() as (cluster, _):
        cluster.put_bytes(f"{DATASET_PATH}/bad_frame", b"first exposure")
        cluster.run_command("rm", "-r", DATASET_PATH)
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        interrupt_upload(cluster)
        lose_primary(cluster)
        cluster.run_command("admin", "resume-purges", "--yes", site="north")
        if not IS_CONTROL:
            purge_deleted_file(cluster)
        restart_lost_primary(cluster)
        cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 120)
        update_role_settings(cluster, "north", "primary")
        if IS_CONTROL:
            purge_deleted_file(cluster)
        wait_until_remote_safe(cluster, "north")
        cluster.run_command("admin", "switch-roles", "primary", "--yes", "--timeout", 60, site="north")
        cluster.put_bytes(FILE_PATH, CONTENT)
        wait_until_remote_safe(cluster, path=FILE_PATH)
        read = try_command(cluster, "get", "--no-redirect", FILE_PATH, "-", site="north")
        require_promise(read.stdout == CONTENT, f"North returns the remote-safe {CONTENT!r}", format_result(read))
