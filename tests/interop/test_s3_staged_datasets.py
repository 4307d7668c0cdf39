"""S3 answers about staging datasets, whose files have no events and are only at the primary site."""

import os
import time
import urllib.parse

from cli_helpers import make_dataset_path
from local_cluster import wait_until
from local_mount import open_mount
from mount_helpers import requires_fuse
from s3_helpers import BUCKET, format_header, get_object_key


def create_staged_file(gateway):
    dataset = make_dataset_path()
    gateway.cluster.run_command("mkdir", "-p", dataset)
    gateway.cluster.run_command("wait", "--remote-safe", dataset)
    gateway.cluster.run_command("stage", dataset)
    gateway.cluster.put_bytes(dataset + "/file", b"0123456789")
    return dataset


def test_recursive_listing_at_north_fails_instead_of_omitting_staged_files(gateway):
    proposal = create_staged_file(gateway).rpartition("/")[0]
    north, prefix = gateway.select_server("north"), urllib.parse.quote(get_object_key(proposal) + "/", safe="")
    listing_target = f"/{BUCKET}?delimiter=%2F&prefix={prefix}"
    wait_until(lambda: len(north.send_request("GET", listing_target).find_texts("Prefix")) == 2, "North has the name")
    assert north.send_request("GET", f"/{BUCKET}?prefix={prefix}").status == 503


def test_redirect_of_a_presigned_request_keeps_its_signed_range(gateway):
    key, north = get_object_key(create_staged_file(gateway)) + "/file", gateway.select_server("north")

    def send_get(url, headers):
        parts = urllib.parse.urlsplit(url)
        server = next(filter(lambda server: server.s3_endpoint.endswith(parts.netloc), servers))
        header = format_header("GET", f"{parts.path}?{parts.query}", {"host": parts.netloc, **headers})
        return type(gateway)(gateway.cluster, server.s3_endpoint, "", "", gateway.ca_file).send_bytes(header)

    servers = [*gateway.cluster.get_servers(), *gateway.cluster.get_servers("north")]
    parameters = {"Bucket": BUCKET, "Key": key, "Range": "bytes=0-1"}
    url = north.create_boto3_client().generate_presigned_url("get_object", parameters)
    location = wait_until(lambda: send_get(url, {"range": "bytes=0-1"}).headers["Location"], "North redirects")
    assert send_get(location, {"range": "bytes=0-1"}).body == b"01"
    assert send_get(location, {}).status == 403


@requires_fuse
def test_last_modified_advances_when_a_hard_link_gives_a_name_to_an_older_file(gateway):
    dataset = create_staged_file(gateway)
    gateway.cluster.put_bytes(dataset + "/result", b"newer")
    condition = {"if-modified-since": gateway.send_request("HEAD", dataset + "/result").headers["Last-Modified"]}
    time.sleep(1)  # Last-Modified has a resolution of 1 s.
    with open_mount(gateway.cluster) as mount:
        os.unlink(mount.get_path(dataset + "/result"))
        os.link(mount.get_path(dataset + "/file"), mount.get_path(dataset + "/result"))
    assert gateway.send_request("GET", dataset + "/result", headers=condition).body == b"0123456789"
