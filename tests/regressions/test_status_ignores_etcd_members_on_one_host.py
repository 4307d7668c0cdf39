"""One host has two of seven etcd members, but `status` says that the site survives "any host and 2 disks".

With --control every server is a host.
"""

import time

from core_scenarios import open_cluster
from test_shared_hosts_lose_etcd_quorum import DEVICE_OPTIONS, SITE_OPTIONS, assign_hosts
from verdict import IS_CONTROL, require_promise

STATUS_TIMEOUT_S = 30
LIMITED_TEXT = "any host and 1 disk (limited by the etcd quorum; no data is lost with any host and 2 disks)"


def read_survival_text(cluster):
    lines = cluster.run_command("status").stdout.decode().splitlines()
    return next(line.split(maxsplit=1)[1] for line in lines if line.lstrip().startswith("Survives"))


def test_status_ignores_etcd_members_on_one_host():
    with open_cluster(*SITE_OPTIONS, *DEVICE_OPTIONS) as cluster:
        if not IS_CONTROL:
            assign_hosts(cluster)
        expected = ("any host and 2 disks", 2) if IS_CONTROL else (LIMITED_TEXT, 1)
        deadline = time.monotonic() + STATUS_TIMEOUT_S
        actual = None
        while actual != expected and time.monotonic() < deadline:
            time.sleep(3)  # Exceeds the period in which the manager lists the members.
            actual = (read_survival_text(cluster), cluster.get_status()["domains"].get("etcd_members_after_host_loss"))
        require_promise(actual == expected, expected, actual)
