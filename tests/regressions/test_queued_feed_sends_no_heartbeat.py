"""A feed sends nothing while it waits for its turn to read past events, so followers time out and queue again."""

import contextlib
import http.client
import itertools
import urllib.parse

from client_scenarios import open_cluster
from s3_scenarios import create_reader_key, get_endpoint, open_response, read_feed_messages, sign_request
from verdict import require_promise

DATASET = "/mx1/p1/scan"
# A key lists 20 pages of 1,000 entries a second, so these take 25 s.
LISTING_COUNT = 500


def test_queued_feed_sends_no_heartbeat():
    with open_cluster("--sites=1") as (cluster, source_directory), contextlib.ExitStack() as listings:
        for index in range(1000):
            (source_directory / f"frame{index}").touch()
        cluster.run_command("put", "-r", source_directory, DATASET)
        endpoint, key = get_endpoint(cluster), create_reader_key(cluster)
        target, fields = sign_request(endpoint, key, "GET", "/mx1")
        for _ in range(LISTING_COUNT):
            connection = http.client.HTTPConnection(urllib.parse.urlsplit(endpoint).netloc, timeout=120)
            listings.callback(connection.close)
            connection.request("GET", target, headers=fields)
        with open_response(endpoint, key, "GET", DATASET, {"paldera-feed": ""}, timeout_s=120) as response:
            names = [name for name, _ in itertools.islice(read_feed_messages(response, 120), 2)]
        require_promise(names == ["heartbeat"] * 2, "a second heartbeat before the first event", names)
