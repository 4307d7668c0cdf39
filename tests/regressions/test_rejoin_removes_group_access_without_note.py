"""A directory is replicated with mode 0700, as during `cp -a`, and gets its file and mode 0750 during a WAN cut.
The file keeps its mode at the rejoin, because the promoted site's directory is the stricter one.
With --control the directory has mode 0750 from the start.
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
PATH = f"{DIRECTORY}/frame0"


def test_rejoin_removes_group_access_without_note():
    with open_cluster() as (cluster, _):
        cluster.run_command("mkdir", "-p", "/b/p/scan")
        with open_mount(cluster) as mount:
            os.mkdir(mount.get_path(DIRECTORY), 0o750 if IS_CONTROL else 0o700)
            wait_until_remote_safe(cluster)
            wait_for_contact(cluster)
            cluster.cut_wan()
            mount.get_path(PATH).write_bytes(b"frame")
            os.chmod(mount.get_path(PATH), 0o640)
            os.chmod(mount.get_path(DIRECTORY), 0o750)
        lose_primary(cluster)
        restart_lost_primary(cluster)
        report = cluster.run_command("admin", "rejoin", "--not-restored", "--yes").stdout.decode()
        mode = cluster.run_json_command("stat", PATH, site="north")["mode"]
        require_promise(mode == "0640", "the file keeps mode 0640", f"{mode=}, {report=}")
