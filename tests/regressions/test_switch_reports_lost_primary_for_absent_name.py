"""During a planned switch, a read of an absent name can fail with "primary lost after sequence n", or be redirected.

With --control the roles are not switched.
"""

import collections
import concurrent.futures
import itertools
import threading
import time
import urllib.parse

from history_scenarios import create_s3_client
from two_site_scenarios import open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

SITES = ("primary", "north")
SWITCH_COUNT = 12


def count_replies_during_switches():
    with open_cluster() as (cluster, _), concurrent.futures.ThreadPoolExecutor(4) as pool:
        cluster.put_bytes("/mx/p1/scan/frame", b"frame")
        wait_until_remote_safe(cluster)
        is_stopped = threading.Event()

        def count_messages(site):
            counts = collections.Counter()
            for client in itertools.cycle([create_s3_client(cluster, site, index) for index in range(6)]):
                if is_stopped.is_set():
                    return counts
                response = client.send_request("GET", "/mx/p1/scan/absent")
                counts[response.status, urllib.parse.unquote(response.headers.get("x-paldera-error-message", ""))] += 1

        readers = [pool.submit(count_messages, site) for site in 2 * SITES]
        try:
            for index in range(SWITCH_COUNT):
                if not IS_CONTROL:
                    cluster.run_command("admin", "switch-roles", SITES[1 - index % 2], "--yes", site=SITES[index % 2])
                time.sleep(0.5)
        finally:
            is_stopped.set()
        return sum((reader.result() for reader in readers), collections.Counter())


def test_switch_reports_lost_primary_for_absent_name():
    counts = count_replies_during_switches()
    require_promise(
        not any("primary lost" in message for _, message in counts), "no reply reports a lost primary", dict(counts)
    )


def test_switch_redirects_read_of_absent_name():
    counts = count_replies_during_switches()
    statuses = {status for status, _ in counts}
    assert 200 not in statuses, counts
    require_promise(307 not in statuses, "no reply says that the other site has the name", dict(counts))
