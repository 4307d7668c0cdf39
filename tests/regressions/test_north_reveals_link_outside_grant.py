"""A key whose grant lies below the name of an unreplicated link learns the link's target from North's error message.
The primary answers 403. --control asks the primary.
"""

import os

from guard_scenarios import create_key, open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from s3_scenarios import get_endpoint, send_request
from verdict import IS_CONTROL, require_promise


def test_north_reveals_link_outside_grant():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "/mx1")
        cluster.run_command("stage", "/mx1/p1/work")
        with open_mount(cluster) as mount:
            os.symlink("../../../../confidential-name", mount.get_path("/mx1/p1/work/current"))
        key = create_key(cluster, "--read", "/mx1/p1/work/current/public")
        endpoint = get_endpoint(cluster, "primary" if IS_CONTROL else "north")
        wait_until(lambda: send_request(endpoint, key, "HEAD", "/mx1")[0] == 200, "the site has the key")
        status, _, body = send_request(endpoint, key, "GET", "/mx1/p1/work/current/public")
        require_promise(
            b"confidential-name" not in body, "an error without the link's target", f"HTTP {status} {body[-150:]!r}"
        )
