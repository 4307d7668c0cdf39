"""The notes of restricted files fill a rejoin's report, also for files whose mode 0600 does not change.

The report then omits a file that is set aside. With --control the directory keeps its mode.
"""

import os

from local_mount import open_mount
from two_site_scenarios import (
    lose_primary,
    open_cluster,
    restart_lost_primary,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DIRECTORY = "/b/p/scan/frames"
DELETED_PATH = "/b/p/scan/log"


def test_permission_notes_displace_rejoin_report():
    with open_cluster() as (cluster, _):
        cluster.run_command("mkdir", "-p", "/b/p/scan")
        with open_mount(cluster) as mount:
            os.mkdir(mount.get_path(DIRECTORY), 0o755)
            wait_until_remote_safe(cluster)
            wait_for_contact(cluster)
            cluster.cut_wan()
            if not IS_CONTROL:
                os.chmod(mount.get_path(DIRECTORY), 0o750)
            for index in range(260):
                os.close(os.open(mount.get_path(f"{DIRECTORY}/frame{index}"), os.O_CREAT | os.O_WRONLY, 0o600))
        cluster.put_bytes(DELETED_PATH, b"log")
        cluster.run_command("rm", DELETED_PATH)
        lose_primary(cluster)
        restart_lost_primary(cluster)
        report = cluster.run_command("admin", "rejoin", "--not-restored", "--yes").stdout.decode()
        require_promise(
            f"{DELETED_PATH} is stored as" in report and "group_and_other_permissions" not in report,
            "the report names the file that is set aside, and no unchanged file",
            report[-700:],
        )
