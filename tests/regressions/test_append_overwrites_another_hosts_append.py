"""Every acknowledged append to a staged file is kept.

A process on mount A has a log open for reading. Mount B appends a line. The process on A reads user.paldera.open
through its descriptor, and appends a line through /dev/fd/N, which places no lookup between that and the open.
--control leaves out the reading of the attribute.
"""

import os

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"
LOG_COUNT = 20


def append_line(path, line):
    """Return `line` if its append was acknowledged, else no bytes."""
    try:
        with open(path, "ab") as file:
            file.write(line)
        return line
    except OSError:
        return b""


def append_from_both_mounts(path_a, path_b):
    """Return the acknowledged content."""
    content = append_line(path_b, b"header\n")
    with open(path_a, "rb") as reader:
        content += append_line(path_b, b"line of B\n")
        if not IS_CONTROL:
            os.getxattr(reader.fileno(), "user.paldera.open")
        return content + append_line(f"/dev/fd/{reader.fileno()}", b"line of A\n")


def test_append_overwrites_another_hosts_append():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount_a, open_mount(
        cluster, *MOUNT_ARGUMENTS
    ) as mount_b:
        cluster.run_command("stage", DATASET)
        differences = []
        for index in range(LOG_COUNT):
            store_path = f"{DATASET}/log{index}"
            expected_content = append_from_both_mounts(mount_a.get_path(store_path), mount_b.get_path(store_path))
            if (content := cluster.get_bytes(store_path)) != expected_content:
                differences.append(content)
        require_promise(
            not differences,
            f"every acknowledged line in {LOG_COUNT} logs",
            f"{len(differences)} logs differ {differences[:1]}",
        )
