"""fsck reports a wrong digest for the restore of a link, whose event gains the link's target for followers.

--control does not restore the link.
"""

import json

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"
LINK_PATH = f"{DATASET}/link"


def test_fsck_rejects_restored_link():
    with open_cluster("--sites=1") as cluster:
        cluster.put_bytes(f"{DATASET}/frame", b"frame")
        with open_mount(cluster) as mount:
            mount.get_path(LINK_PATH).symlink_to("frame")
        cluster.run_command("rm", LINK_PATH)
        if not IS_CONTROL:
            cluster.run_command("restore", LINK_PATH)
        cluster.run_command("finish", DATASET)
        events = map(json.loads, cluster.run_command("follow", "--json", DATASET).stdout.splitlines())
        targets = [event.get("target") for event in events if event["type"] == "restore"]
        process = cluster.run_command("admin", "fsck", expected_status=None)
        require_promise(
            process.returncode == 0 and targets == ([] if IS_CONTROL else ["frame"]),
            "fsck exits with 0, and a follower gets the target of a restored link",
            f"fsck exited with {process.returncode}: {process.stdout}; targets={targets}",
        )
