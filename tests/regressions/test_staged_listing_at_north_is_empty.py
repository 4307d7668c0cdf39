"""At North, with the primary reachable, a listing of a staging dataset is an empty 200 unless its prefix is exactly
"dataset/" or an existing name. --control lists "dataset/", which is 503."""

from guard_scenarios import open_cluster
from s3_scenarios import get_admin_key, get_endpoint, send_request
from verdict import IS_CONTROL, require_promise


def test_staged_listing_at_north_is_empty():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "/mx1")
        cluster.run_command("mkdir", "-p", "/mx1/p1/work")
        cluster.run_command("wait", "--remote-safe", "/mx1")
        cluster.run_command("stage", "/mx1/p1/work")
        cluster.put_bytes("/mx1/p1/work/frame_1.h5", b"frame")
        results = {}
        for prefix in ["p1/work/"] if IS_CONTROL else ["p1/work", "p1/work/frame_"]:
            parameters = {"list-type": 2, "prefix": prefix}
            status, _, body = send_request(
                get_endpoint(cluster, "north"), get_admin_key(cluster), "GET", "/mx1", parameters
            )
            results[prefix] = (status, body.count(b"<Key>"))
        require_promise(
            (200, 0) not in results.values(), "an error, or the key", f"(status, key count) by prefix {results}"
        )
