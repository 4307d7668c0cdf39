"""A refusal changes nothing.

A file that `put` has stored without an owner follows its directory's owner. Its rename onto an existing file in another
directory is refused. The directory is then given to a user. --control leaves out the rename.
"""

import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/raw"
USER_ID = 1001


def test_refused_rename_changes_the_entry():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        for name in ("first/frame", "second/frame"):
            cluster.put_bytes(f"{DATASET}/{name}", name.encode())
        path = mount.get_path(DATASET + "/first/frame")
        change_time_ns = path.stat().st_ctime_ns
        if not IS_CONTROL:
            try:
                os.rename(path, mount.get_path(DATASET + "/second/frame"))
                raise RuntimeError("the rename has replaced a closed file")
            except PermissionError:
                pass
        os.chown(path.parent, USER_ID, USER_ID)
        time.sleep(2)
        state = (path.stat().st_uid, path.stat().st_ctime_ns == change_time_ns)
        require_promise(state == (USER_ID, True), f"(st_uid, st_ctime is unchanged) = ({USER_ID}, True)", state)
