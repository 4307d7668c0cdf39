"""After a switch of roles and a switch back, North lacks the remote-safe files of a dataset that was created again.

The dataset is removed, and an interrupted upload creates it again without an event. While North is the primary, the
deleted file is purged. North then takes the dataset for removed, and destroys its new files after history_retention.
With --control the purge happens before the first switch.
"""

import os
import time

from local_cluster import wait_until
from two_site_scenarios import (
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    try_command,
    update_role_settings,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/mx/p1/scan"
FILE_PATH = f"{DATASET_PATH}/frame"
CONTENT = b"second exposure"
# history_retention, the period of the trimming job, and a margin. With 0, `finish` makes the file readable again.
TRIM_DELAY_S = 125


def shorten_history_retention(cluster):
    cluster.stop_cluster()
    for site in ("primary", "north"):
        path = cluster.get_site_config(site)
        lines = [line for line in path.read_text().split("\n") if not line.startswith("history_retention")]
        path.write_text("\n".join(lines).replace("[site]", '[site]\nhistory_retention = "1m"'))
    cluster.start_cluster()


def interrupt_upload(cluster):
    """Kill a `put` that has stored rows, and has published nothing."""
    read_descriptor, write_descriptor = os.pipe()
    upload = cluster.start_command("put", "-", f"{DATASET_PATH}/interrupted", stdin=read_descriptor)
    with open(write_descriptor, "wb") as stream:
        stream.write(os.urandom(8 << 20))
        wait_until(lambda: DATASET_PATH in list_entries(cluster, "primary"), "the upload has created the dataset", 30)
        upload.kill()
        upload.wait(30)


def switch_roles(cluster, old_site, new_site):
    wait_until_remote_safe(cluster, old_site)
    cluster.run_command("admin", "switch-roles", new_site, "--yes", "--timeout", 60, site=old_site)
    update_role_settings(cluster, new_site, old_site)


def test_recreated_dataset_stays_removed_after_two_switches():
    with open_cluster() as (cluster, scratch_directory):
        shorten_history_retention(cluster)
        cluster.put_bytes(f"{DATASET_PATH}/bad_frame", b"first exposure")
        cluster.run_command("rm", "-r", DATASET_PATH)
        wait_until_remote_safe(cluster)
        interrupt_upload(cluster)
        if IS_CONTROL:
            cluster.run_command("admin", "purge", "--yes", DATASET_PATH)
        switch_roles(cluster, "primary", "north")
        if not IS_CONTROL:
            cluster.run_command("admin", "purge", "--yes", DATASET_PATH, site="north")
        switch_roles(cluster, "north", "primary")
        cluster.put_bytes(FILE_PATH, CONTENT)
        wait_until_remote_safe(cluster, path=FILE_PATH)
        print(format_result(try_command(cluster, "get", "--no-redirect", FILE_PATH, "-", site="north")))
        print(format_result(try_command(cluster, "get", "-r", DATASET_PATH, scratch_directory, "--json", site="north")))
        time.sleep(TRIM_DELAY_S)
        wait_until_remote_safe(cluster, path=FILE_PATH, timeout_s=0)
        print(lose_primary(cluster))
        first_read = try_command(cluster, "get", FILE_PATH, "-", site="north")
        cluster.run_command("finish", DATASET_PATH, site="north")
        second_read = try_command(cluster, "get", FILE_PATH, "-", site="north")
        require_promise(
            first_read.stdout == CONTENT,
            f"the promoted site returns {CONTENT!r}",
            f"{format_result(first_read)}; after `finish`, {format_result(second_read)}",
        )
