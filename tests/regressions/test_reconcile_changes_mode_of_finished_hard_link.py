"""`admin reconcile` restricts a displaced staged file, and with it a hard link that it has already accepted as a
finished file. With --control the file is not replaced before the finish.
"""

import os
import stat

from local_cluster import wait_until
from local_mount import open_mount
from two_site_scenarios import open_cluster, snapshot_site, try_command, wait_for_contact, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/analysis"
PATH, LINK_PATH = f"{DATASET}/output/iteration1", f"{DATASET}/output/latest"


def get_mode(cluster):
    with open_mount(cluster) as mount:
        return stat.S_IMODE(mount.get_path(PATH).stat().st_mode)


def test_reconcile_changes_mode_of_finished_hard_link():
    os.umask(0o022)
    with open_cluster() as (cluster, scratch_directory):
        cluster.run_command("mkdir", "-p", "/b/p")
        cluster.run_command("stage", DATASET)
        with open_mount(cluster) as mount:
            mount.get_path(PATH).parent.mkdir()
            mount.get_path(PATH).write_bytes(b"first version")
            os.link(mount.get_path(PATH), mount.get_path(LINK_PATH))
        wait_for_contact(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        assert get_mode(cluster) == 0o644
        if not IS_CONTROL:
            cluster.run_command("rm", LINK_PATH)
            cluster.put_bytes(LINK_PATH, b"second version")
        wait_until(lambda: try_command(cluster, "finish", DATASET).returncode == 0, "the dataset is finished")
        wait_until_remote_safe(cluster)
        roll_back_primary()
        wait_until(lambda: DATASET.encode() in try_command(cluster, "admin", "diverged").stdout, "the dataset diverges")
        report = cluster.run_command("admin", "reconcile", "/", "--yes", site="north").stdout.decode()
        mode = get_mode(cluster)
        require_promise(mode == 0o644, "the finished file keeps mode=644", f"mode={mode:o}; {report=}")
