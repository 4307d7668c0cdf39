"""`key revoke` at a promoted site exits with 0, while the fenced site, which it reaches every second, accepts the key.

With --control the key is revoked after the rejoin.
"""

import time

from local_cluster import make_key_variables, wait_until
from two_site_scenarios import lose_primary, open_cluster, restart_lost_primary, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/d/frame"


def test_revoked_key_works_at_fenced_site():
    with open_cluster() as (cluster, _):
        cluster.put_bytes(PATH, b"frame")
        key = cluster.run_json_command("key", "create", "--read", "/b/p")
        wait_until_remote_safe(cluster)

        def read_with_key(site):
            return cluster.run_command(
                "get", PATH, "-", site=site, environment=make_key_variables(key), expected_status=None
            )

        wait_until(lambda: read_with_key("north").returncode == 0, "North has the key", timeout_s=30)
        lose_primary(cluster)
        restart_lost_primary(cluster)
        if IS_CONTROL:
            cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 60)
        revocation = try_command(cluster, "key", "revoke", key["access_key"], site="north")
        time.sleep(15)
        read = read_with_key("primary")
        got = (
            f"key revoke exits with {revocation.returncode}; 15 s later get at the other site exits with"
            f" {read.returncode}"
        )
        require_promise(
            revocation.returncode != 0 or read.returncode != 0, "both sites refuse the key, or exit status 4", got
        )
