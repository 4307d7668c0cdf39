"""`admin export-unreplicated` omits symbolic links that are not remote-safe, without a message, and exits with 0.

With --control the entry is a regular file.
"""

import os

from operator_scenarios import describe_result, open_cluster, require_success, run_client
from verdict import IS_CONTROL, require_promise

SITE_OPTIONS = (
    "--servers",
    6,
    "--code",
    "2+3",
    "--disks-per-server",
    1,
    "--shards",
    2,
    "--flash-size",
    "64MiB",
    "--disk-size",
    "256MiB",
)


def test_export_unreplicated_omits_symbolic_links():
    with open_cluster(*SITE_OPTIONS) as cluster:
        source_directory = cluster.directory.parent / "source"
        output_directory = cluster.directory.parent / "export"
        source_directory.mkdir()
        (source_directory / "frame").write_bytes(b"frame")
        if IS_CONTROL:
            (source_directory / "master").write_bytes(b"frame")
        else:
            (source_directory / "master").symlink_to("frame")
        cluster.cut_wan()
        require_success(run_client(cluster, "put", "-r", source_directory, "/mx/p1/scan"))
        export = run_client(cluster, "admin", "export-unreplicated", output_directory)
        names = sorted(os.listdir(output_directory / "mx/p1/scan"))
        require_promise(
            not (names != ["frame", "master"] and export.returncode == 0 and not export.stderr),
            "both entries are exported, or the command names the one that it omits",
            f"names={names}, {describe_result(export)}",
        )
