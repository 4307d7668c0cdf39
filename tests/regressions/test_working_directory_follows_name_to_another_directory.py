"""Calls relative to a directory must not reach another directory that has taken its name.

A user's shell on mount A has its working directory in the user's own directory `current`. Mount B renames that, and
makes a new `current` with mode 0700 for another user. The shell then runs `ls`, `cat` and `rm -f *`.
--control gives the new directory another name.
"""

import os
import subprocess
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"
FIRST_USER_ID, SECOND_USER_ID = 1001, 1002


def create_user_directory(directory, user_id, file_name):
    directory.mkdir(mode=0o700)
    (directory / file_name).write_text(f"data of user {user_id}\n")
    for path in (directory, directory / file_name):
        os.chown(path, user_id, user_id)


def test_working_directory_follows_name_to_another_directory():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount_a, open_mount(
        cluster, *MOUNT_ARGUMENTS
    ) as mount_b:
        cluster.run_command("stage", DATASET)
        dataset_b = mount_b.get_path(DATASET)
        create_user_directory(dataset_b / "current", FIRST_USER_ID, "scratch.dat")
        shell = subprocess.Popen(
            ["sh", "-c", "read line; ls; cat *; rm -f *"],
            cwd=mount_a.get_path(DATASET + "/current"),
            user=FIRST_USER_ID,
            group=FIRST_USER_ID,
            extra_groups=[],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        os.rename(dataset_b / "current", dataset_b / "run1")
        new_directory = dataset_b / ("next" if IS_CONTROL else "current")
        create_user_directory(new_directory, SECOND_USER_ID, "result.dat")
        time.sleep(3)  # Longer than the cache of names and attributes.
        output = shell.communicate("\n", timeout=60)[0]
        names = os.listdir(new_directory)
        require_promise(
            names == ["result.dat"] and "result.dat" not in output,
            "the second user's directory keeps ['result.dat'], and the first user does not see it",
            f"it has {names}; the first user's shell printed {output!r}",
        )
