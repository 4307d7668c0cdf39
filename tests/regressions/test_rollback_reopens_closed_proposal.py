"""A rollback of the primary reopens a closed proposal and removes its quota at both sites.

The proposal is closed, North has copied that, and the primary is rolled back to an earlier copy.
--control: no rollback.
"""

import time

from two_site_scenarios import (
    format_result,
    open_cluster,
    snapshot_site,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise


def close_proposal(cluster):
    cluster.run_command("admin", "proposal", "quota", "/b/p", "1GB")
    cluster.run_command("admin", "proposal", "close", "/b/p")
    time.sleep(5)


def test_rollback_reopens_closed_proposal():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/scan/f", b"frame")
        wait_until_remote_safe(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        close_proposal(cluster)
        assert b"/b/p" in cluster.run_command("admin", "proposal", "list", site="north").stdout
        if not IS_CONTROL:
            roll_back_primary()
        time.sleep(8)
        rules = {
            name: cluster.run_json_lines_command("admin", "proposal", "list", site=name)
            for name in ("primary", "north")
        }
        result = try_command(cluster, "put", "-", "/b/p/scan2/g", stdin=b"x")
        require_promise(result.returncode != 0, "the proposal stays closed", f"put: {format_result(result)}; {rules=}")
