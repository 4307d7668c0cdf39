"""After `declare-primary-lost`, the heartbeat of an interrupted dataset at North says site_lag=0, although the primary
is unreachable and had more events. --control leaves the promotion out, and site_lag is null.
"""

from guard_scenarios import open_cluster
from s3_scenarios import get_admin_key, get_endpoint, open_response, read_feed_messages
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan7"


def test_feed_site_lag_is_zero_after_site_loss():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "/mx1")
        cluster.put_bytes(f"{DATASET}/f1", b"replicated")
        cluster.run_command("wait", "--remote-safe", "/mx1")
        cluster.cut_wan()
        for index in range(2, 5):
            cluster.put_bytes(f"{DATASET}/f{index}", b"not replicated")
        if not IS_CONTROL:
            cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        response = open_response(
            get_endpoint(cluster, "north"), get_admin_key(cluster), "GET", DATASET, {"paldera-feed": ""}
        )
        heartbeats = [data for name, data in read_feed_messages(response, 7) if name == "heartbeat"]
        holds = all(heartbeat["site_lag"] is None for heartbeat in heartbeats)
        require_promise(
            holds, "site_lag null, or an error, while the primary with 3 more events is unreachable", heartbeats[-1:]
        )
