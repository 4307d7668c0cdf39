"""The pages of one S3 listing show two states if the dataset is removed and staged again between them.

All pages show a dataset at one sequence number. An error is accepted. The control makes the dataset again as an
ordinary one.
"""

import re

from guard_scenarios import open_cluster
from history_scenarios import create_s3_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/processed"


def test_listing_mixes_removed_and_staged_dataset():
    with open_cluster() as cluster:
        for name in "abc":
            cluster.put_bytes(f"{DATASET}/{name}", b"first run")
        gateway, keys = create_s3_client(cluster), []
        query = {"list-type": 2, "prefix": "p1/processed/", "max-keys": 1}
        for page_index in range(10):
            response = gateway.send_request("GET", "/mx1", query)
            keys += re.findall("<Key>p1/processed/(.*?)<", response.body.decode())
            if not (token := re.search("<NextContinuationToken>(.*?)<", response.body.decode())):
                break
            query["continuation-token"] = token[1]
            if page_index == 0:
                cluster.run_command("rm", "-r", DATASET)
                cluster.run_command("wait", "--remote-safe", "/mx1")
                cluster.run_command("mkdir" if IS_CONTROL else "stage", DATASET)
                cluster.put_bytes(f"{DATASET}/z", b"second run")
        require_promise(
            not (response.status == 200 and keys != list("abc")),
            "keys ['a', 'b', 'c'] or an error",
            f"status={response.status} keys={keys}",
        )
