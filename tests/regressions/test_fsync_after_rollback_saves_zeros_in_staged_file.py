"""A staged file is open on a mount across a rollback of its site. A later fsync must not save zeros for lost bytes.

--control: the site is not rolled back.
"""

import os
import random

from local_mount import open_mount
from two_site_scenarios import open_cluster, snapshot_site, try_command
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/analysis/data.h5"
PART_BYTES = 4 << 20


def test_fsync_after_rollback_saves_zeros_in_staged_file():
    parts = [random.randbytes(PART_BYTES) for _ in range(3)]
    with open_cluster("--sites", 1) as (cluster, scratch_directory), open_mount(cluster) as mount:
        cluster.run_command("stage", os.path.dirname(PATH))
        failures = []
        try:
            with open(mount.get_path(PATH), "wb", buffering=0) as stream:
                for index, part in enumerate(parts):
                    stream.write(part)
                    os.fsync(stream.fileno())
                    if index == 0:
                        roll_back_site = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
                    elif index == 1 and not IS_CONTROL:
                        roll_back_site()
        except OSError as error:
            failures.append(error)
        content = try_command(cluster, "get", PATH, "-").stdout
        require_promise(
            content == b"".join(parts) or (failures and b"".join(parts).startswith(content)),
            "all bytes, or an error and a prefix of them",
            f"failures={failures}, size={len(content)}, zero_count={content.count(0)}",
        )
