"""A revoked key still receives events that are committed after `key revoke` has returned with 0.

`paldera follow` gets the next batch for up to 10 s, because its long poll is not checked again. The S3 feed continues
for up to 2 s. --control closes the files 13 s after the revocation.
"""

import subprocess
import time

from guard_scenarios import create_key, open_cluster
from local_cluster import make_environment, make_key_variables
from s3_scenarios import create_s3_client, get_endpoint, open_response, read_feed_messages
from verdict import IS_CONTROL, require_promise


def test_revoked_key_gets_later_feed_events():
    with open_cluster() as cluster:
        s3 = create_s3_client(cluster)
        s3.create_bucket(Bucket="mx1")
        for dataset in ("feed", "follow"):
            s3.put_object(Bucket="mx1", Key=f"p1/{dataset}/first", Body=b"frame")
        key = create_key(cluster, "--read", "/mx1/p1")
        environment = make_environment(make_key_variables(key))
        follower = cluster.start_command("follow", "/mx1/p1/follow", env=environment, stderr=subprocess.STDOUT)
        follower.stdout.readline()
        response = open_response(get_endpoint(cluster), key, "GET", "/mx1/p1/feed", {"paldera-feed": ""})
        time.sleep(0.3)
        cluster.run_command("key", "revoke", key["access_key"])
        time.sleep(13 if IS_CONTROL else 0)
        s3.put_object(Bucket="mx1", Key="p1/feed/after-revocation", Body=b"frame")
        time.sleep(5)
        s3.put_object(Bucket="mx1", Key="p1/follow/after-revocation", Body=b"frame")
        lines = [f"S3 feed: {data['path']}" for name, data in read_feed_messages(response, 10) if name == "file"]
        lines += [f"follow, 5 s later: {line}" for line in follower.communicate(timeout=60)[0].decode().splitlines()]
        leaked_lines = [line for line in lines if "after-revocation" in line]
        require_promise(not leaked_lines, "no event that follows the revocation", leaked_lines)
