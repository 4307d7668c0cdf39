"""`aws s3 mv --recursive DIRECTORY DIRECTORY/` deletes every object of 8 MiB or more.

The aws cli copies such an object onto itself in parts. Unlike CopyObject, that succeeds without new metadata, and the
client then deletes its source. --control uses an object below the multipart threshold.
"""

import os

import pytest

from guard_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"
OBJECT_BYTES = (7 if IS_CONTROL else 9) << 20


@pytest.mark.needs_current_clients
def test_aws_move_onto_same_prefix_deletes_large_objects():
    with open_cluster("--sites=1") as cluster:
        content = os.urandom(OBJECT_BYTES)
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(f"{DATASET}/frame", content)
        move = run_client(cluster, "aws", "s3", "mv", "--recursive", f"s3:/{DATASET}", f"s3:/{DATASET}/")
        read = cluster.run_command("get", f"{DATASET}/frame", "-", expected_status=None)
        require_promise(
            read.stdout == content,
            f"{DATASET}/frame keeps its bytes",
            f"aws has exit status {move.returncode}, and get has exit status {read.returncode}",
        )
