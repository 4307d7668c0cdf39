"""Fchmod() and fsetxattr() change the file of their descriptor, and only for its owner.

A user on mount A has the user's own staged file open for reading. Mount B replaces the name with a file of another user
that has mode 0600. The first user then calls fchmod() and fsetxattr(). --control leaves out the replacement.
"""

import os
import subprocess
import sys
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"
FIRST_USER_ID, SECOND_USER_ID = 1001, 1002
USER_PROGRAM = """
import os, sys
descriptor = int(sys.argv[1])
os.setxattr(descriptor, "user.verified", b"yes")
os.fchmod(descriptor, 0o666)
"""


def create_user_file(path, user_id):
    path.write_text(f"data of user {user_id}\n")
    os.chown(path, user_id, user_id)
    os.chmod(path, 0o600)


def test_fchmod_changes_the_file_that_replaced_it():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount_a, open_mount(
        cluster, *MOUNT_ARGUMENTS
    ) as mount_b:
        cluster.run_command("stage", DATASET)
        dataset_b = mount_b.get_path(DATASET)
        create_user_file(dataset_b / "result.dat", FIRST_USER_ID)
        with open(mount_a.get_path(DATASET + "/result.dat"), "rb") as file:
            second_path = dataset_b / "result.tmp"
            create_user_file(second_path, SECOND_USER_ID)
            if not IS_CONTROL:
                second_path = second_path.replace(dataset_b / "result.dat")
            time.sleep(3)  # Longer than the cache of names and attributes.
            command = [sys.executable, "-c", USER_PROGRAM, str(file.fileno())]
            subprocess.run(
                command, user=FIRST_USER_ID, group=FIRST_USER_ID, pass_fds=[file.fileno()], cwd="/", timeout=60
            )
        state = (oct(second_path.stat().st_mode), os.listxattr(second_path))
        require_promise(state == ("0o100600", []), "the second user's file keeps ('0o100600', [])", state)
