"""A full page reads the other keys of its last common prefix with one call each. --control uses a larger page."""

import re

from client_scenarios import open_cluster
from direct_http import open_url
from s3_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise

FILE_COUNT = 500


def count_listing_calls(cluster):
    call_count = 0.0
    for server in cluster.get_servers():
        with open_url(f"{server.status_endpoint}/metrics/process", 60) as response:
            counts = re.findall(r'(?m)^paldera_calls_total\{.*ListDirectory".*\} (\S+)$', response.read().decode())
        call_count += sum(map(float, counts))
    return call_count


def test_listing_reads_common_prefix_key_by_key():
    with open_cluster("--sites=1") as (cluster, source_directory):
        for name in (*(f"dark-{index}" for index in range(FILE_COUNT)), "dark.log"):
            (source_directory / name).touch()
        cluster.run_command("put", "-r", source_directory, "/mx1/p1/scan")
        initial_count = count_listing_calls(cluster)
        options = {"Bucket": "mx1", "Prefix": "p1/scan/", "Delimiter": "-", "MaxKeys": 1000 if IS_CONTROL else 1}
        page = create_s3_client(cluster).list_objects_v2(**options)
        assert page["CommonPrefixes"] == [{"Prefix": "p1/scan/dark-"}] and page["IsTruncated"] != IS_CONTROL
        call_count = count_listing_calls(cluster) - initial_count
        require_promise(0 < call_count < FILE_COUNT / 10, "a few ListDirectory calls", call_count)
