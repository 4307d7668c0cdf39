"""A new follower gets `remote_safe: true` for a file that was deleted and purged seconds earlier, if another follower
of the dataset is connected to the same gateway. --control has no other follower."""

import time

from guard_scenarios import open_cluster
from s3_scenarios import get_admin_key, get_endpoint, open_response, read_feed_messages
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan7"


def test_feed_repeats_outdated_remote_safe():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "/mx1")
        cluster.put_bytes(f"{DATASET}/f1", b"first")
        cluster.run_command("wait", "--remote-safe", "/mx1")
        request = (get_endpoint(cluster, "north"), get_admin_key(cluster), "GET", DATASET)
        other_responses = [] if IS_CONTROL else [open_response(*request, {"paldera-feed": ""})]
        cluster.put_bytes(f"{DATASET}/f2", b"second")
        cluster.run_command("wait", "--remote-safe", DATASET)
        time.sleep(1)
        cluster.run_command("rm", f"{DATASET}/f2")
        cluster.run_command("admin", "purge", "--yes", DATASET)
        cluster.run_command("wait", "--remote-safe", DATASET)
        time.sleep(5)
        messages = read_feed_messages(open_response(*request, {"paldera-feed": "", "from": 2, "any-history": ""}), 5)
        event = next(data for name, data in messages if name == "file")
        got = f"remote_safe={event['remote_safe']} for {event['path']} with {len(other_responses)} other follower"
        require_promise(not event["remote_safe"], "remote_safe=False for the purged file", got)
