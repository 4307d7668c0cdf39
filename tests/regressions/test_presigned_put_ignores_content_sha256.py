"""A presigned PUT whose x-amz-content-sha256 does not match its body is published. --control signs the request in the
Authorization field."""

import hashlib
import http.client
import urllib.parse

from guard_scenarios import open_cluster
from s3_scenarios import create_s3_client, get_admin_key, get_endpoint, get_http_status, send_request
from verdict import IS_CONTROL, require_promise


def test_presigned_put_ignores_content_sha256():
    with open_cluster() as cluster:
        s3 = create_s3_client(cluster)
        s3.create_bucket(Bucket="mx1")
        name = {"Bucket": "mx1", "Key": "p1/scan7/f1"}
        headers = {"x-amz-content-sha256": hashlib.sha256(b"original").hexdigest()}
        if IS_CONTROL:
            status = send_request(
                get_endpoint(cluster), get_admin_key(cluster), "PUT", "/mx1/p1/scan7/f1", None, headers, b"corrupted"
            )[0]
        else:
            url = urllib.parse.urlsplit(s3.generate_presigned_url("put_object", name))
            connection = http.client.HTTPConnection(url.netloc, timeout=30)
            connection.request("PUT", f"{url.path}?{url.query}", b"corrupted", headers)
            status = connection.getresponse().status
        head_status = get_http_status(s3.head_object, **name)
        require_promise(
            status >= 400 and head_status == 404, "PUT fails, HEAD 404", f"PUT {status}, HEAD {head_status}"
        )
