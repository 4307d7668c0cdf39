"""Processes of one mount share a file as on a local disk.

One process appends numbered lines with O_APPEND while a shell empties the file with `: > FILE`. A local disk then has
only consecutive whole lines. --control empties the file with truncate(1), which does not use O_TRUNC.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

ROUND_COUNT = 10
APPENDER_PROGRAM = """
import itertools, os, select, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for number in itertools.count():
    os.write(descriptor, b"line %08d\\n" % number)
    if number == 500:
        print("started", flush=True)
    if select.select([0], [], [], 0.001)[0]:
        break
os.close(descriptor)
"""


def write_and_empty_log(path):
    command = [sys.executable, "-c", APPENDER_PROGRAM, path]
    appender = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    appender.stdout.readline()
    subprocess.run(["sh", "-c", 'truncate -s 0 "$0"' if IS_CONTROL else ': > "$0"', path], check=True, timeout=60)
    time.sleep(0.1)
    appender.communicate(b"\n", timeout=60)
    if appender.returncode != 0:
        raise RuntimeError(f"the appender ended with exit_status={appender.returncode}, expected 0")
    return path.read_bytes()


def has_consecutive_lines(content):
    lines = content.splitlines(keepends=True)
    if not lines or not lines[0].startswith(b"line "):
        return not lines
    first_number = int(lines[0][5:])
    return lines == [b"line %08d\n" % (first_number + index) for index in range(len(lines))]


def count_damaged_logs(directory):
    contents = [write_and_empty_log(directory / f"log{index}") for index in range(ROUND_COUNT)]
    print(directory, "zero bytes:", [content.count(0) for content in contents])
    return sum(not has_consecutive_lines(content) for content in contents)


def test_o_trunc_beside_appender_leaves_zeros():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", "/mx1/p1/analysis")
        mount.get_path("/mx1/p1/raw").mkdir()
        with tempfile.TemporaryDirectory() as local_directory:
            if count_damaged_logs(Path(local_directory)) != 0:
                raise RuntimeError("the local disk has a damaged log")
        counts = {name: count_damaged_logs(mount.get_path(f"/mx1/p1/{name}")) for name in ("analysis", "raw")}
        require_promise(
            not any(counts.values()),
            "0 damaged logs, as on the local disk",
            f"{counts['analysis']} of {ROUND_COUNT} staged and {counts['raw']} of {ROUND_COUNT} ordinary logs damaged",
        )
