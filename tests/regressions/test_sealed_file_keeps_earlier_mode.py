"""A `chmod` of an open file after a close is not saved, so the file can get its name with the earlier, wider mode.

A role switch recovers the draft at once, as the end of a dead mount's lease does after 65 s. With --control an `fsync`
follows the `chmod`.
"""

import subprocess
import sys

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

# A child of the process that has the file open would close its copy of the descriptor, which saves the draft.
WRITER_PROGRAM = f"""
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT, 0o644)
os.write(descriptor, b"secret")
os.close(os.dup(descriptor))
os.chmod(sys.argv[1], 0o600)
if {IS_CONTROL}:
    os.fsync(descriptor)
print(flush=True)
sys.stdin.read()
"""


def test_sealed_file_keeps_earlier_mode():
    with open_cluster() as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        path = mount.create_dataset() / "job.log"
        command = [sys.executable, "-c", WRITER_PROGRAM, path]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, umask=0o022) as writer:
            assert writer.stdout.readline() == b"\n"
            cluster.run_command("admin", "switch-roles", "north", "--yes")
            mode = cluster.run_json_command("stat", mount.get_store_path(path))["mode"]
        require_promise(mode == "0600", "mode=0600", f"{mode=}")
