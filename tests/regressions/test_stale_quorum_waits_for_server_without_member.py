"""Three of five etcd directories are rolled back and two are current. A dead non-member blocks the restart.

With --control that server starts too.
"""

from test_dead_server_blocks_replacing_stale_quorum import check_restart_with_stale_quorum


def test_stale_quorum_waits_for_server_without_member():
    # After this delay, a cluster that is forced from either current directory has the last update.
    check_restart_with_stale_quorum(stop_delay_s=5)
