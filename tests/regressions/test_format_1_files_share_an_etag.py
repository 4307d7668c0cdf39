"""Two files of release 0.1.0 with equal size and CRC keep one ETag after the upgrade, so `If-Match` accepts either.

With --control the present program stores them.
"""

from history_scenarios import create_s3_client
from operator_scenarios import NEW_PROGRAM, OLD_PROGRAM, SMALL_SITE, open_cluster, require_success, run_client
from promise_check.rebinding import make_colliding_content
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx1/p1/scan/frame"
RETAKE_PATH = "/mx1/p1/scan/retake"
CONTENT = b"the first take of a frame"


def test_format_1_files_share_an_etag():
    program = NEW_PROGRAM if IS_CONTROL else OLD_PROGRAM
    with open_cluster(*SMALL_SITE, "--sites", 1, program=program) as cluster:
        for path, content in ((FILE_PATH, CONTENT), (RETAKE_PATH, make_colliding_content(CONTENT, 0))):
            require_success(run_client(cluster, "put", "-", path, stdin=content, program=program))
        cluster.stop_cluster()
        cluster.start_cluster()
        client = create_s3_client(cluster)
        etag = client.send_request("HEAD", FILE_PATH).headers["etag"]
        cluster.run_command("rm", FILE_PATH)
        cluster.run_command("mv", RETAKE_PATH, FILE_PATH)
        response = client.send_request("GET", FILE_PATH, headers={"if-match": etag})
        require_promise(response.status == 412, "status 412", f"status={response.status}, body={response.body[:100]!r}")
