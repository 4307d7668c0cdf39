"""Processes of one mount share an open file, and a close is the last only if no other process has it open.

Below a subreaper, such as `systemd --user` or a container's init, a launcher opens a log, starts a job with the log as
its standard output, and exits. A process outside that tree appends a line to the log. The job then writes its first
line. --control runs the same processes without the subreaper.
"""

import subprocess
import sys
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"
PR_SET_CHILD_SUBREAPER = 36
LAUNCHER_PROGRAM = """
import subprocess, sys
with open(sys.argv[1], "ab") as log:
    subprocess.Popen(["sh", "-c", "read line; /bin/echo result of the job; echo job status $? >&2"], stdout=log)
"""
SUBREAPER_PROGRAM = f"""
import ctypes, os, subprocess, sys
ctypes.CDLL(None).prctl({PR_SET_CHILD_SUBREAPER}, {int(not IS_CONTROL)}, 0, 0, 0)
print("started", flush=True)
os.read(0, 1)
subprocess.run([sys.executable, "-c", {LAUNCHER_PROGRAM!r}, sys.argv[1]], check=True)
print("launched", flush=True)
if {not IS_CONTROL}:
    os.wait()
"""


def run_job(path):
    """Return the job's error output and the content of the log."""
    pipes = {name: subprocess.PIPE for name in ("stdin", "stdout", "stderr")}
    subreaper = subprocess.Popen([sys.executable, "-c", SUBREAPER_PROGRAM, path], bufsize=0, **pipes)
    subreaper.stdout.readline()
    time.sleep(0.2)
    subreaper.stdin.write(b"\n")
    if subreaper.stdout.readline() != b"launched\n":
        raise RuntimeError(f"the launcher failed: {subreaper.stderr.read()}")
    with open(path, "ab") as log:
        log.write(b"note of another process\n")
    error_output = subreaper.communicate(b"\n", timeout=60)[1]
    time.sleep(1)
    return error_output.decode(), path.read_bytes()


def test_writer_adopted_by_subreaper_is_cut_off():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", DATASET)
        mount.get_path("/mx1/p1/raw").mkdir()
        results = [run_job(mount.get_path(f"{dataset}/job.log")) for dataset in (DATASET, "/mx1/p1/raw")]
        expected_content = b"note of another process\nresult of the job\n"
        is_complete = all(content == expected_content for _, content in results)
        require_promise(is_complete, f"{expected_content} in the staged and in the ordinary file", results)
