"""With a read grant for a directory of a dataset, `follow --output-directory` stops for good at a rename into or out of
that directory, and the S3 feed reports a rename out of it with the dataset's path as the new path. --control renames
within the grant.
"""

import tempfile
from pathlib import Path

from guard_scenarios import create_key, open_cluster
from local_cluster import make_key_variables
from s3_scenarios import get_endpoint, open_response, read_feed_messages
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan7"


def test_mirror_stops_at_rename_across_grant():
    with open_cluster() as cluster, tempfile.TemporaryDirectory() as output_directory:
        cluster.run_command("mkdir", "/mx1")
        other_directory = f"{DATASET}/public/tmp" if IS_CONTROL else f"{DATASET}/tmp"
        cluster.put_bytes(f"{DATASET}/public/first", b"first")
        cluster.put_bytes(f"{other_directory}/result.part", b"result")
        cluster.run_command("mv", f"{other_directory}/result.part", f"{DATASET}/public/result")
        cluster.put_bytes(f"{DATASET}/public/last", b"last")
        cluster.put_bytes(f"{DATASET}/public/withdrawn", b"withdrawn")
        cluster.run_command("mv", f"{DATASET}/public/withdrawn", f"{other_directory}/withdrawn")
        cluster.run_command("finish", DATASET)
        key = create_key(cluster, "--read", f"{DATASET}/public")
        for _ in range(2):
            result = cluster.run_command(
                "follow",
                DATASET,
                "--output-directory",
                output_directory,
                environment=make_key_variables(key),
                expected_status=None,
            )
        names = sorted(path.name for path in Path(output_directory, "public").iterdir() if path.is_file())
        response = open_response(get_endpoint(cluster), key, "GET", DATASET, {"paldera-feed": ""})
        renames = [
            (data.get("old_path"), data.get("path"))
            for name, data in read_feed_messages(response, 10)
            if name == "rename"
        ]
        holds = (
            result.returncode == 0
            and names == ["first", "last", "result"]
            and all(path != DATASET for _, path in renames)
        )
        got = f"exit status {result.returncode} {result.stderr.decode().strip()!r}, files {names}, renames {renames}"
        require_promise(holds, "exit status 0, files ['first', 'last', 'result'], no rename to the dataset's path", got)
