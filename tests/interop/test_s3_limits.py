"""The memory and the connections of a gateway with the lowest s3_memory."""

import os
import selectors
from concurrent.futures import ThreadPoolExecutor

import pytest

from cli_helpers import make_dataset_path
from local_cluster import read_peak_memory_bytes
from paused_transfers import TIMEOUT_S, PausedTransfers
from s3_helpers import BUCKET, Gateway, create_bucket_gateway, get_object_key, read_response

MEMORY_BYTES = 512 << 20
CONNECTION_COUNT = 512


@pytest.fixture(scope="module")
def limited_gateway(create_module_cluster):
    cluster = create_module_cluster("--sites", 1)
    cluster.stop_cluster()
    cluster.replace_setting("primary", "s3_memory", f"{MEMORY_BYTES}B")
    path = cluster.directory / "primary/site.toml"
    path.write_text(path.read_text().replace("s3_max_connections = 8192", f"s3_max_connections = {CONNECTION_COUNT}"))
    cluster.start_cluster()
    yield create_bucket_gateway(cluster)
    cluster.stop_cluster()


def test_paused_transfers_of_many_keys_are_bounded_and_starve_no_other_key(limited_gateway):
    dataset, content = make_dataset_path(), os.urandom(1 << 20) * 30
    limited_gateway.cluster.put_bytes(dataset + "/large", content)
    with PausedTransfers(limited_gateway.cluster) as transfers:
        initial_bytes = read_peak_memory_bytes(transfers.server.pid)
        reader, *readers = transfers.create_keys(41, "--read", dataset)
        writer, *writers = transfers.create_keys(21, "--write", dataset)
        transfers.start_downloads(readers * 3, dataset + "/large")
        uploads = transfers.start_uploads(writers * 3, dataset + "/paused", duration_s=1, awaits_response=True)
        transfers.transfer_object(writer, "PUT", dataset + "/new", content)
        assert transfers.transfer_object(reader, "GET", dataset + "/new") == content

        selector = transfers.enter_context(selectors.DefaultSelector())
        for upload in uploads:
            selector.register(upload, selectors.EVENT_READ)
        (answered, _), *_ = selector.select(TIMEOUT_S)
        response = read_response(answered.fileobj)
        assert response.get_error() == (400, "RequestTimeout") and b"memory is short" in response.body
        assert read_peak_memory_bytes(transfers.server.pid) - initial_bytes < MEMORY_BYTES


def test_visitors_and_idle_connections_lock_out_neither_writers_nor_admins(limited_gateway):
    dataset = make_dataset_path()
    gateway = limited_gateway.select_server(index=1)
    writer = gateway.create_key("--write", dataset)
    with PausedTransfers(gateway.cluster) as transfers:
        statuses = []
        for visitor in (gateway.create_key("--read", dataset) for _ in range(3)):
            for _ in range(CONNECTION_COUNT // 4 + 1):
                connection = transfers.open_connection(gateway.endpoint)
                connection.sendall(visitor.format_header("GET", dataset + "?paldera-feed"))
                statuses.append(int(connection.recv(12)[9:]))
        # The read-only keys have half of the connections: one key gets half of that, and the third its minimum.
        assert statuses.count(200) == CONNECTION_COUNT // 4 + CONNECTION_COUNT // 8 + 4
        assert set(statuses) == {200, 503}
        for address in (gateway.endpoint, gateway.cluster.get_servers()[1].status_endpoint) * CONNECTION_COUNT:
            transfers.open_connection(address)
        assert writer.send_request("PUT", dataset + "/a", b"x").status == 200
        assert gateway.send_request("GET", dataset + "/a").body == b"x"
        assert visitor.send_request("GET", dataset + "/a").get_error() == (503, "SlowDown")


def test_unused_sessions_make_room_for_other_keys(limited_gateway):
    path = make_dataset_path() + "/a"
    limited_gateway.cluster.put_bytes(path, b"x")
    with PausedTransfers(limited_gateway.cluster) as transfers:
        for key in transfers.create_keys(CONNECTION_COUNT // 8 + 8, "--read", path):
            assert transfers.transfer_object(key, "GET", path) == b"x"


def test_concurrent_copies_that_end_in_the_middle_of_rows_finish(limited_gateway):
    dataset, content = make_dataset_path(), os.urandom(6 << 20)
    gateway = limited_gateway.select_server(index=2)
    gateway.send_request("PUT", dataset + "/source", content)
    (upload_id,) = gateway.send_request("POST", dataset + "/copy?uploads").find_texts("UploadId")
    headers = {"x-amz-copy-source": dataset + "/source", "x-amz-copy-source-range": f"bytes={2 << 20}-{(6 << 20) - 1}"}

    def copy_part(number):
        target = f"{dataset}/copy?partNumber={number}&uploadId={upload_id}"
        return gateway.send_request("PUT", target, headers=headers).find_texts("ETag")

    with ThreadPoolExecutor(64) as pool:
        tags = list(pool.map(copy_part, range(1, 65)))
    checksum = gateway.send_request("PUT", dataset + "/expected", content[2 << 20 :]).headers["x-paldera-checksum"]
    assert tags == [[f'"{checksum}-{4 << 20}"']] * 64


def test_listing_of_long_keys_has_short_pages_and_every_key(limited_gateway):
    directory = make_dataset_path() + "".join("/" + letter * 250 for letter in "abcdefghijklmno")
    names = [f"{prefix}{index:03}" for prefix in ("a/a/a/", "a/a/b", "a/a/c/", "a/a/d") for index in range(2)]
    # The entries of the two enclosing directories exceed 1 MiB, so a/a is listed in several requests.
    names += [f"{prefix}{index:03}" for prefix in ("a/b", "c") for index in range(200)]
    with ThreadPoolExecutor(16) as pool:
        responses = pool.map(lambda name: limited_gateway.send_request("PUT", f"{directory}/{name}"), names)
        assert {response.status for response in responses} == {200}
    paginator = limited_gateway.create_boto3_client().get_paginator("list_objects_v2")
    pages = list(paginator.paginate(Bucket=BUCKET, Prefix=get_object_key(directory) + "/"))
    assert len(pages) == 2
    keys = [item["Key"] for page in pages for item in page["Contents"]]
    assert keys == [get_object_key(f"{directory}/{name}") for name in names]


def test_waits_for_directories_of_datasets_are_limited(create_cluster):
    cluster = create_cluster("--servers", 5, "--code", "2+3", "--shards", 2)
    gateway, dataset = Gateway.create_for_admin(cluster), make_dataset_path()
    cluster.cut_wan()
    cluster.put_bytes(dataset + "/a", b"x")
    with PausedTransfers(cluster) as transfers:
        connections = [transfers.open_connection(gateway.endpoint) for _ in range(66)]
        for connection, path in zip(connections, [f"/{BUCKET}"] * 65 + [dataset]):
            connection.sendall(gateway.format_header("GET", path + "?paldera-remote-safe"))
        statuses = [int(connection.recv(12)[9:]) for connection in connections]
    assert sorted(statuses[:-1]) == [200] * 64 + [503] and statuses[-1] == 200


def test_too_many_fields_or_parameters_are_refused(limited_gateway):
    header = b"GET / HTTP/1.1\r\n" + b"a:\r\n" * 600 + b"\r\n"
    assert limited_gateway.send_bytes(header).get_error() == (400, "RequestHeaderSectionTooLarge")
    assert limited_gateway.send_bytes(b"GET /?" + b"a&" * 600 + b" HTTP/1.1\r\n\r\n").get_error() == (400, "InvalidURI")
