"""The promoted site removes a private, interrupted dataset. `admin rejoin` creates it again for an unreplicated file,
without its mode and owner, and without a note. With --control the promoted site keeps the dataset.
"""

import os

from local_mount import open_mount
from test_reconciled_file_of_private_directory_is_readable_by_others import OTHER_ID, OWNER_ID, run_as_user
from two_site_scenarios import (
    lose_primary,
    open_cluster,
    restart_lost_primary,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/private"
PATH = f"{DATASET}/result"


def test_rejoin_recreates_removed_private_dataset_without_access():
    with open_cluster() as (cluster, _):
        with open_mount(cluster) as mount:
            mount.get_path(DATASET).mkdir(0o700, parents=True)
            os.chown(mount.get_path(DATASET), OWNER_ID, OWNER_ID)
            wait_until_remote_safe(cluster)
            wait_for_contact(cluster)
            cluster.cut_wan()
            assert run_as_user(OWNER_ID, "sh", "-c", 'echo private > "$0"', mount.get_path(PATH)).returncode == 0
        lose_primary(cluster)
        if not IS_CONTROL:
            cluster.run_command("finish", DATASET, "--aborted", site="north")
            cluster.run_command("finish", "/b/p", site="north")
            cluster.run_command("rm", "-r", DATASET, site="north")
        restart_lost_primary(cluster)
        report = cluster.run_command("admin", "rejoin", "--not-restored", "--yes").stdout.decode()
        with open_mount(cluster, site="north") as mount:
            content = run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
        require_promise(not content, "another user cannot read the file", f"{content=}, {report=}")
