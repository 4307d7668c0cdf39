"""A rebuild may put m-1 chunks of a segment on one host, which the status must report, and which must not last.

16 servers are on 7 hosts at 10+4. One host with two servers is down for longer than `repair_grace`, and returns.
With --control it returns before the grace period ends.
"""

import collections
import contextlib
import os
import time

from core_scenarios import FULL_CODE_OPTIONS, open_cluster
from local_cluster import kill_servers, wait_until
from site_checks import wait_until_protected
from verdict import IS_CONTROL, require_promise

PATH = "/tomo/p1/scan/frame"
HOST_COUNT = 7
MAX_CHUNKS_PER_HOST = 2


def get_host_name(server_name):
    return f"host{int(server_name.rpartition('-')[2]) % HOST_COUNT}"


def count_max_host_chunks(cluster):
    chunks = cluster.run_json_lines_command("admin", "locate", PATH)[0]["chunks"]
    return max(collections.Counter(get_host_name(chunk["server"]) for chunk in chunks).values())


def test_repair_exceeds_host_limit():
    with open_cluster(*FULL_CODE_OPTIONS, "--shards", 1, "--repair-grace", "10m" if IS_CONTROL else "2s") as cluster:
        cluster.stop_cluster()
        config = cluster.get_site_config().read_text()
        for server in cluster.get_servers():
            line = f'name = "{server.name}"\n'
            config = config.replace(line, f'{line}host = "{get_host_name(server.name)}"\n')
        cluster.get_site_config().write_text(config)
        cluster.start_cluster()
        cluster.run_command("admin", "reload")
        cluster.wait_for_status(
            lambda status: status["domains"]["host_count"] == HOST_COUNT, "hosts apply", timeout_s=30
        )
        wait_until_protected(cluster)
        cluster.put_bytes(PATH, os.urandom(1 << 20))
        cluster.wait_until_drained()
        if count_max_host_chunks(cluster) > MAX_CHUNKS_PER_HOST:
            raise RuntimeError("the write has exceeded the limit of a host")
        kill_servers([server for server in cluster.get_servers() if get_host_name(server.name) == "host6"])
        time.sleep(20)
        chunk_count = count_max_host_chunks(cluster)
        domains = cluster.get_status()["domains"]
        print(f"{chunk_count} chunks on one host while host6 is down; {domains=}")
        cluster.start_cluster()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: count_max_host_chunks(cluster) <= MAX_CHUNKS_PER_HOST, "the segment is spread")
        later_chunk_count = count_max_host_chunks(cluster)
    is_reported = domains["crowded_segment_count"] > 0 and domains["disks_after_host_loss"] == 4 - chunk_count
    is_rebuilt_and_reported = chunk_count == MAX_CHUNKS_PER_HOST + 1 and is_reported
    require_promise(
        (chunk_count <= MAX_CHUNKS_PER_HOST if IS_CONTROL else is_rebuilt_and_reported)
        and later_chunk_count <= MAX_CHUNKS_PER_HOST,
        f"more than {MAX_CHUNKS_PER_HOST} chunks on a host are reported, and spread after host6 has returned",
        f"{chunk_count} chunks with {domains=}, and {later_chunk_count} chunks afterwards",
    )
