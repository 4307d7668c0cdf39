"""`key create` succeeds at the replica, but keys are copied only from the primary. The key gets 403 at the target of
North's redirect, and the primary neither lists nor revokes it. A refusal of `key create` passes. --control creates the
key at the primary.
"""

import http.client
import json
import time
import urllib.parse

from guard_scenarios import open_cluster
from s3_scenarios import get_endpoint, send_request
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/work/f1"


def test_key_created_at_north_is_unknown_at_primary():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "/mx1")
        cluster.run_command("stage", "/mx1/p1/work")
        cluster.put_bytes(PATH, b"only at the primary")
        site = "primary" if IS_CONTROL else "north"
        result = cluster.run_command("key", "create", "--read", "/mx1/p1", "--json", site=site, expected_status=None)
        if result.returncode != 0:
            require_promise(True, "a key for both sites, or a refusal", "a refusal")
            return
        key = json.loads(result.stdout)
        time.sleep(15)
        url = urllib.parse.urlsplit(send_request(get_endpoint(cluster, "north"), key, "GET", PATH)[1]["location"])
        connection = http.client.HTTPConnection(url.netloc, timeout=30)
        connection.request("GET", f"{url.path}?{url.query}")
        status = connection.getresponse().status
        is_listed = key["access_key"] in cluster.run_command("key", "list").stdout.decode()
        exit_status = cluster.run_command("key", "revoke", key["access_key"], expected_status=None).returncode
        north_status = send_request(
            get_endpoint(cluster, "north"), key, "GET", "/mx1", {"prefix": "p1/", "delimiter": "/"}
        )[0]
        got = (
            f"redirected GET {status}, listed {is_listed}, revoke exit status {exit_status}, then at North"
            f" {north_status}"
        )
        holds = (status, is_listed, exit_status, north_status) == (200, True, 0, 403)
        require_promise(holds, "redirected GET 200, listed True, revoke exit status 0, then at North 403", got)
