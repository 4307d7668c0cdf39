"""A proxy or the network delivers an abandoned S3 request late, and the gateway sees no disconnection.

The test signs each request, saves a newer file, and then sends the request. --control does not send it.
"""

import contextlib
import http.client
import time
import urllib.parse
import urllib.request

from client_scenarios import open_cluster
from direct_http import open_url
from s3_scenarios import create_s3_client, get_admin_key, get_endpoint, send_request, sign_request
from verdict import IS_CONTROL, known_issue, require_promise

STAGING_DATASET = "/mx1/p1/staging"
# Above the gateway's tolerance for clocks.
DELAY_S = 3


@contextlib.contextmanager
def open_staging_cluster():
    with open_cluster("--sites=1") as (cluster, _):
        cluster.run_command("stage", STAGING_DATASET)
        yield cluster


def send_prompt_request(cluster, method, path, **options):
    return send_request(get_endpoint(cluster), get_admin_key(cluster), method, path, **options)


@contextlib.contextmanager
def delay_request(cluster, method, path, body=None, **options):
    """Sign the request before the block and send it after the block."""
    endpoint = get_endpoint(cluster)
    target, fields = sign_request(endpoint, get_admin_key(cluster), method, path, **options)
    yield
    if not IS_CONTROL:
        with contextlib.closing(http.client.HTTPConnection(urllib.parse.urlsplit(endpoint).netloc, timeout=60)) as peer:
            peer.request(method, target, body=body, headers=fields)
            print(f"{method} {path}: status={peer.getresponse().status}")


def test_delayed_request_destroys_newer_file():
    with open_staging_cluster() as cluster:
        paths = [
            f"{STAGING_DATASET}/replaced",
            f"{STAGING_DATASET}/deleted",
            "/mx1/p1/scan/deleted",
            "/mx1/p1/scan/listed",
        ]
        document = b"<Delete><Object><Key>p1/scan/listed</Key></Object></Delete>"
        with (
            delay_request(cluster, "PUT", paths[0], b"old"),
            delay_request(cluster, "DELETE", paths[1]),
            delay_request(cluster, "DELETE", paths[2]),
            delay_request(cluster, "POST", "/mx1", document, parameters={"delete": ""}),
        ):
            time.sleep(DELAY_S)
            for path in paths:
                assert send_prompt_request(cluster, "PUT", path, body=b"new")[0] == 200
        contents = [send_prompt_request(cluster, "GET", path)[2] for path in paths]
        require_promise(set(contents) == {b"new"}, "every file has the newer bytes", contents)


def test_delayed_request_replaces_newer_metadata():
    with open_staging_cluster() as cluster:
        path = "/mx1/p1/scan/labelled"
        with delay_request(cluster, "PUT", path, b"frame", headers={"x-amz-meta-label": "old"}):
            time.sleep(DELAY_S)
            assert (
                send_prompt_request(cluster, "PUT", path, body=b"frame", headers={"x-amz-meta-label": "new"})[0] == 200
            )
        label = send_prompt_request(cluster, "HEAD", path)[1]["x-amz-meta-label"]
        require_promise(label == "new", "the newer metadata", label)


@known_issue
def test_delayed_put_takes_free_name():
    with open_staging_cluster() as cluster:
        path = f"{STAGING_DATASET}/temporary"
        with delay_request(cluster, "PUT", path, b"old"):
            time.sleep(DELAY_S)
            assert send_prompt_request(cluster, "PUT", path, body=b"old")[0] == 200
            assert send_prompt_request(cluster, "DELETE", path)[0] == 204
        status = send_prompt_request(cluster, "GET", path)[0]
        require_promise(status == 404, "the file stays deleted", f"status={status}")


@known_issue
def test_delayed_presigned_request_deletes_newer_file():
    with open_staging_cluster() as cluster:
        path, parameters = f"{STAGING_DATASET}/result", {"Bucket": "mx1", "Key": "p1/staging/result"}
        url = create_s3_client(cluster).generate_presigned_url("delete_object", parameters)
        time.sleep(DELAY_S)
        assert send_prompt_request(cluster, "PUT", path, body=b"new")[0] == 200
        if not IS_CONTROL:
            open_url(urllib.request.Request(url, method="DELETE"), 60).close()
        status = send_prompt_request(cluster, "GET", path)[0]
        require_promise(status == 200, "the newer file remains", f"status={status}")
