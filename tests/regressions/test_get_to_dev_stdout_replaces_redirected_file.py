"""`get PATH /dev/stdout >> log` replaces `log` instead of appending to it, and exits with 0.

--control passes `-` for /dev/stdout.
"""

import tempfile
from pathlib import Path

from guard_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise


def test_get_to_dev_stdout_replaces_redirected_file():
    with open_cluster("--sites=1") as cluster, tempfile.TemporaryDirectory() as work_directory:
        cluster.put_bytes("/mx1/p1/scan/row.csv", b"new row\n")
        log_path = Path(work_directory, "log")
        log_path.write_bytes(b"earlier rows\n")
        with open(log_path, "ab") as log:
            target = "-" if IS_CONTROL else "/dev/stdout"
            exit_status = cluster.start_command("get", "/mx1/p1/scan/row.csv", target, stdout=log).wait()
        content, expected = log_path.read_bytes(), b"earlier rows\nnew row\n"
        holds = content == expected or (exit_status != 0 and content == b"earlier rows\n")
        require_promise(holds, f"{expected}", f"exit status {exit_status} and {content}")
