"""A mount that may not trace a writer learns how it ended only once it is reaped, and waits 1 s for that.

With --control the mount keeps CAP_SYS_PTRACE.
"""

import ctypes
import os
import subprocess

from guard_scenarios import open_cluster
from io_uring_scenarios import wait_for_files
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, known_issue, require_promise

PR_CAPBSET_DROP = 24
CAP_SYS_PTRACE = 19


def drop_ptrace_capability():
    assert IS_CONTROL or ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0) == 0


def check_unreaped_writers(endings, expected_marks):
    """`endings` has the last command of the writer of each name, and `expected_marks` the mark of each path."""
    with open_cluster("--sites=1") as cluster:
        with open_mount(cluster, *MOUNT_ARGUMENTS, preexec_fn=drop_ptrace_capability) as mount:
            dataset = mount.create_dataset()
            store_path = mount.get_store_path(dataset)
            dataset.chmod(0o777)
            writers = []
            for name, ending in endings.items():
                command = ["sh", "-c", f'ulimit -c 0; exec >"$0"; echo bytes; {ending}', dataset / name]
                writers.append(subprocess.Popen(command, user=1001, group=1001, cwd="/"))
                os.waitid(os.P_PID, writers[-1].pid, os.WEXITED | os.WNOWAIT)
            entries = wait_for_files(cluster, store_path, len(endings))
            for writer in writers:
                writer.wait(60)
        marks = {entry["path"].removeprefix(f"{store_path}/"): "incomplete" in entry for entry in entries}
        require_promise(marks == expected_marks, expected_marks, marks)


def test_untraced_writer_is_misjudged_until_reaped():
    check_unreaped_writers(
        {"complete": "exit 3", "killed": "kill -KILL $$", "terminated": "kill -TERM $$"},
        {"complete": False, ".recovered/killed": True, ".recovered/terminated": True},
    )


@known_issue
def test_untraced_crashed_writer_keeps_its_name_until_reaped():
    check_unreaped_writers({"crashed": "kill -SEGV $$"}, {".recovered/crashed": True})
