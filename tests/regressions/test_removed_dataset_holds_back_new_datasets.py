"""Removing a dataset with an unreadable, unreplicated file stops the replication of every later dataset of its
proposal.

Such a file holds back its own dataset and no other. The control keeps the damaged dataset instead of removing it.
"""

import os

from cell_damage import overwrite_data_cells
from guard_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

PROPOSAL = "/mx1/p1"


def test_removed_dataset_holds_back_new_datasets():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "-p", f"{PROPOSAL}/scan1")
        cluster.run_command("wait", "--remote-safe", PROPOSAL)
        cluster.cut_wan()
        content = os.urandom(400_000)
        cluster.put_bytes(f"{PROPOSAL}/scan1/frame", content)
        overwrite_data_cells(cluster, [content])
        cluster.heal_wan()
        if cluster.run_command("get", f"{PROPOSAL}/scan1/frame", "-", expected_status=None).returncode != 1:
            raise RuntimeError("the damaged file is readable")
        if not IS_CONTROL:
            cluster.run_command("rm", "-r", f"{PROPOSAL}/scan1")
        cluster.put_bytes(f"{PROPOSAL}/scan2/frame", os.urandom(400_000))
        cluster.put_bytes("/mx1/p2/scan1/frame", os.urandom(400_000))
        cluster.run_command("wait", "--remote-safe", "--timeout", 90, "/mx1/p2/scan1/frame")  # Replication has resumed.
        status = cluster.run_command(
            "wait", "--remote-safe", "--timeout", 45, f"{PROPOSAL}/scan2/frame", expected_status=None
        ).returncode
        held_back = [item.get("path") or item for item in cluster.get_status("north")["held_back_datasets"]]
        require_promise(
            status == 0,
            "the intact dataset scan2 becomes remote-safe (wait exits with 0)",
            f"wait exited with {status}; status lists as held back: {held_back}",
        )
