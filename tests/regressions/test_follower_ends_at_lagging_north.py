"""A follower at North ends from North's state although the primary has later events. --control cuts no WAN."""

import itertools
import json

from client_scenarios import open_cluster
from local_cluster import wait_until
from s3_scenarios import get_admin_key, get_endpoint, open_response, read_feed_messages
from verdict import IS_CONTROL, require_promise

RETAKEN, FINISHED, REMOVED, PROPOSAL = "/mx1/p1/retaken", "/mx1/p1/finished", "/mx1/p1/removed", "/mx1/p2"


def test_follower_ends_at_lagging_north():
    with open_cluster() as (cluster, _):
        for directory in (RETAKEN, FINISHED, REMOVED, PROPOSAL):
            cluster.put_bytes(f"{directory}/old", b"old")
        for directory in (RETAKEN, REMOVED, PROPOSAL):
            cluster.run_command("rm", "-r", directory)
        cluster.run_command("finish", FINISHED)
        cluster.run_command("wait", "/mx1", "--remote-safe")
        if not IS_CONTROL:
            cluster.cut_wan()
        for directory in (RETAKEN, PROPOSAL):
            cluster.put_bytes(f"{directory}/new", b"new")
            cluster.run_command("finish", directory)
        cluster.run_command("rm", f"{FINISHED}/old")
        last_id = json.loads(cluster.run_command("follow", "--json", FINISHED).stdout.splitlines()[-1])["id"]

        commands = [(RETAKEN,), (FINISHED, "--after", last_id), (PROPOSAL,), (REMOVED,)]
        followers = [cluster.start_command("follow", *arguments, site="north") for arguments in commands]
        request = (get_endpoint(cluster, "north"), get_admin_key(cluster), "GET")
        feeds = [
            read_feed_messages(open_response(*request, path, {"paldera-feed": ""}, headers, timeout_s=120), 120)
            for path, headers in ((RETAKEN, {}), (FINISHED, {"last-event-id": last_id}), (REMOVED, {}))
        ]
        ends = [(data for name, data in feed if name in ("heartbeat", "end", "error")) for feed in feeds]
        # By its second heartbeat, a feed has reached the end of North's events.
        messages = [list(itertools.islice(end, 2)) for end in ends]
        cluster.heal_wan()
        states = [[*earlier, *end][-1].get("state") for earlier, end in zip(messages, ends)]
        wait_until(lambda: all(follower.poll() is not None for follower in followers), "the followers end")
        outcomes = (states, [follower.returncode for follower in followers])
        expected = (["finished", "finished", "removed"], [0, 0, 0, 3])
        require_promise(outcomes == expected, expected, outcomes)
