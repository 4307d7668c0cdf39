"""s5cmd sends a space in x-amz-copy-source as "+". The gateway copies the key with a literal "+", or answers 404.

`s5cmd mv` then deletes its source, which a staging dataset cannot restore. --control uses a name without a space.
"""

import pytest

from guard_scenarios import open_cluster
from s3_scenarios import create_s3_client, get_http_status, run_client
from verdict import IS_CONTROL, require_promise


@pytest.mark.needs_current_clients
def test_s5cmd_move_copies_wrong_object():
    separator = "_" if IS_CONTROL else " "
    with open_cluster() as cluster:
        s3 = create_s3_client(cluster)
        s3.create_bucket(Bucket="mx1")
        cluster.run_command("stage", "/mx1/p1/work")
        source_key = f"p1/work/Fe{separator}Ni.dat"
        s3.put_object(Bucket="mx1", Key=source_key, Body=b"source")
        s3.put_object(Bucket="mx1", Key="p1/work/Fe+Ni.dat", Body=b"other file")
        s3.put_object(Bucket="mx1", Key=f"p1/work/run{separator}1.dat", Body=b"run 1")

        copy = run_client(cluster, "s5cmd", "cp", f"s3://mx1/p1/work/run{separator}1.dat", "s3://mx1/p1/work/copy.dat")
        print(f"s5cmd cp: exit status {copy.returncode} {copy.stderr.strip()}")
        move = run_client(cluster, "s5cmd", "mv", f"s3://mx1/{source_key}", "s3://mx1/p1/work/moved.dat")
        content = s3.get_object(Bucket="mx1", Key="p1/work/moved.dat")["Body"].read() if move.returncode == 0 else None
        source_status = get_http_status(s3.head_object, Bucket="mx1", Key=source_key)
        got = f"cp exit status {copy.returncode}, mv exit status {move.returncode}, destination {content!r}"
        holds = copy.returncode == 0 and content == b"source"
        require_promise(holds, "cp and mv exit with 0, destination b'source'", f"{got}, source HTTP {source_status}")
