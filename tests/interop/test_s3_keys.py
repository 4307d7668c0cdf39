"""Every operation against every kind of key, at both sites."""

import contextlib
import http.client
import json
import selectors
import stat

import pytest

from cli_helpers import make_dataset_path, write_files
from local_cluster import run_paldera, wait_until
from s3_helpers import BUCKET, get_object_key

NATIVE = "native"
# At North a writer learns that it has no such upload, and an admin lists the keys.
NORTH_READ_OPERATIONS = ("key list", "ListParts", "AbortMultipartUpload", "CompleteMultipartUpload")


def list_operations(dataset, upload_id):
    """Return (name, required grants, method, target, body, headers). The dataset has the files a, b, c and d."""
    key, upload = get_object_key(dataset), f"{dataset}/large?uploadId={upload_id}"
    part = f"{dataset}/large?partNumber=1&uploadId={upload_id}"
    copy = {"x-amz-copy-source": dataset + "/a"}
    parts = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>0-0</ETag></Part></CompleteMultipartUpload>"
    prefix = key.replace("/", "%2F") + "%2F"
    return [
        ("GetObject", "r", "GET", dataset + "/a", "", {}),
        ("HeadObject", "r", "HEAD", dataset + "/a", "", {}),
        ("GetObjectTagging", "r", "GET", dataset + "/a?tagging", "", {}),
        ("ListObjects", "r", "GET", f"/{BUCKET}?prefix={prefix}", "", {}),
        ("ListObjectsV2", "r", "GET", f"/{BUCKET}?list-type=2&prefix={prefix}", "", {}),
        ("file id", "r", "GET", dataset + "?paldera-file-id=1", "", {}),
        ("directory", "r", "GET", dataset + "?paldera-directory", "", {}),
        ("events", "r", "GET", dataset + "?paldera-events", "", {}),
        ("feed", "r", "GET", dataset + "?paldera-feed", "", {}),
        ("entry", "any", "GET", dataset + "/a?paldera-entry", "", {}),
        ("wait", "any", "GET", dataset + "/a?paldera-remote-safe", "", {}),
        ("PutObject", "w", "PUT", dataset + "/new", "x", {}),
        ("directory marker", "w", "PUT", dataset + "/directory/", "", {}),
        ("CopyObject", "rw", "PUT", dataset + "/copy", "", copy),
        ("CreateMultipartUpload", "w", "POST", dataset + "/large?uploads", "", {}),
        ("UploadPartCopy", "rw", "PUT", part, "", copy),
        ("UploadPart", "w", "PUT", part, "", {}),
        ("ListParts", "w", "GET", upload, "", {}),
        ("AbortMultipartUpload", "w", "DELETE", upload, "", {}),
        ("CompleteMultipartUpload", "w", "POST", upload, parts, {}),
        ("DeleteObject", "d", "DELETE", dataset + "/b", "", {}),
        (
            "DeleteObjects",
            "d",
            "POST",
            f"/{BUCKET}?delete",
            f"<Delete><Object><Key>{key}/c</Key></Object></Delete>",
            {},
        ),
        ("CreateBucket", "a", "PUT", "/" + key.partition("/")[0], "", {}),
        ("DeleteBucket", "a", "DELETE", "/" + key.partition("/")[0], "", {}),
        ("get", "r", NATIVE, ("get", dataset + "/a", "-"), "", {}),
        ("ls", "r", NATIVE, ("ls", dataset), "", {}),
        ("put", "w", NATIVE, ("put", "-", dataset + "/native"), "", {}),
        ("rm", "d", NATIVE, ("rm", dataset + "/d"), "", {}),
        ("key list", "a", NATIVE, ("key", "list"), "", {}),
    ]


def is_permitted(key, site, method, target, body, headers):
    if method == NATIVE:
        result = key.cluster.run_command(
            *target, site=site, environment=key.get_paldera_environment(), expected_status=None
        )
        assert result.returncode in (0, 1)
        return result.returncode == 0
    with key.open_socket() as connection:
        connection.sendall(
            key.format_header(method, target, {**headers, "content-length": str(len(body))}) + body.encode()
        )
        # The body of a feed does not end, so only that of DeleteObjects is read.
        with http.client.HTTPResponse(connection, method=method) as response:
            response.begin()
            status = response.status
            if status == 200 and target.endswith("?delete"):
                return b"<Deleted>" in response.read()
    # Completing the aborted upload finds nothing, which only a writer may learn.
    assert status in (200, 204, 403) or (status == 404 and "uploadId" in target), (method, target, status)
    return status != 403


KEY_KINDS = {
    "read": ("r", lambda dataset: ("--read", dataset)),
    "proxied read": ("r", lambda dataset: ("--read", dataset, "--proxy-reads")),
    "write": ("w", lambda dataset: ("--write", dataset)),
    "delete": ("d", lambda dataset: ("--delete", dataset)),
    "read and write": ("rw", lambda dataset: ("--read", dataset, "--write", dataset)),
    "admin": ("rwda", lambda dataset: ("--admin",)),
    "shorter name": ("", lambda dataset: [f"--{name}={dataset[:-1]}" for name in ("read", "write", "delete")]),
    "other beamline": ("", lambda dataset: [f"--{name}=/mx2" for name in ("read", "write", "delete")]),
    "expired": ("", lambda dataset: ("--admin", "--expires-in", "1ms")),
    "revoked": ("", lambda dataset: ("--admin",)),
}


@pytest.mark.parametrize("kind", KEY_KINDS)
def test_operation_table(gateway, kind):
    dataset, (grants, make_options) = make_dataset_path(), KEY_KINDS[kind]
    for name in "abcd":
        gateway.send_request("PUT", f"{dataset}/{name}", b"secret")
    gateway.cluster.run_command("wait", "--remote-safe", dataset)
    key = gateway.create_key(*make_options(dataset))
    for site in ("primary", "north"):
        if kind != "expired":
            key.select_server(site).wait_until_key_is_known()
    if kind == "revoked":
        gateway.cluster.run_command("key", "revoke", key.access_key)
    uploader = key if "w" in grants else gateway
    (upload_id,) = uploader.send_request("POST", dataset + "/large?uploads").find_texts("UploadId")

    for site in ("north", "primary"):
        client = key.select_server(site)
        if kind in ("expired", "revoked"):
            for server in gateway.cluster.get_servers(site):
                probe = key.select_server(site, int(server.name[-2:]))
                wait_until(lambda: kind.encode() in probe.send_request("GET", "/").body, f"the key is {kind} at {site}")
        expected, actual = {}, {}
        for name, required_grants, *request in list_operations(dataset, upload_id):
            is_read = required_grants in ("r", "any") or name in NORTH_READ_OPERATIONS
            has_grants = bool(grants) if required_grants == "any" else set(required_grants) <= set(grants)
            expected[name] = has_grants and (site == "primary" or is_read)
            actual[name] = is_permitted(client, site, *request)
        assert actual == expected, site


def test_listings_show_only_what_leads_to_a_grant(gateway):
    dataset = make_dataset_path()
    for name in ("/visible/a", "/visible-not/b", "/hidden", "-2/c"):
        gateway.send_request("PUT", dataset + name, b"")
    gateway.send_request("PUT", "/hidden-beamline")
    gateway.cluster.run_command("wait", "--remote-safe", dataset)
    key = gateway.create_key("--read", dataset + "/visible", "--write", dataset + "-2")
    for site in ("primary", "north"):
        client = key.select_server(site).wait_until_key_is_known()
        assert client.send_request("GET", "/").find_texts("Name") == [BUCKET]
        assert client.send_request("GET", f"/{BUCKET}").find_texts("Key") == [get_object_key(dataset) + "/visible/a"]
        for bucket in ("/hidden-beamline", "/absent-beamline"):
            assert [client.send_request(method, bucket).status for method in ("GET", "HEAD")] == [403, 403]
        assert client.send_request("GET", dataset + "/absent").status == 403
    assert key.send_request("PUT", dataset + "-2/d", headers={"x-amz-copy-source": dataset + "/hidden"}).status == 403


def test_key_at_its_download_limit_delays_no_other_key(plain_gateway):
    path, content = make_dataset_path() + "/large", bytes(30_000_000)
    plain_gateway.send_request("PUT", path, content)
    limited, other = (plain_gateway.create_key("--read", path) for _ in range(2))
    with contextlib.ExitStack() as stack:
        for connection in [stack.enter_context(limited.open_socket()) for _ in range(100)]:
            connection.sendall(limited.format_header("GET", path))
        assert other.send_request("GET", path).body == content
        assert plain_gateway.send_request("PUT", path + "2", b"x").status == 200


def test_key_at_its_listing_rate_delays_no_other_key(plain_gateway, tmp_path):
    dataset = make_dataset_path()
    contents = {f"{index:04}": b"" for index in range(1000)}
    plain_gateway.cluster.run_command("put", "-r", write_files(tmp_path / "source", contents), dataset)
    limited, other = (plain_gateway.create_key("--read", dataset) for _ in range(2))
    target = f"/{BUCKET}?prefix={get_object_key(dataset).replace('/', '%2F')}%2F"
    with contextlib.ExitStack() as stack:
        # At 20,000 entries a second, these listings take 25 s.
        connections = [stack.enter_context(limited.open_socket()) for _ in range(500)]
        for connection in connections:
            connection.sendall(limited.format_header("GET", target))
        assert len(other.send_request("GET", target).find_texts("Key")) == len(contents)
        with selectors.DefaultSelector() as selector:
            for connection in connections:
                selector.register(connection, selectors.EVENT_READ)
            assert len(selector.select(0)) < len(connections)


def test_audit_log_records_changes_and_no_file_reveals_a_secret(gateway):
    dataset, cluster = make_dataset_path(), gateway.cluster
    key = gateway.create_key("--write", dataset, "--delete", dataset)
    assert [key.send_request(method, dataset + "/a%0Ab").status for method in ("PUT", "DELETE")] == [200, 204]
    cluster.run_command("key", "revoke", key.access_key)
    paths = list(cluster.directory.glob("primary/**/audit.log"))
    records = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    assert {
        (record["access_key"], record["action"], record["succeeded"])
        for record in records
        if key.access_key in record["subject"] or record["subject"] == dataset + "/a\nb"
    } == {
        (gateway.access_key, "CreateKey", True),
        (key.access_key, "DeleteFile", True),
        (gateway.access_key, "RevokeKey", True),
    }
    assert all(stat.S_IMODE(path.stat().st_mode) == 0o600 for path in paths)
    for path in (path for pattern in ("*.log", "*.json", "*.toml") for path in cluster.directory.rglob(pattern)):
        if path.name in ("audit.log", "server.log") or path.stat().st_mode & stat.S_IROTH:
            assert not any(
                secret.encode() in path.read_bytes() for secret in (key.secret_key, gateway.secret_key)
            ), path


def test_stat_through_an_endpoint_equals_the_native_one_within_the_grant(gateway):
    dataset = make_dataset_path()
    gateway.send_request("PUT", dataset + "/frame", b"data")
    gateway.cluster.run_command("wait", "--remote-safe", dataset)
    environment = gateway.create_key("--read", dataset).get_paldera_environment()
    for path in (dataset, dataset + "/frame"):
        expected = {**gateway.cluster.run_json_command("stat", path), "tier": None, "margin": None}
        assert json.loads(run_paldera("stat", "--json", path, environment=environment).stdout) == expected
    result = run_paldera("stat", dataset + "-other", environment=environment, expected_status=None)
    assert result.returncode != 0 and not result.stdout
