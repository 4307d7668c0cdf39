"""At a promoted North, `key revoke` exits with 0 without telling the former primary, although that site is running, is
in contact (it has been fenced) and serves reads. The key keeps reading there. --control leaves the promotion out.
"""

import time

from guard_scenarios import create_key, open_cluster
from local_cluster import make_key_variables, wait_until
from s3_scenarios import get_endpoint, send_request
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/scan7/f1"


def test_revocation_at_promoted_site_skips_former_primary():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "/mx1")
        cluster.put_bytes(PATH, b"confidential")
        key = create_key(cluster, "--read", "/mx1/p1")
        wait_until(
            lambda: send_request(get_endpoint(cluster, "north"), key, "GET", PATH)[0] == 200, "North has the key"
        )
        if not IS_CONTROL:
            cluster.cut_wan()
            cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
            cluster.heal_wan()
            cluster.wait_for_status(
                lambda status: status["role"] == "fenced", "the former primary is fenced", timeout_s=60
            )
        exit_status = cluster.run_command(
            "key", "revoke", key["access_key"], site="north", expected_status=None
        ).returncode
        time.sleep(20)
        statuses = {
            site: send_request(get_endpoint(cluster, site), key, "GET", PATH)[0] for site in ("north", "primary")
        }
        output = cluster.get_bytes(PATH, environment=make_key_variables(key), expected_status=None)
        holds = exit_status == 4 or (exit_status == 0 and 200 not in statuses.values() and not output)
        got = f"exit status {exit_status}; 20 s later GET {statuses}, `get` at the former primary {output!r}"
        require_promise(holds, "exit status 0 and both sites refuse the key, or exit status 4", got)
