"""`follow --output-directory` treats a local error as "the entry is absent", skips a deletion and a rename, and exits
with 0.

A subdirectory of DIR is inaccessible (EACCES) while the two events arrive. The checkpoint passes them, so repeating
the command after the error has ended does not apply them either. `--control` leaves the directory accessible.
"""

import os
import shutil
import subprocess

from client_scenarios import open_cluster, read_tree
from local_cluster import PALDERA, make_environment
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan1"
# The process keeps its user id and loses the capabilities that override permission bits.
UNPRIVILEGED_PREFIX = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []


def test_follow_skips_rename_and_deletion_after_local_error():
    assert not UNPRIVILEGED_PREFIX or shutil.which("setpriv")
    with open_cluster("--sites=1") as (cluster, mirror):
        command = [*UNPRIVILEGED_PREFIX, PALDERA, "--config", cluster.get_client_config(), "follow", DATASET]
        command += ["--output-directory", mirror]
        cluster.put_bytes(f"{DATASET}/raw/bad.h5", b"bad")
        cluster.put_bytes(f"{DATASET}/raw/good.tmp", b"good")
        follower = subprocess.Popen(command, stdout=subprocess.PIPE, env=make_environment(None))
        try:
            while (line := follower.stdout.readline()) and b"good.tmp" not in line:
                pass
            if not IS_CONTROL:
                (mirror / "raw").chmod(0)
            cluster.run_command("rm", f"{DATASET}/raw/bad.h5")
            cluster.run_command("mv", f"{DATASET}/raw/good.tmp", f"{DATASET}/raw/good.h5")
            cluster.run_command("finish", DATASET)
            follower.communicate(timeout=60)
        finally:
            follower.kill()
        (mirror / "raw").chmod(0o755)
        first_names = sorted(read_tree(mirror))
        second_status = subprocess.run(command, capture_output=True, env=make_environment(None), timeout=60).returncode
        names, expected_names = sorted(read_tree(mirror)), ["raw", "raw/good.h5"]
        require_promise(
            (follower.returncode != 0 or first_names == expected_names) and names == expected_names,
            f"a local error stops the command, and a second run leaves {expected_names}",
            f"exit status {follower.returncode} with {first_names}; then exit status {second_status} with {names}",
        )
