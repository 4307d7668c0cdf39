"""For a retaken dataset, `follow PROPOSAL --output-directory` prints the retake's files and then moves them away.

The dataset was removed and stored again before the follower started. The follower downloads and prints the second
series, then applies the earlier removal of the directory, and downloads everything again without printing it. A
consumer that opens each printed file finds it missing. `--control` has no first series.
"""

import json
import os
import time

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

PROPOSAL = "/mx1/p1"
DATASET = f"{PROPOSAL}/scan1"
FILE_COUNT = 200


def test_follow_proposal_removes_files_after_printing_them():
    with open_cluster("--sites=1") as (cluster, work_directory):
        source, mirror = work_directory / "source", work_directory / "mirror"
        source.mkdir()
        for index in range(FILE_COUNT):
            (source / f"frame{index}.h5").write_bytes(os.urandom(200_000))
        if not IS_CONTROL:
            cluster.put_bytes(f"{DATASET}/bad.h5", b"first series")
            cluster.run_command("rm", "-r", DATASET)
        cluster.run_command("put", "-r", source, DATASET)
        cluster.run_command("finish", DATASET)
        cluster.run_command("finish", PROPOSAL)
        follower = cluster.start_command("follow", PROPOSAL, "--json", "--output-directory", mirror)
        missing_count = 0
        for event in map(json.loads, follower.stdout):
            if event["type"] == "file" and "/frame" in event["path"]:
                missing_count += not (mirror / os.path.relpath(event["path"], PROPOSAL)).exists()
                time.sleep(0.002)
        assert follower.wait(60) == 0
        superseded_count = len(list((mirror / ".paldera-superseded").rglob("frame*.h5")))
        require_promise(
            missing_count == 0,
            "every frame is in DIR from its event on, because none is deleted or renamed",
            f"{missing_count} of {FILE_COUNT} were missing after their event; {superseded_count} were set aside",
        )
