"""A loss that was recorded before format 6 is not among the dataset's missing files. After the upgrade and a switch,
the new primary calls the file remote-safe although its replica cannot return it.

The fixture is the state of format 1 after record_temporary_loss() of test_lost_file_is_remote_safe_after_switch.py.
"""

from stored_clusters import open_stored_cluster, wait_for_newest_format
from test_lost_file_is_remote_safe_after_switch import check_remote_safety, switch_roles


def test_loss_before_upgrade_is_remote_safe_after_switch():
    with open_stored_cluster("format-1-loss") as cluster:
        cluster.start_cluster()
        wait_for_newest_format(cluster)
        switch_roles(cluster, "primary", "north")
        check_remote_safety(cluster, "north", "primary")
