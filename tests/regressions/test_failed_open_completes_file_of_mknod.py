"""An open that the kernel fails after the mount's reply publishes an empty file of `mknod` as complete.

A signal during O_TRUNC causes that, but only by chance. An io_uring sends the same OPEN and RELEASE without a FLUSH.
With --control there is no such open.
"""

import os
import subprocess

from io_uring_scenarios import open_scenario, wait_for_files
from verdict import IS_CONTROL, require_promise


def test_failed_open_completes_file_of_mknod():
    with open_scenario() as (cluster, mount, dataset, program):
        os.mknod(dataset / "frame")
        if not IS_CONTROL:
            subprocess.run([program, dataset / "frame", "", "open_direct", "close_direct"], timeout=60)
        (entry,) = wait_for_files(cluster, mount.get_store_path(dataset), 1)
        require_promise(entry.get("incomplete"), "the mark, because the creator has neither written nor exited", entry)
