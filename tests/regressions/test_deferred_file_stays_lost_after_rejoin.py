"""Four servers of the primary crash, then the others. No device is damaged, and the site rejoins. A file that North
had published without its bytes stays "recorded as lost" at the new primary, although its replica serves it.

With --control all servers crash together.
"""

import contextlib
import os
import time

from local_cluster import kill_servers, kill_servers_with_etcd_members, wait_until
from two_site_scenarios import (
    format_result,
    list_entries,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

SITES = ("--servers", 9, "--code", "2+3", "--disks-per-server", 1, "--shards", 1)
DEVICES = ("--flash-size", "32MiB", "--disk-size", "128MiB")
PATH = "/mx/p1/calibration"
LATER_DATASET = "/mx/p1/later"
DEFERRAL_TIMEOUT_S = 45
RESTORATION_TIMEOUT_S = 30


def test_deferred_file_stays_lost_after_rejoin():
    content = os.urandom(100_000)
    with open_cluster(base_options=SITES + DEVICES) as (cluster, _):
        cluster.put_bytes("/mx/p1/first/frame", b"first")
        wait_until_remote_safe(cluster)
        wait_for_contact(cluster)
        cluster.cut_wan()
        cluster.put_bytes(PATH, content)
        cluster.put_bytes(f"{LATER_DATASET}/frame", b"later")
        cluster.wait_until_drained()
        chunks = cluster.run_json_lines_command("admin", "locate", PATH)[0]["chunks"]
        # The first servers are the etcd members and the shard's replicas.
        crashed_names = [] if IS_CONTROL else sorted(chunk["server"] for chunk in chunks)[-4:]
        if crashed_names:
            kill_servers(map(cluster.get_server, crashed_names))
            time.sleep(4)
            cluster.heal_wan()
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: LATER_DATASET in list_entries(cluster, "north"), "it replicates", DEFERRAL_TIMEOUT_S)
        kill_servers_with_etcd_members([server for server in cluster.get_servers() if server.name not in crashed_names])
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        cluster.heal_wan()
        restart_lost_primary(cluster)
        print(cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 120).stdout.decode())
        deadline = time.monotonic() + RESTORATION_TIMEOUT_S
        while (read := try_command(cluster, "get", PATH, "-", site="north")).returncode and time.monotonic() < deadline:
            time.sleep(1)
        is_at_replica = try_command(cluster, "get", "--no-redirect", PATH, "-").stdout == content
        outcome = "the bytes" if read.stdout == content else format_result(read)
        require_promise(read.stdout == content, f"the new primary returns {PATH}", f"{outcome}; {is_at_replica=}")
