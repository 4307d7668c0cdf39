"""A feed that is open at the primary during `switch-roles` reports site_lag=null ("primary unreachable") from then on,
as does every later follower of the dataset at that gateway. --control opens the first feed after the switch."""

import time

from guard_scenarios import open_cluster
from s3_scenarios import get_admin_key, get_endpoint, open_response, read_feed_messages
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan7"


def test_feed_site_lag_stays_null_after_role_switch():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "/mx1")
        cluster.put_bytes(f"{DATASET}/f1", b"frame")
        request = (get_endpoint(cluster), get_admin_key(cluster), "GET", DATASET, {"paldera-feed": ""})
        responses = [] if IS_CONTROL else [open_response(*request)]
        cluster.run_command("admin", "switch-roles", "north", "--yes")
        time.sleep(5)
        responses.append(open_response(*request))
        lags = [data["site_lag"] for name, data in read_feed_messages(responses[-1], 12) if name == "heartbeat"]
        require_promise(lags[-1] == 0, "site_lag 0 while the new primary is reachable", lags)
