"""Two `follow --output-directory` commands for one DIR both exit with 0 and leave a file with another file's bytes.

The first follower is suspended (Ctrl-Z, or a slow run that overlaps the next one of a cron job) and a second is
started. The dataset has a retake: a.h5 is renamed to a_old.h5, and a new a.h5 is stored. Both followers apply that
rename. `--control` kills the first follower instead of resuming it.
"""

import signal
import subprocess

from client_scenarios import open_cluster, read_tree
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan1"


def test_two_followers_of_one_directory_leave_wrong_bytes():
    with open_cluster() as (cluster, mirror):
        arguments = ["follow", DATASET, "--output-directory", mirror]
        cluster.put_bytes(f"{DATASET}/a.h5", b"first take")
        first_follower = cluster.start_command(*arguments)
        first_follower.stdout.readline()
        first_follower.send_signal(signal.SIGSTOP)
        cluster.run_command("mv", f"{DATASET}/a.h5", f"{DATASET}/a_old.h5")
        cluster.put_bytes(f"{DATASET}/a.h5", b"second take")
        cluster.run_command("finish", DATASET)
        second_follower = cluster.start_command(*arguments)
        try:
            second_follower.wait(15)
        except subprocess.TimeoutExpired:
            pass  # It may wait for a lock of the first follower.
        first_follower.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        statuses = [first_follower.wait(60), second_follower.wait(60)]
        if 0 not in statuses:
            cluster.run_command(*arguments)
        expected_tree, tree = {"a.h5": b"second take", "a_old.h5": b"first take"}, read_tree(mirror)
        require_promise(
            tree == expected_tree, str(expected_tree), f"exit statuses {statuses} and {dict(sorted(tree.items()))}"
        )
