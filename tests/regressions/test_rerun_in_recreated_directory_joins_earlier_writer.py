"""A job is repeated after another host has removed and re-created its output directory, while the first run is alive.

The mount moves the first run's open file into the new directory. The second run's O_TRUNC then opens that file, and
the published file mixes the bytes of both runs. The open file also hides a closed file that another host has published
at its path. --control renames the directory instead of removing it.
"""

import contextlib
import subprocess
import sys
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DIRECTORY = "/mx1/p1/work/output"
FILE_PATH = f"{DIRECTORY}/result"
CONTENT = b"result of the second run"
NAME_CACHE_EXPIRY_S = 1.2
FIRST_RUN_PROGRAM = """
import sys
with open(sys.argv[1], "wb", buffering=0) as file:
    file.write(b"OLD1")
    print("written", flush=True)
    sys.stdin.read()
    file.write(b"OLD2")
"""


@contextlib.contextmanager
def run_writer_in_replaced_directory(cluster, mount):
    mount.get_path(DIRECTORY).mkdir(parents=True)
    command = [sys.executable, "-c", FIRST_RUN_PROGRAM, mount.get_path(FILE_PATH)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        assert writer.stdout.readline() == b"written\n"
        cluster.run_command(*(("mv", DIRECTORY, f"{DIRECTORY}.old") if IS_CONTROL else ("rm", "-r", DIRECTORY)))
        cluster.run_command("mkdir", DIRECTORY)
        time.sleep(NAME_CACHE_EXPIRY_S)
        yield


def test_rerun_in_recreated_directory_joins_earlier_writer():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        with run_writer_in_replaced_directory(cluster, mount):
            mount.get_path(FILE_PATH).write_bytes(CONTENT)
        actual = cluster.get_bytes(FILE_PATH)
        require_promise(actual == CONTENT, CONTENT, actual)


def test_open_file_of_removed_directory_hides_closed_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        with run_writer_in_replaced_directory(cluster, mount):
            cluster.put_bytes(FILE_PATH, CONTENT)
            actual = mount.get_path(FILE_PATH).read_bytes()
        assert cluster.get_bytes(FILE_PATH) == CONTENT
        require_promise(actual == CONTENT, CONTENT, actual)
