"""North says "not found" for a directory that the primary has, because a name reservation has created it.

A dataset is finished and replicated, and then removed during a WAN cut, while a file below it is open on a mount. A
close that is not the last re-creates the file's directory without waiting for North's acknowledgement of the removal.
With --control `mkdir -p` tries to create the directory instead.
"""

import contextlib
import subprocess
import sys

from local_mount import open_mount
from two_site_scenarios import format_result, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET_PATH = "/mx/p1/scan"
DIRECTORY_PATH = f"{DATASET_PATH}/logs"
WRITER_SOURCE = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
print("opened", flush=True)
input()
try:
    os.write(descriptor, b"line")
    os.close(os.dup(descriptor))
    print("saved", flush=True)
except OSError as error:
    print(error, flush=True)
input()
"""


def test_reservation_binds_unreleased_directory():
    with open_cluster() as (cluster, _), open_mount(cluster) as mount, contextlib.ExitStack() as stack:
        cluster.put_bytes(f"{DATASET_PATH}/frame", b"frame")
        cluster.run_command("mkdir", DIRECTORY_PATH)
        command = [sys.executable, "-c", WRITER_SOURCE, mount.get_path(f"{DIRECTORY_PATH}/job.log")]
        writer = stack.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        )
        stack.callback(writer.kill)
        assert writer.stdout.readline() == b"opened\n"
        cluster.run_command("rm", "-r", DIRECTORY_PATH)
        cluster.run_command("finish", DATASET_PATH)
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.run_command("rm", "-r", DATASET_PATH)
        if IS_CONTROL:
            print(format_result(try_command(cluster, "mkdir", "-p", DIRECTORY_PATH)))
        else:
            writer.stdin.write(b"\n")
            print(writer.stdout.readline())
        results = [try_command(cluster, "stat", DIRECTORY_PATH, site=site) for site in ("primary", "north")]
        require_promise(
            [result.returncode for result in results] != [0, 3],
            "North says 'not found' only for a name that the primary lacks",
            f"primary: {format_result(results[0])}; North: {format_result(results[1])}",
        )
