"""At a proposal's quota, the mount refuses to rename an open file with ENOSPC, although a rename adds no file.

--control: the file is closed before the rename.
"""

import os
import time

from local_mount import open_mount
from two_site_scenarios import list_entries, open_cluster
from verdict import IS_CONTROL, require_promise


def test_rename_of_open_file_fails_at_proposal_quota():
    with open_cluster("--sites", 1, "--failure-timeout", "500ms") as (cluster, _), open_mount(cluster) as mount:
        cluster.put_bytes("/b/p/scan/frame1", b"x" * 200_000)
        directory, rename_error = mount.get_path("/b/p/scan"), None
        with open(directory / "frame2.tmp", "wb", buffering=0) as stream:
            stream.write(b"y" * 200_000)
            os.fsync(stream.fileno())
            cluster.run_command("admin", "proposal", "quota", "/b/p", "100kB")
            time.sleep(12)
            if IS_CONTROL:
                stream.close()
            try:
                os.rename(directory / "frame2.tmp", directory / "frame2")
            except OSError as error:
                rename_error = error
        paths = sorted(list_entries(cluster, "primary", "/b/p/scan"))
        require_promise(rename_error is None, "the rename succeeds", f"{rename_error!r}; paths={paths}")
