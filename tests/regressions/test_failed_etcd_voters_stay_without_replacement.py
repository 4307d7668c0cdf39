"""Two of seven etcd members have failed state directories, and no server can replace them. They stay voters, so the
later crash of a host with two members stops the site.

With --control a host with one server crashes.
"""

import time

from test_shared_hosts_lose_etcd_quorum import check_host_crash_after_directory_failures

REMOVAL_TIMEOUT_S = 30
REMAINING_VOTER_COUNT = 5


def wait_for_voter_removal(cluster):
    deadline = time.monotonic() + REMOVAL_TIMEOUT_S
    while time.monotonic() < deadline:
        if len(cluster.run_json_lines_command("admin", "etcd-members")) == REMAINING_VOTER_COUNT:
            return
        time.sleep(0.5)


def test_failed_etcd_voters_stay_without_replacement():
    check_host_crash_after_directory_failures(wait_for_voter_removal)
