"""After a cut-short last line, `follow --resume log >> log` appends the repeated event to that line.

The line stays invalid JSON, later runs skip it, and the log has no record of the event. The first run's output is cut
by a file size limit, as by a full disk. `--control` sets no limit.
"""

import json
import resource
import signal

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

PROPOSAL = "/mx1/p1"
FILE_COUNT = 10


def limit_file_size():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))


def read_file_paths(log_path):
    paths = set()
    for line in log_path.read_text().splitlines():
        try:
            event = json.loads(line)
        except ValueError:
            print(f"invalid line: {line}")
            continue
        if event["type"] == "file":
            paths.add(event["path"])
    return paths


def test_follow_resume_joins_event_to_cut_line():
    with open_cluster("--sites=1") as (cluster, work_directory):
        log_path = work_directory / "log"
        for index in range(FILE_COUNT):
            cluster.put_bytes(f"{PROPOSAL}/scan1/frame{index}.h5", b"frame")
        cluster.run_command("finish", f"{PROPOSAL}/scan1")
        cluster.run_command("finish", PROPOSAL)
        statuses = []
        for prepare_process in (None if IS_CONTROL else limit_file_size, None, None):
            with open(log_path, "ab") as log:
                arguments = ["follow", PROPOSAL, "--json", "--resume", log_path]
                statuses.append(cluster.start_command(*arguments, stdout=log, preexec_fn=prepare_process).wait(60))
        event_count = len(read_file_paths(log_path))
        require_promise(
            event_count == FILE_COUNT or statuses[-1] != 0,
            f"{FILE_COUNT} valid file events in the log",
            f"{event_count}, with exit statuses {statuses}",
        )
