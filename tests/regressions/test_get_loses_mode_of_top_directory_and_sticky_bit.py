"""`put -r` and `get -r` turn a private tree (0700) into 0755, drop its time, and turn a 1777 directory into 0777.

`--control` checks the same mode and time on a subdirectory, and has no sticky bit.
"""

import os
import stat

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

MODIFICATION_UNIX_S = 1_000_000_000


def describe_directory(path):
    status = path.stat()
    return f"{stat.S_IMODE(status.st_mode):04o}", int(status.st_mtime)


def test_get_loses_mode_of_top_directory_and_sticky_bit():
    os.umask(0o022)
    with open_cluster("--sites=1") as (cluster, work_directory):
        source, copy = work_directory / "source", work_directory / "copy"
        modes = {"private": 0o700, "shared": 0o777} if IS_CONTROL else {"shared": 0o1777, ".": 0o700}
        for name, mode in modes.items():
            (source / name).mkdir(parents=True, exist_ok=True)
            (source / name).chmod(mode)
            os.utime(source / name, (MODIFICATION_UNIX_S, MODIFICATION_UNIX_S))
        cluster.run_command("put", "-r", source, "/mx1/p1/scan1/tree")
        cluster.run_command("get", "-r", "/mx1/p1/scan1/tree", copy)
        expected, got = ({name: describe_directory(root / name) for name in modes} for root in (source, copy))
        require_promise(got == expected, str(expected), str(got))
