"""The WAN fails between steps 4 and 5 of a switch, and the former primary is promoted, as the manual allows.

If the WAN returns within about 3 s of the promotion, both sites accept writes from then on, and neither is fenced.
With --control the WAN returns without a promotion.
"""

import time

from two_site_scenarios import fail_wan_after_handover, format_result, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

SITES = ("primary", "north")
MAX_ATTEMPT_COUNT = 5
FENCE_WAIT_S = 20
PATH = "/b/p/new/frame"
EXPECTED = f"at most one site accepts writes {FENCE_WAIT_S} s after the WAN has returned"


def run_attempt(delay_s):
    """Return (is_promise_kept, got), or None if the WAN failed too late."""
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/seed/f", b"seed")
        wait_until_remote_safe(cluster)
        if not fail_wan_after_handover(cluster):
            return None
        time.sleep(delay_s)
        if not IS_CONTROL:
            print(format_result(try_command(cluster, "admin", "declare-primary-lost", "--yes")))
        cluster.start_cluster()
        time.sleep(FENCE_WAIT_S)
        roles = {site: cluster.get_status(site)["role"] for site in SITES}
        writes = [try_command(cluster, "put", "-", PATH, site=site, stdin=site.encode()) for site in SITES]
        contents = {site: try_command(cluster, "get", PATH, "-", site=site).stdout for site in SITES}
        write_statuses = [write.returncode for write in writes]
        got = f"roles={roles}, exit statuses of put={write_statuses}, bytes of {PATH}={contents}"
        return write_statuses != [0, 0], got


def test_promotion_during_switch_leaves_two_writable_sites():
    outcome = None
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        outcome = run_attempt(delay_s=0.5 + 0.7 * attempt_index) or outcome
        if outcome and (IS_CONTROL or not outcome[0]):
            break
    if outcome is None:
        raise RuntimeError("no attempt ended the WAN between steps 4 and 5")
    require_promise(outcome[0], EXPECTED, outcome[1])
