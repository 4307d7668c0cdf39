"""A proposal passes its quota while etcd is unreachable, and still accepts new files.

With --control etcd is reachable.
"""

import os
import time

from core_scenarios import get_cluster_options, open_cluster
from server_faults import apply_filter_rules
from two_site_scenarios import format_result, try_command
from verdict import IS_CONTROL, require_promise

ENFORCEMENT_DELAY_S = 8


def drop_packets_to_etcd(cluster):
    ports = ",".join(server.etcd_endpoint.rpartition(":")[2] for server in cluster.get_servers())
    chain = f"chain input {{\ntype filter hook input priority 0\ntcp dport {{{ports}}} drop\n}}"
    apply_filter_rules(f"table inet paldera {{\n{chain}\n}}\n")


def test_quota_is_not_enforced_without_etcd():
    with open_cluster(*get_cluster_options()) as cluster:
        cluster.put_bytes("/mx/p1/scan/first", b"first")
        cluster.run_command("admin", "proposal", "quota", "/mx/p1", "1MB")
        if not IS_CONTROL:
            drop_packets_to_etcd(cluster)
        cluster.put_bytes("/mx/p1/scan/large", os.urandom(2_000_000))
        time.sleep(ENFORCEMENT_DELAY_S)
        write = try_command(cluster, "put", "-", "/mx/p1/scan/last", stdin=b"last")
        apply_filter_rules("flush ruleset")
        require_promise(write.returncode != 0, "put is refused", format_result(write))
