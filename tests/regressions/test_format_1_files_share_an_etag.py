"""Two files of format 1 with equal size and CRC keep one ETag after the upgrade, so `If-Match` accepts either.

In the fixture, FILE_PATH and RETAKE_PATH are two such files with different bytes.
"""

from history_scenarios import create_s3_client
from stored_clusters import open_stored_cluster
from two_site_scenarios import wait_until_remote_safe
from verdict import require_promise

FILE_PATH = "/mx1/p1/scan/frame"
RETAKE_PATH = "/mx1/p1/scan/retake"


def test_format_1_files_share_an_etag():
    with open_stored_cluster("format-1-names") as cluster:
        cluster.start_cluster()
        assert len({cluster.run_json_command("stat", path)["checksum"] for path in (FILE_PATH, RETAKE_PATH)}) == 1
        client = create_s3_client(cluster)
        etag = client.send_request("HEAD", FILE_PATH).headers["etag"]
        cluster.run_command("rm", FILE_PATH)
        wait_until_remote_safe(cluster)
        cluster.run_command("mv", RETAKE_PATH, FILE_PATH)
        response = client.send_request("GET", FILE_PATH, headers={"if-match": etag})
        require_promise(response.status == 412, "status 412", f"status={response.status}, body={response.body[:100]!r}")
