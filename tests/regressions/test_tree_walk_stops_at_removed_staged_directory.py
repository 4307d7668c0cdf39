"""`ls -r` of a proposal stops with exit status 3 if a job removes a staged directory during the walk.

The later datasets, which are immutable and unchanged, are never visited. Exit status 3 means that the path is known
not to exist, and a command with several files continues after an error. `get -r`, `verify` and `manifest export` use
the same walk. The control makes the first dataset an ordinary one.
"""

import subprocess
import tempfile
import time
from pathlib import Path

from guard_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

PROPOSAL = "/mx1/p1"


def test_tree_walk_stops_at_removed_staged_directory():
    with open_cluster() as cluster, tempfile.TemporaryDirectory() as directory:
        cluster.run_command(*(["mkdir", "-p"] if IS_CONTROL else ["stage"]), f"{PROPOSAL}/analysis")
        for index in range(900):
            Path(directory, f"{index:0200}").touch()
        cluster.run_command("put", "-r", directory, f"{PROPOSAL}/analysis/results")
        cluster.put_bytes(f"{PROPOSAL}/analysis/tmp/scratch", b"scratch")
        cluster.put_bytes(f"{PROPOSAL}/raw/frame", b"frame")
        listing = cluster.start_command("ls", "-r", "--json", PROPOSAL, stderr=subprocess.PIPE)
        output = b"".join(
            listing.stdout.readline() for _ in range(3)
        )  # The full pipe then suspends the walk in results/.
        time.sleep(1)
        cluster.run_command("rm", "-r", f"{PROPOSAL}/analysis/tmp")
        output += listing.stdout.read()
        message, status = listing.stderr.read().decode().strip(), listing.wait(60)
        has_frame = b"/raw/frame" in output
        require_promise(
            has_frame,
            "the listing includes raw/frame",
            f"exit status {status}, includes raw/frame: {has_frame}, message {message!r}",
        )
