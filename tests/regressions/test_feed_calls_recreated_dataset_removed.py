"""Beside a slow follower, a new feed of a dataset that was removed and made again ends with `removed`.

The followers of a gateway share a FeedTail, whose state is up to one long poll (2 s) old, and `mkdir` of a dataset
does not end that poll. Follower::send_events() prefers that state to the one that open_tail() has just read.
--control: there is no slow follower.
"""

import time

from history_scenarios import create_s3_client
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/scan"


def read_end_state(gateway, from_sequence):
    """Return the state of the `end` message, or None if the feed is still open at its second heartbeat."""
    heartbeat_count = 0
    for name, data in gateway.read_feed(DATASET, **{"from": from_sequence, "any-history": ""}):
        heartbeat_count += name == "heartbeat"
        if name == "end" or heartbeat_count == 2:
            return data.get("state")
    raise ConnectionError("the feed was interrupted")


def test_feed_calls_recreated_dataset_removed():
    with open_cluster("--sites", 1) as (cluster, scratch_directory):
        # Long paths make the feed larger than the socket buffers.
        directory = scratch_directory.joinpath(*["d" * 250] * 12)
        directory.mkdir(parents=True)
        for index in range(4000):
            (directory / f"frame{index}").touch()
        cluster.run_command("put", "-r", scratch_directory, DATASET)
        gateway = create_s3_client(cluster)
        slow_feed = gateway.read_feed(DATASET)
        if not IS_CONTROL:
            next(slow_feed)
        end_states = []
        for _ in range(3):
            cluster.run_command("rm", "-r", DATASET)
            time.sleep(0.3)
            last_sequence = next(gateway.read_feed(DATASET))[1]["last_sequence"]
            cluster.run_command("mkdir", DATASET)
            end_states.append(read_end_state(gateway, last_sequence + 1))
            cluster.put_bytes(f"{DATASET}/retake", b"retake")
        require_promise(not any(end_states), "each feed of the open dataset stays open", f"end_states={end_states}")
