"""The backlog behind an unreadable file reaches the limit. The site's only beamline is refused, but `status` reports
admission=open.

With --control a WAN cut fills the backlog.
"""

import os
import time

from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    format_result,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DATASET = "/mx/p1/scan"
OPTIONS = ("--backlog-limit=20MB", "--wan-rate", "25MB/s")
REPORT_TIMEOUT_S = 60


def get_admission_state(cluster):
    status = cluster.get_status()
    return status["admission"], status["admission_cause"]


def test_status_is_open_at_unreadable_backlog_limit():
    with open_cluster(*OPTIONS, base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.put_bytes(f"{DATASET}/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        content = os.urandom(100_000)
        cluster.put_bytes(f"{DATASET}/unreadable", content)
        cluster.wait_until_drained()
        if not IS_CONTROL:
            damage_file(cluster, content)
            cluster.heal_wan()
        cluster.put_bytes(f"{DATASET}/large", os.urandom(22_000_000))
        expected_state = ("refusing", "backlog" if IS_CONTROL else "unreadable_backlog")
        deadline = time.monotonic() + REPORT_TIMEOUT_S
        while (state := get_admission_state(cluster)) != expected_state and time.monotonic() < deadline:
            time.sleep(0.5)
        write = try_command(cluster, "put", "-", "/mx/p2/scan/frame", stdin=b"frame")
        assert write.returncode != 0, format_result(write)
        require_promise(state == expected_state, expected_state, state)
