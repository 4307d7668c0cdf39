"""In root's mount, another user reads the recovered file of a directory with mode 0700. Needs root, and a TMPDIR
that other users may pass through."""

import os
import subprocess

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

OWNER_ID, OTHER_ID = 4001, 4002
WRITER = """
import os, signal, sys
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY, 0o666)
os.write(descriptor, b"confidential")
os.fsync(descriptor)
if sys.argv[2] == "kill":
    os.kill(os.getpid(), signal.SIGKILL)
"""


def run_as_user(user_id, *command):
    options = {"user": user_id, "group": user_id, "extra_groups": [], "umask": 0o022, "cwd": "/"}
    return subprocess.run(command, capture_output=True, timeout=30, **options)


def test_recovered_file_of_private_directory_is_readable_by_others():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("mkdir", "-p", "/bl/p1/scan1")
        with open_mount(cluster) as mount:
            dataset = mount.get_path("/bl/p1/scan1")
            os.chown(dataset, OWNER_ID, OWNER_ID)
            assert run_as_user(OWNER_ID, "mkdir", "-m", "700", dataset / "private").returncode == 0
            run_as_user(
                OWNER_ID, "/usr/bin/python3", "-c", WRITER, dataset / "private/result", "exit" if IS_CONTROL else "kill"
            )
            paths = [dataset / "private/result", dataset / ".recovered/private/result"]
            wait_until(lambda: any(path.exists() for path in paths), "the file is published", 30)
            print(subprocess.run(["ls", "-laR", dataset], capture_output=True, text=True, timeout=30).stdout)
            readable = [str(path.relative_to(dataset)) for path in paths if run_as_user(OTHER_ID, "cat", path).stdout]
        require_promise(
            not readable,
            "another user reads nothing that was written below the directory with mode 0700",
            f"it reads {readable}",
        )
