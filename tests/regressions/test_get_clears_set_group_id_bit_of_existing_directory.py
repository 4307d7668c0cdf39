"""`get -r` into an existing directory clears its set-group-ID or sticky bit, so the files get the wrong group.

The stored directory has the same permissions for group and others. `--control` stores it with mode 0700.
"""

import os
import stat

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

GROUP_ID = 4000


def test_get_clears_set_group_id_bit_of_existing_directory():
    with open_cluster("--sites=1") as (cluster, work_directory):
        expected, got = {}, {}
        for name, mode in {"project": 0o2775, "scratch": 0o1777}.items():
            source, output_directory = work_directory / f"{name}-source", work_directory / name
            source.mkdir()
            (source / "frame.h5").write_bytes(b"frame")
            source.chmod(0o700 if IS_CONTROL else mode & 0o777)
            cluster.run_command("put", "-r", source, f"/mx1/p1/scan1/{name}")
            output_directory.mkdir()
            os.chown(output_directory, -1, GROUP_ID)
            output_directory.chmod(mode)
            cluster.run_command("get", "-r", f"/mx1/p1/scan1/{name}", output_directory)
            expected[name] = f"mode={mode:04o} file_group_id={GROUP_ID if mode & stat.S_ISGID else os.getegid()}"
            file_group_id = (output_directory / "frame.h5").stat().st_gid
            got[name] = f"mode={stat.S_IMODE(output_directory.stat().st_mode):04o} file_group_id={file_group_id}"
        require_promise(got == expected, str(expected), str(got))
