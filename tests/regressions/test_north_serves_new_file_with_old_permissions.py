"""A file overtakes an earlier `chmod` of its proposal, which waits behind a large file of the beamline, so another
user reads it at North. --control omits the large file, and waits until the `chmod` has replicated.
"""

import os

from local_cluster import wait_until
from local_mount import open_mount
from test_reconciled_file_of_private_directory_is_readable_by_others import OTHER_ID, run_as_user
from two_site_scenarios import open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PUBLIC_PATH, PRIVATE_PATH = "/b/p/scan/public", "/b/p/scan/private"


def read_at_north(cluster, path):
    with open_mount(cluster, site="north") as mount:
        return run_as_user(OTHER_ID, "cat", mount.get_path(path)).stdout


def test_north_serves_new_file_with_old_permissions():
    os.umask(0o022)
    with open_cluster("--wan-rate", "200kB/s") as (cluster, _), open_mount(cluster) as mount:
        mount.get_path(PUBLIC_PATH).parent.mkdir(parents=True)
        mount.get_path(PUBLIC_PATH).write_bytes(b"public")
        wait_until_remote_safe(cluster)
        assert read_at_north(cluster, PUBLIC_PATH) == b"public"
        if not IS_CONTROL:
            cluster.put_bytes("/b/flatfield", os.urandom(12_000_000))
        mount.get_path("/b/p").chmod(0o770)
        if IS_CONTROL:
            wait_until_remote_safe(cluster)
        mount.get_path(PRIVATE_PATH).write_bytes(b"private")
        wait_until(
            lambda: try_command(cluster, "stat", PRIVATE_PATH, site="north").returncode == 0,
            "North has the file",
            timeout_s=180,
        )
        content = read_at_north(cluster, PRIVATE_PATH)
        require_promise(not content, "another user cannot read the file at North", f"{content=}")
