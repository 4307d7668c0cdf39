"""A URL that is presigned for one `Range` gives the whole file through North's redirect.

The redirect's URL signs only `host`, so the holder can follow it without the field.
--control waits until the file is at North, which answers with the range and refuses a request without it.
"""

import http.client
import urllib.parse

from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from guard_scenarios import open_cluster
from s3_scenarios import get_admin_key, get_endpoint
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/scan/a.h5"
CONTENT = b"header" + bytes(1000)


def fetch_url(url, fields):
    parts = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=30)
    connection.request("GET", f"{parts.path}?{parts.query}", headers=fields)
    response = connection.getresponse()
    return response.status, response.getheader("location"), response.read()


def test_north_redirect_drops_signed_range():
    with open_cluster(*([] if IS_CONTROL else ["--wan-rate=200kB/s"])) as cluster:
        content = CONTENT * (1 if IS_CONTROL else 4000)
        key = get_admin_key(cluster)
        cluster.put_bytes(PATH, content)
        if IS_CONTROL:
            cluster.run_command("wait", PATH, "--remote-safe")
        request = AWSRequest("GET", get_endpoint(cluster, "north") + PATH, headers={"Range": "bytes=0-5"})
        S3SigV4QueryAuth(Credentials(key["access_key"], key["secret_key"]), "s3", "us-east-1").add_auth(request)
        status, location, _ = fetch_url(request.url, {"Range": "bytes=0-5"})
        if status != (206 if IS_CONTROL else 307):
            raise RuntimeError(f"the request with the signed Range has status={status}")
        status, _, body = fetch_url(location or request.url, {})
        require_promise(status == 403, "403 without the signed Range", f"{status} with {len(body)} bytes")
