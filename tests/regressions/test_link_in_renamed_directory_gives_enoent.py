"""For 1 s after another host has renamed the working directory, link() and mkdir() call its entries absent.

With --control another directory is renamed.
"""

import errno
import os

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"


def get_error_name(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def test_link_in_renamed_directory_gives_enoent():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", DATASET)
        for name in ("work/table", "work/plots/first", "other/table"):
            cluster.put_bytes(f"{DATASET}/{name}", b"rows")
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            source = other_mount.get_path(f"{DATASET}/{'other' if IS_CONTROL else 'work'}")
            source.stat()
            os.chdir(mount.get_path(f"{DATASET}/work"))
            source.rename(source.with_name("renamed"))
            errors = [get_error_name(os.link, "table", "copy"), get_error_name(os.mkdir, "plots/new")]
            os.chdir("/")
            require_promise("ENOENT" not in errors, "success or ESTALE, because `table` and `plots` exist", errors)
