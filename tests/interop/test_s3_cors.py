"""Pages of the configured origins can read presigned URLs, and no others."""

import urllib.parse

from cli_helpers import make_dataset_path
from s3_helpers import BUCKET, create_bucket_gateway, format_header, get_object_key

ORIGIN = "https://viewer.example"
ORIGIN_FIELD = "Access-Control-Allow-Origin"
PREFLIGHT = {"access-control-request-method": "GET", "access-control-request-headers": "range"}


def send_from_origin(gateway, origin, method, path, headers):
    name = {"Bucket": BUCKET, "Key": get_object_key(path)}
    url = urllib.parse.urlsplit(gateway.create_boto3_client().generate_presigned_url("get_object", name))
    request = format_header(method, f"{url.path}?{url.query}", {"host": url.netloc, "origin": origin, **headers})
    return gateway.send_bytes(request, method)


def test_only_configured_origins_can_read(create_cluster):
    cluster, path = create_cluster("--sites", 1, "--servers", 7, "--code", "2+3"), make_dataset_path() + "/frame"
    gateway = create_bucket_gateway(cluster)
    gateway.send_request("PUT", path, b"0123456789")

    def check_refusal(origin):
        for method, headers, status in (("OPTIONS", PREFLIGHT, 403), ("GET", {}, 200)):
            response = send_from_origin(gateway, origin, method, path, headers)
            assert (response.status, response.headers[ORIGIN_FIELD]) == (status, None)

    check_refusal(ORIGIN)
    cluster.stop_cluster()
    config = cluster.get_site_config()
    config.write_text(config.read_text().replace("[site]\n", f'[site]\ns3_cors_origins = ["{ORIGIN}"]\n'))
    cluster.start_cluster()
    for origin in ("https://other.example", ORIGIN + ".example", "http://viewer.example", "null"):
        check_refusal(origin)
    for method, target, headers, status in (
        ("OPTIONS", path, PREFLIGHT, 204),
        ("OPTIONS", path, {"access-control-request-method": "DELETE"}, 403),
        ("GET", path + "-absent", {}, 404),
        ("GET", path, {"range": "bytes=-4"}, 206),
    ):
        response = send_from_origin(gateway, ORIGIN, method, target, headers)
        assert (response.status, response.headers[ORIGIN_FIELD], response.headers["Vary"]) == (status, ORIGIN, "Origin")
    assert (response.body, response.headers["Access-Control-Expose-Headers"]) == (b"6789", "*")
    assert gateway.send_bytes(format_header("GET", path, {"host": "127.0.0.1", "origin": ORIGIN})).status == 403
