"""Restoring a file of a removed, aborted dataset aborts the new acquisition that has taken the dataset's name.

With --control the first acquisition was finished instead of aborted.
"""

import os

from local_mount import open_mount
from two_site_scenarios import format_result, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/mx/p1/scan"


def test_restore_aborts_new_acquisition():
    with open_cluster() as (cluster, _), open_mount(cluster) as mount:
        cluster.put_bytes(f"{DATASET_PATH}/calibration", b"calibration")
        cluster.run_command("finish", DATASET_PATH, *([] if IS_CONTROL else ["--aborted"]))
        cluster.run_command("rm", "-r", DATASET_PATH)
        wait_until_remote_safe(cluster)
        mount.get_path(DATASET_PATH).mkdir()
        descriptor = os.open(mount.get_path(f"{DATASET_PATH}/frames"), os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"frames of the second acquisition")
        os.fsync(descriptor)
        cluster.run_command("restore", f"{DATASET_PATH}/calibration")
        try:
            os.close(descriptor)
            close_outcome = "success"
        except OSError as error:
            close_outcome = str(error)
        state = cluster.run_json_command("stat", DATASET_PATH)["dataset_state"]
        upload = try_command(cluster, "put", "-", f"{DATASET_PATH}/next_frames", stdin=b"frames")
        require_promise(
            (state, close_outcome) == ("open", "success"),
            "the new dataset stays open, and the close succeeds",
            f"dataset_state={state}; close: {close_outcome}; next put: {format_result(upload)}",
        )
