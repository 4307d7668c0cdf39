"""`follow --output-directory` does not restore a link that was created outside the key's grant and renamed into it.

--control creates the link within the grant.
"""

import os

from client_scenarios import open_cluster
from guard_scenarios import create_key, run_with_key
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"
LINK_PATH = f"{DATASET}/public/link"


def test_follow_omits_restored_link_with_directory_grant():
    with open_cluster("--sites=1") as (cluster, work_directory):
        cluster.put_bytes(f"{DATASET}/public/first", b"first")
        with open_mount(cluster) as mount:
            link = mount.get_path(f"{DATASET}/public/new" if IS_CONTROL else f"{DATASET}/new")
            link.symlink_to("first")
            link.rename(mount.get_path(LINK_PATH))
        cluster.run_command("rm", LINK_PATH)
        cluster.run_command("restore", LINK_PATH)
        cluster.put_bytes(f"{DATASET}/public/last", b"last")
        cluster.run_command("finish", DATASET)
        key = create_key(cluster, "--read", f"{DATASET}/public")
        result = run_with_key(cluster, key, "follow", DATASET, "--output-directory", work_directory / "mirror")
        contents = {
            path.name: os.readlink(path) if path.is_symlink() else path.read_bytes()
            for path in (work_directory / "mirror/public").iterdir()
        }
        expected_contents = {"first": b"first", "link": "first", "last": b"last"}
        require_promise(
            (result.returncode, contents) == (0, expected_contents),
            f"exit status 0 and {expected_contents}",
            f"exit status {result.returncode}, standard error {result.stderr!r}, {contents}",
        )
