"""`put -r` of a symbolic link deletes a staged file that is open for writing; the writer's close succeeds for nothing.

--control has a regular file in place of the link, which is refused as documented.
"""

import os
import tempfile
from pathlib import Path

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


def test_put_of_link_deletes_staged_file_that_is_open():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, "-o", "threads=2") as mount:
        cluster.run_command("stage", DATASET)
        with tempfile.TemporaryDirectory() as tree, open(mount.get_path(f"{DATASET}/result"), "wb", 0) as stream:
            stream.write(b"saved by fsync")
            os.fsync(stream.fileno())
            source = Path(tree, "result")
            source.write_text("other") if IS_CONTROL else source.symlink_to("other")
            exit_status = cluster.run_command("put", "-r", tree, DATASET, expected_status=None).returncode
        entry_type = cluster.run_json_command("stat", f"{DATASET}/result")["type"]
        require_promise(
            exit_status != 0 and entry_type == "file", "a refusal", f"exit status {exit_status} and a {entry_type}"
        )
