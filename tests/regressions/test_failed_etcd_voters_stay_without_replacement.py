"""Two of seven etcd members have failed state directories, and no server can replace them. They stay voters, so the
later crash of a host with two members stops the site.

With --control a host with one server crashes.
"""

import time

from test_shared_hosts_lose_etcd_quorum import check_host_crash_after_directory_failures

CRASH_DELAY_S = 10


def test_failed_etcd_voters_stay_without_replacement():
    check_host_crash_after_directory_failures(lambda cluster: time.sleep(CRASH_DELAY_S))
