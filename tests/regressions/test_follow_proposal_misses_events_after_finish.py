"""A running `follow PROPOSAL --output-directory` exits with 0 without the events that a dataset had after its finish.

While the proposal is open, a finished dataset gets a restore and a deletion. The follower neither prints nor applies
them, although a follower that starts later does. `--control` makes both changes before the dataset's finish.
"""

import time

from client_scenarios import open_cluster, read_tree
from verdict import IS_CONTROL, require_promise

PROPOSAL = "/mx1/p1"
DATASET = f"{PROPOSAL}/scan1"


def test_follow_proposal_misses_events_after_finish():
    with open_cluster("--sites=1") as (cluster, work_directory):

        def correct_mistake():
            cluster.run_command("restore", f"{DATASET}/good.h5")
            cluster.run_command("rm", f"{DATASET}/bad.h5")

        for name in ("good.h5", "bad.h5"):
            cluster.put_bytes(f"{DATASET}/{name}", name.encode())
        cluster.run_command("rm", f"{DATASET}/good.h5")
        if IS_CONTROL:
            correct_mistake()
        cluster.run_command("finish", DATASET)
        follower = cluster.start_command("follow", PROPOSAL, "--output-directory", work_directory / "live")
        while (line := follower.stdout.readline()) and b"finished" not in line:
            pass
        time.sleep(1)
        if not IS_CONTROL:
            correct_mistake()
        time.sleep(3)
        cluster.run_command("finish", PROPOSAL)
        follower.communicate(timeout=60)
        cluster.run_command("follow", PROPOSAL, "--output-directory", work_directory / "later", timeout_s=60)
        expected_names, names = (sorted(read_tree(work_directory / name)) for name in ("later", "live"))
        require_promise(
            names == expected_names or follower.returncode != 0,
            f"{expected_names}, as for a later follower",
            f"exit status {follower.returncode} and {names}",
        )
