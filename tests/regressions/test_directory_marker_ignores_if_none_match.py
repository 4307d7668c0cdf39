"""A second PUT of "directory/" with `If-None-Match: *` succeeds, and replaces the first one's metadata. --control uses
a key without the slash.
"""

from guard_scenarios import open_cluster
from s3_scenarios import get_admin_key, get_endpoint, send_request
from verdict import IS_CONTROL, require_promise


def test_directory_marker_ignores_if_none_match():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "/mx1")
        request = (get_endpoint(cluster), get_admin_key(cluster))
        path = "/mx1/p1/scan7/lock" + ("" if IS_CONTROL else "/")
        statuses = [
            send_request(*request, "PUT", path, None, {"if-none-match": "*", "x-amz-meta-owner": owner}, b"")[0]
            for owner in ("first", "second")
        ]
        owner = send_request(*request, "HEAD", path)[1].get("x-amz-meta-owner")
        require_promise(
            (statuses, owner) == ([200, 412], "first"), "[200, 412], owner first", f"{statuses}, owner {owner}"
        )
