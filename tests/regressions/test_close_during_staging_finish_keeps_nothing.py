"""A file that is open while a staging dataset is being finished fails at its close, and nothing goes to .recovered.

Such a file keeps its bytes under `.recovered/`. The finish lasts because it is paced by the backlog during a
WAN cut. The control leaves the WAN intact, so that the finish has ended before the close.
"""

import os
import subprocess
import time

from guard_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"


def test_close_during_staging_finish_keeps_nothing():
    with open_cluster("--backlog-limit=200MB") as cluster:
        cluster.run_command("stage", DATASET)
        for index in range(3):
            cluster.put_bytes(f"{DATASET}/result{index}", os.urandom(35_000_000))
        writer = cluster.start_command("put", "-", f"{DATASET}/stream", stdin=subprocess.PIPE, stderr=subprocess.PIPE)
        writer.stdin.write(os.urandom(5_000_000))
        writer.stdin.flush()
        time.sleep(2)
        if not IS_CONTROL:
            cluster.cut_wan()
        finish = cluster.start_command("finish", DATASET)
        finish.wait(100) if IS_CONTROL else time.sleep(5)
        message = writer.communicate(timeout=90)[1].decode().strip()
        cluster.heal_wan()
        cluster.run_command("finish", DATASET)

        def list_names():
            return [
                e["path"][len(DATASET) + 1 :]
                for e in cluster.run_json_lines_command("ls", "-r", DATASET)
                if e["type"] == "file"
            ]

        deadline = time.monotonic() + 80  # The lease of a draft lasts about 65 s.
        while not any("stream" in name for name in list_names()) and time.monotonic() < deadline:
            time.sleep(2)
        names = list_names()
        require_promise(
            any("stream" in name for name in names), ".recovered/stream", f"files {names}; put printed {message!r}"
        )
