"""A mount takes the owner of an entry without one from its cached ancestors, whatever their age. So below a
directory that a process holds, it does not see another host's `chown` of a proposal.

With --control the mount looks the proposal up again.
"""

import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

ATTRIBUTE_CACHE_LIFETIME_S = 1
GROUP_QUERIES = {
    "lookup": lambda directory, file: os.stat("second", dir_fd=directory).st_gid,
    "descriptor": lambda directory, file: os.fstat(file).st_gid,
    "listing": lambda directory, file: min(entry.stat().st_gid for entry in os.scandir(directory)),
}


def query_group_after_chown(cluster, writer, reader, query):
    proposal = f"/b/{query}"
    cluster.put_bytes(f"{proposal}/scan/first", b"first")
    os.chown(writer.get_path(proposal), 2001, 3001)
    directory_descriptor = os.open(reader.get_path(f"{proposal}/scan"), os.O_RDONLY | os.O_DIRECTORY)
    try:
        with open(reader.get_path(f"{proposal}/scan/first"), "rb") as file:
            os.chown(writer.get_path(proposal), 2002, 3002)
            cluster.put_bytes(f"{proposal}/scan/second", b"second")
            time.sleep(2 * ATTRIBUTE_CACHE_LIFETIME_S)
            if IS_CONTROL:
                reader.get_path(proposal).stat()
            return GROUP_QUERIES[query](directory_descriptor, file.fileno())
    finally:
        os.close(directory_descriptor)


def test_mount_keeps_inherited_owner():
    with open_cluster("--sites=1") as cluster, open_mount(cluster) as writer, open_mount(cluster) as reader:
        group_ids = {query: query_group_after_chown(cluster, writer, reader, query) for query in GROUP_QUERIES}
        require_promise(set(group_ids.values()) == {3002}, "group_id=3002", group_ids)
