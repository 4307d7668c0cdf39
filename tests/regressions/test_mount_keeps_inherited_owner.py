"""A mount takes the owner of an entry without one from its cached ancestors, whatever their age. So below a
directory that a process holds, it does not see another host's `chown` of a proposal.

With --control the mount looks the proposal up again.
"""

import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, known_issue, require_promise

ATTRIBUTE_CACHE_LIFETIME_S = 1


@known_issue
def test_mount_keeps_inherited_owner():
    with open_cluster("--sites=1") as cluster, open_mount(cluster) as writer, open_mount(cluster) as reader:
        cluster.put_bytes("/b/p/scan/first", b"first")
        os.chown(writer.get_path("/b/p"), 2001, 3001)
        directory_descriptor = os.open(reader.get_path("/b/p/scan"), os.O_RDONLY | os.O_DIRECTORY)
        try:
            os.chown(writer.get_path("/b/p"), 2002, 3002)
            cluster.put_bytes("/b/p/scan/second", b"second")
            time.sleep(2 * ATTRIBUTE_CACHE_LIFETIME_S)
            if IS_CONTROL:
                reader.get_path("/b/p").stat()
            group_id = os.stat("second", dir_fd=directory_descriptor).st_gid
        finally:
            os.close(directory_descriptor)
        require_promise(group_id == 3002, "group_id=3002", f"{group_id=}")
