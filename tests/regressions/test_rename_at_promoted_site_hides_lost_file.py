"""After a promotion, a rename with an ordinary key seals an aborted dataset, whose lost files become "not found".

With --control nothing is renamed at the promoted site.
"""

import contextlib
import os

from local_cluster import make_key_variables, wait_until
from local_mount import open_mount
from two_site_scenarios import (
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/mx/p1/scan"
RECOVERED_PATH = f"{DATASET_PATH}/.recovered/frames"


def test_rename_at_promoted_site_hides_lost_file():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes(f"{DATASET_PATH}/notes", b"notes")
        key = cluster.run_json_command("key", "create", "--read", "/mx/p1", "--write", "/mx/p1")
        environment = make_key_variables(key)
        wait_until(
            lambda: not cluster.run_command(
                "ls", "/mx/p1", site="north", environment=environment, expected_status=None
            ).returncode,
            "North has the key",
            60,
        )
        with open_mount(cluster) as mount:
            descriptor = os.open(mount.get_path(f"{DATASET_PATH}/frames"), os.O_WRONLY | os.O_CREAT)
            os.write(descriptor, b"synced frames")
            os.fsync(descriptor)
            cluster.run_command("finish", "--aborted", DATASET_PATH)
            wait_until_remote_safe(cluster)
            cluster.cut_wan()
            with contextlib.suppress(OSError):
                os.close(descriptor)
            wait_until(lambda: RECOVERED_PATH in list_entries(cluster, "primary"), "the draft is recovered", 90)
        lose_primary(cluster)
        cluster.run_command("stat", RECOVERED_PATH, site="north", expected_status=4)
        if not IS_CONTROL:
            cluster.run_command(
                "mv", f"{DATASET_PATH}/notes", f"{DATASET_PATH}/notes.txt", site="north", environment=environment
            )
        lookup = try_command(cluster, "stat", RECOVERED_PATH, site="north")
        download = try_command(cluster, "get", "-r", DATASET_PATH, scratch_directory, "--json", site="north")
        require_promise(
            (lookup.returncode, download.returncode) == (4, 4),
            f"`stat {RECOVERED_PATH}` and `get -r` exit with 4 until an admin has finished the dataset",
            f"{format_result(lookup)}; {format_result(download)}",
        )
