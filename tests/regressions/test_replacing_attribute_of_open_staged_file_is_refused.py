"""Replacing a 20 kB extended attribute of an open staged file fails with E2BIG, although the limit is 32 KiB.

--control closes the file first.
"""

import os

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise


def test_replacing_attribute_of_open_staged_file_is_refused():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, "-o", "threads=2") as mount:
        cluster.run_command("stage", "/mx1/p1/work")
        path = mount.get_path("/mx1/p1/work/a")
        with open(path, "wb") as stream:
            os.setxattr(path, "user.note", b"a" * 20_000)
            if IS_CONTROL:
                stream.close()
            try:
                os.setxattr(path, "user.note", b"b" * 20_000)
            except OSError as error:
                require_promise(False, "success", error)
                return
        require_promise(True, "success", "success")
