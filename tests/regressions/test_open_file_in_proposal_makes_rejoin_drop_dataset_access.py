"""A private dataset is created during a WAN cut, and a log directly in its proposal is open when the primary is lost.
`admin rejoin` merges the dataset before the proposal, so the dataset loses its mode and owner, without a note. With
--control the log is closed before the loss.
"""

import contextlib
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


def test_open_file_in_proposal_makes_rejoin_drop_dataset_access():
    with open_cluster() as (cluster, _):
        cluster.run_command("mkdir", "-p", "/b/p")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        cluster.cut_wan()
        with open_mount(cluster) as mount:
            mount.get_path(DATASET).mkdir(0o700)
            os.chown(mount.get_path(DATASET), OWNER_ID, OWNER_ID)
            assert run_as_user(OWNER_ID, "sh", "-c", 'echo private > "$0"', mount.get_path(PATH)).returncode == 0
            assert not run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
            descriptor = os.open(mount.get_path("/b/p/beamtime.log"), os.O_CREAT | os.O_WRONLY, 0o644)
            os.write(descriptor, b"scan 1 has started\n")
            os.fsync(descriptor)
            if IS_CONTROL:
                os.close(descriptor)
            lose_primary(cluster)
            mount.process.kill()
            if not IS_CONTROL:
                with contextlib.suppress(OSError):
                    os.close(descriptor)
        restart_lost_primary(cluster)
        report = cluster.run_command("admin", "rejoin", "--not-restored", "--yes").stdout.decode()
        with open_mount(cluster, site="north") as mount:
            directory = os.stat(mount.get_path(DATASET))
            content = run_as_user(OTHER_ID, "cat", mount.get_path(PATH)).stdout
        require_promise(
            not content and (directory.st_mode & 0o777, directory.st_uid) == (0o700, OWNER_ID),
            f"the dataset has mode=700 and uid={OWNER_ID}, and another user cannot read its file",
            f"mode={directory.st_mode:o}, uid={directory.st_uid}, {content=}, {report=}",
        )
