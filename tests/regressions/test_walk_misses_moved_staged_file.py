"""A staged file moves behind the position of `manifest export`, which omits it and exits with status 0.

With --control the file stays where it is.
"""

import subprocess
import tempfile
from pathlib import Path

from guard_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"
# Their lines exceed the capacity of a pipe and of the buffers at its ends.
FILE_COUNT = 600


def test_walk_misses_moved_staged_file():
    with open_cluster("--sites=1") as cluster, tempfile.TemporaryDirectory() as directory:
        cluster.run_command("stage", DATASET)
        for index in range(FILE_COUNT):
            Path(directory, f"{index:0250}").touch()
        cluster.run_command("put", "-r", directory, f"{DATASET}/results/{'d' * 250}")
        cluster.put_bytes(f"{DATASET}/tmp/summary", b"summary")
        export = cluster.start_command("manifest", "export", DATASET, stderr=subprocess.PIPE)
        output = b""
        while b"results/" not in output:
            line = export.stdout.readline()
            assert line, output
            output += line
        if not IS_CONTROL:
            cluster.run_command("mv", f"{DATASET}/tmp/summary", f"{DATASET}/summary")
        output += export.stdout.read()
        message, status = export.stderr.read(), export.wait(60)
        assert status == 0 or not IS_CONTROL
        has_summary = b"summary" in output
        require_promise(
            has_summary or status == 4,
            "the manifest has the file, or the exit status is 4",
            f"has_summary={has_summary}, exit status {status}, message {message!r}",
        )
