"""In root's mount, a group member becomes the owner of another user's staged file by linking it into a directory of
its own, and locks the owner out. Needs root, and a TMPDIR that other users may pass through."""

import os
import subprocess
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

OWNER_ID, MEMBER_ID, GROUP_ID = 4001, 4002, 4000


def run_as_user(user_id, *command):
    return subprocess.run(
        command, capture_output=True, timeout=30, user=user_id, group=GROUP_ID, extra_groups=[], cwd="/"
    )


def test_hard_link_makes_group_member_owner():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("mkdir", "-p", "/bl/p1")
        cluster.run_command("stage", "/bl/p1/work")
        cluster.put_bytes("/bl/p1/work/result", b"result")
        with open_mount(cluster) as mount:
            dataset = mount.get_path("/bl/p1/work")
            os.chown(dataset, OWNER_ID, GROUP_ID)
            os.chmod(dataset, 0o1771)  # The sticky bit keeps members from deleting or renaming the file.
            assert run_as_user(MEMBER_ID, "mkdir", dataset / "own").returncode == 0
            assert run_as_user(MEMBER_ID, "chmod", "600", dataset / "result").returncode != 0
            link_path = dataset / ("link" if IS_CONTROL else "own/link")
            run_as_user(MEMBER_ID, "ln", dataset / "result", link_path)
            change = run_as_user(MEMBER_ID, "chmod", "600", link_path)
            time.sleep(2)
            user_id = (dataset / "result").stat().st_uid
            is_readable = run_as_user(OWNER_ID, "cat", dataset / "result").stdout == b"result"
        require_promise(
            user_id == OWNER_ID and is_readable,
            f"`result` keeps the owner {OWNER_ID}, who can read it",
            (
                f"the member's chmod exits with {change.returncode}; owner {user_id}; readable by {OWNER_ID}:"
                f" {is_readable}"
            ),
        )
