"""`admin export-unreplicated` omits a restorable file that North has published without its bytes, and exits with 0.

A dataset is written and removed during a WAN cut. The primary then restarts while its disks are absent, so North
publishes the file without its bytes. The disks return during another WAN cut. --control: the first cut does not end.
"""

import os

from local_cluster import wait_until
from operator_scenarios import wait_until_protected
from two_site_scenarios import (
    CODE_4_3_SITES,
    format_result,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DEVICES = ("--flash-size", "32MiB", "--disk-size", "256MiB")
PATH = "/b/p/scan/frame"


def test_export_omits_deleted_file_that_north_lacks():
    with open_cluster(base_options=CODE_4_3_SITES + DEVICES) as (cluster, scratch_directory):
        cluster.put_bytes("/b/p/first/frame", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        content = os.urandom(400_000_000)  # It exceeds the flash cache.
        cluster.put_bytes(PATH, content)
        cluster.run_command("rm", "-r", "/b/p/scan")
        disks = [server.capacity_devices[0] for server in cluster.get_servers()]
        cluster.kill_site("primary")
        for disk in disks:
            disk.rename(disk.with_suffix(".absent"))
        cluster.start_cluster()
        if not IS_CONTROL:
            cluster.heal_wan()
            wait_until(
                lambda: PATH.encode() in try_command(cluster, "ls", "-r", "--deleted", "/", site="north").stdout,
                "North has published the deletion",
                90,
            )
            cluster.wait_for_status(lambda status: status["backlog_bytes"] == 0, "the deletion is acknowledged")
            cluster.wait_for_status(lambda status: status["held_back_datasets"], "North lacks the bytes", "north", 90)
        cluster.cut_wan()
        for disk in disks:
            disk.with_suffix(".absent").rename(disk)
        wait_until_protected(cluster)
        export = try_command(cluster, "admin", "export-unreplicated", scratch_directory, "--json")
        exported_path = scratch_directory / PATH[1:]
        is_exported = exported_path.exists() and exported_path.read_bytes() == content
        cluster.run_command("restore", PATH)
        assert cluster.get_bytes(PATH) == content
        require_promise(
            is_exported or export.returncode != 0,
            f"the export has {PATH}, whose bytes only the primary has",
            f"is_exported={is_exported}; {format_result(export)}",
        )
