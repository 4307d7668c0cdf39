"""The devices of four primary servers are absent, so North publishes a file without its bytes. The primary then
fails, returns with all devices intact, and rejoins. The new primary must return the file at its path.

With --control no device is absent.
"""

import os
import time

from local_cluster import wait_until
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
RESTORATION_TIMEOUT_S = 20


def test_file_on_late_disks_stays_lost_after_rejoin():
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
        names = [] if IS_CONTROL else sorted(chunk["server"] for chunk in chunks)[-4:]
        disks = [device for name in names for device in cluster.get_server(name).devices]
        cluster.kill_site("primary")
        if disks:
            for disk in disks:
                disk.rename(disk.with_suffix(".absent"))
            cluster.start_cluster()
            cluster.heal_wan()
            wait_until(lambda: LATER_DATASET in list_entries(cluster, "north"), "the later dataset replicates", 60)
            cluster.run_command("get", PATH, os.devnull, site="north", expected_status=1)
            cluster.kill_site("primary")
            for disk in disks:
                disk.with_suffix(".absent").rename(disk)
        print(cluster.run_command("admin", "declare-primary-lost", "--yes", site="north").stdout.decode())
        restart_lost_primary(cluster)
        print(cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", 120).stdout.decode())
        deadline = time.monotonic() + RESTORATION_TIMEOUT_S
        while (read := try_command(cluster, "get", PATH, "-", site="north")).returncode and time.monotonic() < deadline:
            time.sleep(1)
        is_at_replica = try_command(cluster, "get", "--no-redirect", PATH, "-").stdout == content
        put = try_command(cluster, "put", "-", PATH, stdin=content, site="north")
        outcome = "the bytes" if read.stdout == content else format_result(read)
        require_promise(
            read.stdout == content,
            f"the new primary returns {PATH}",
            f"{outcome}; {is_at_replica=}; put has {format_result(put)}; {cluster.get_status('north')['findings']}",
        )
