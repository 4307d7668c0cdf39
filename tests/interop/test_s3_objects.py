"""Objects, listings and multipart uploads through boto3."""

import base64
import hashlib
import random
import time
import zlib

import pytest

from cli_helpers import make_dataset_path
from local_mount import open_mount
from mount_helpers import requires_fuse
from s3_helpers import BUCKET, get_error, get_object_key, list_items, make_colliding_content


def encode_crc32(content):
    return base64.b64encode(zlib.crc32(content).to_bytes(4, "big")).decode()


def test_put_is_a_close_that_can_be_repeated_but_not_changed(gateway):
    client, path = gateway.create_boto3_client(), make_dataset_path() + "/frame"
    name = {"Bucket": BUCKET, "Key": get_object_key(path)}
    content = random.randbytes(3_000_001)
    first = client.put_object(**name, Body=content, Metadata={"run": "7"}, ContentType="a/b", ChecksumAlgorithm="CRC32")
    assert gateway.cluster.get_bytes(path) == content
    assert client.put_object(**name, Body=content)["ETag"] == first["ETag"]
    assert get_error(client.put_object, **name, Body=b"other") == (409, "ObjectAlreadyExists")
    assert gateway.send_request("PUT", path, content, {"if-none-match": "*"}).status == 412
    assert gateway.send_request("PUT", path + "2", b"new", {"if-none-match": "*"}).status == 200
    stored = client.get_object(**name, ChecksumMode="ENABLED")
    assert (stored["Metadata"], stored["ContentType"]) == ({"run": "7"}, "a/b")
    assert (stored["Body"].read(), stored["ChecksumCRC32"]) == (content, encode_crc32(content))
    assert gateway.cluster.run_json_command("stat", path)["checksum"] in first["ETag"]


def test_ranges_and_conditions(gateway):
    path, content = make_dataset_path() + "/frame", random.randbytes(1000)
    tag = gateway.send_request("PUT", path, content, {"x-amz-checksum-crc32": encode_crc32(content)}).headers["ETag"]
    for text, expected in (
        ("0-0", content[:1]),
        ("990-5000", content[990:]),
        ("-5", content[-5:]),
        ("7-", content[7:]),
    ):
        response = gateway.send_request(
            "GET", path, headers={"range": f"bytes={text}", "x-amz-checksum-mode": "ENABLED"}
        )
        assert (response.status, response.body, response.headers["x-amz-checksum-crc32"]) == (206, expected, None)
    for name, value, status in (
        ("range", "bytes=1000-", 416),
        ("if-match", tag, 200),
        ("if-match", '"0-1"', 412),
        ("if-none-match", tag, 304),
        ("if-modified-since", "Fri, 01 Jan 2100 00:00:00 GMT", 304),
        ("if-unmodified-since", "Sat, 01 Jan 2000 00:00:00 GMT", 412),
    ):
        assert gateway.send_request("GET", path + "?x-id=GetObject", headers={name: value}).status == status, name


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_listings_equal_a_model_for_every_prefix_delimiter_and_page_size(gateway, operation):
    client, root = gateway.create_boto3_client(), get_object_key(make_dataset_path()).removesuffix("scan")
    names = ["a", "a.b/c", "d/e/f-1", "d/e/f-2", "d/e.x", "d/e0", "d/g h+i%2F&<é>", "d-/x", "z/\n\x01"]
    keys = sorted(root + name for name in names)
    for key in keys:
        client.put_object(Bucket=BUCKET, Key=key, Body=b"")
    for prefix in (root + suffix for suffix in ("", "d", "d/", "d/e", "d/e/f-", "a/", "missing/", "d//")):
        for delimiter in ("", "/", "-"):
            parts = [key[len(prefix) :].partition(delimiter or "\0") for key in keys if key.startswith(prefix)]
            expected = sorted({prefix + head + separator for head, separator, _ in parts})
            for page_size in (1, 1000):
                assert list(list_items(client, operation, page_size, Prefix=prefix, Delimiter=delimiter)) == expected
    start = {"Marker" if operation == "list_objects" else "StartAfter": root + "d/e/f"}
    assert list(list_items(client, operation, 2, Prefix=root, **start)) == [key for key in keys if key > root + "d/e/f"]
    plain_keys = gateway.send_request("GET", f"/{BUCKET}?prefix={root[:-1]}").find_texts("Key")
    assert plain_keys == [key.replace("\x01", "\U00010601") for key in keys]


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_all_pages_show_the_dataset_at_one_sequence_number(gateway, operation):
    client, dataset = gateway.create_boto3_client(), make_dataset_path()
    keys = [f"{get_object_key(dataset)}/{name}" for name in ("a/1", "a/2", "b/1", "c")]
    for key in keys:
        client.put_object(Bucket=BUCKET, Key=key, Body=b"")
    items = list_items(client, operation, 1, Prefix=get_object_key(dataset))
    first_key = next(items)
    client.put_object(Bucket=BUCKET, Key=get_object_key(dataset) + "/b/0", Body=b"")
    client.delete_object(Bucket=BUCKET, Key=keys[3])
    gateway.cluster.run_command("mv", dataset + "/a", dataset + "/z")
    assert [first_key, *items] == keys


def test_multipart_upload_continues_at_any_gateway(gateway):
    clients = [gateway.select_server(index=index).create_boto3_client() for index in range(3)]
    path, contents = make_dataset_path() + "/large", [random.randbytes(size) for size in (3_000_001, 70_000, 5)]
    name = {"Bucket": BUCKET, "Key": get_object_key(path)}
    upload = {**name, "UploadId": clients[0].create_multipart_upload(**name, Metadata={"run": "7"})["UploadId"]}
    clients[0].upload_part(**upload, PartNumber=2, Body=b"replaced")
    parts = []
    for number, (client, content) in enumerate(zip(clients, contents), 1):
        part = client.upload_part(**upload, PartNumber=number, Body=content, ChecksumAlgorithm="CRC32")
        parts.append({"PartNumber": number, "ETag": part["ETag"], "ChecksumCRC32": part["ChecksumCRC32"]})
    listed_parts = [(part["Size"], part["ChecksumCRC32"]) for part in clients[1].list_parts(**upload)["Parts"]]
    assert listed_parts == [(len(content), encode_crc32(content)) for content in contents]
    assert get_error(clients[1].head_object, **name)[0] == 404
    complete = clients[2].complete_multipart_upload
    for wrong_parts, code in ((parts[::-1], "InvalidPartOrder"), ([{**parts[0], "PartNumber": 9}], "InvalidPart")):
        assert get_error(complete, **upload, MultipartUpload={"Parts": wrong_parts}) == (400, code)
    upload["MultipartUpload"] = {"Parts": parts}
    assert get_error(complete, **upload, ChecksumCRC32=encode_crc32(b"other")) == (400, "BadDigest")
    tags = {complete(**upload, ChecksumCRC32=encode_crc32(b"".join(contents)))["ETag"] for _ in range(2)}
    assert gateway.cluster.get_bytes(path) == b"".join(contents)
    stored = clients[0].head_object(**name)
    assert ({stored["ETag"]}, stored["Metadata"]) == (tags, {"run": "7"})


def test_repeated_upload_may_have_other_parts_but_not_other_bytes(gateway):
    client, path = gateway.create_boto3_client(), make_dataset_path() + "/large"
    name = {"Bucket": BUCKET, "Key": get_object_key(path)}
    content = random.randbytes(11_000_000)

    def upload_parts(*contents):
        upload = {**name, "UploadId": client.create_multipart_upload(**name)["UploadId"]}
        parts = [
            {"PartNumber": number, "ETag": client.upload_part(**upload, PartNumber=number, Body=part)["ETag"]}
            for number, part in enumerate(contents, 1)
        ]
        return client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})["ETag"]

    tag = upload_parts(content[:3_000_001], content[3_000_001:])
    assert upload_parts(content[:70_000], b"", content[70_000:]) == tag
    assert client.put_object(**name, Body=content)["ETag"] == tag
    other_tail = make_colliding_content(content)[-9:]
    assert get_error(lambda: upload_parts(content[:-9], other_tail)) == (409, "ObjectAlreadyExists")
    assert gateway.cluster.get_bytes(path) == content


def test_aborted_upload_stores_nothing_and_belongs_to_its_key(gateway):
    client, dataset = gateway.create_boto3_client(), make_dataset_path()
    name = {"Bucket": BUCKET, "Key": get_object_key(dataset) + "/large"}
    upload = {**name, "UploadId": client.create_multipart_upload(**name)["UploadId"]}
    part = {"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]}
    other_client = gateway.create_key("--write", dataset).create_boto3_client()
    assert get_error(other_client.abort_multipart_upload, **upload) == (404, "NoSuchUpload")
    client.abort_multipart_upload(**upload)
    assert get_error(client.upload_part, **upload, PartNumber=2, Body=b"late") == (404, "NoSuchUpload")
    assert get_error(client.complete_multipart_upload, **upload, MultipartUpload={"Parts": [part]})[0] == 404
    assert get_error(client.head_object, **name)[0] == 404


def test_upload_listing_pages_through_the_uploads_of_its_key(gateway):
    root = get_object_key(make_dataset_path()).removesuffix("scan")
    client, other = (gateway.create_key("--write", f"/{BUCKET}/{root[:-1]}").create_boto3_client() for _ in range(2))
    keys = [root + name for name in ("a/1", "a/1", "a/2 &", "b/1", "c/d/1", "e")]
    uploads = sorted((key, client.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"]) for key in keys)
    client.upload_part(Bucket=BUCKET, Key=uploads[0][0], UploadId=uploads[0][1], PartNumber=1, Body=b"")
    other.create_multipart_upload(Bucket=BUCKET, Key=root + "a/other")

    def list_uploads(page_size, **options):
        paginator = client.get_paginator("list_multipart_uploads")
        for page in paginator.paginate(Bucket=BUCKET, PaginationConfig={"PageSize": page_size}, **options):
            yield from (item["Prefix"] for item in page.get("CommonPrefixes", []))
            yield from ((item["Key"], item["UploadId"]) for item in page.get("Uploads", []))

    for page_size in (1, 1000):
        assert list(list_uploads(page_size)) == uploads
        assert list(list_uploads(page_size, Prefix=root + "a/1")) == uploads[:2]
        expected = [root + "a/", root + "b/", root + "c/", uploads[-1]]
        assert list(list_uploads(page_size, Prefix=root, Delimiter="/")) == expected
    for key, upload_id in list_uploads(1):
        client.abort_multipart_upload(Bucket=BUCKET, Key=key, UploadId=upload_id)
    assert list(list_uploads(1000)) == []


def test_copy_has_a_checksum_and_a_part_range_is_not_clamped(gateway):
    client, dataset = gateway.create_boto3_client(), make_dataset_path()
    source = {"Bucket": BUCKET, "Key": get_object_key(dataset) + "/source"}
    client.put_object(**source, Body=b"content", ChecksumAlgorithm="CRC32")
    sha1 = base64.b64encode(hashlib.sha1(b"content").digest()).decode()
    for name, value, options in (
        ("CRC32", encode_crc32(b"content"), {}),
        ("SHA1", sha1, {"ChecksumAlgorithm": "SHA1"}),
    ):
        target = {"Bucket": BUCKET, "Key": f"{get_object_key(dataset)}/{name}"}
        client.copy_object(**target, CopySource=source, **options)
        assert client.head_object(**target, ChecksumMode="ENABLED")["Checksum" + name] == value
    target = {"Bucket": BUCKET, "Key": get_object_key(dataset) + "/parts"}
    part = {**target, "UploadId": client.create_multipart_upload(**target)["UploadId"], "PartNumber": 1}
    for text in ("bytes=0-7", "bytes=7-8", "bytes=1-", "bytes=-2"):
        error = get_error(client.upload_part_copy, **part, CopySource=source, CopySourceRange=text)
        assert error == (400, "InvalidArgument"), text
    response = gateway.send_request("PUT", dataset + "/unchecked", b"x", {"x-amz-sdk-checksum-algorithm": "CRC32"})
    assert response.get_error() == (400, "InvalidRequest") and response.headers["Date"].endswith(" GMT")


def test_bucket_listing_continues_at_its_token(gateway):
    prefix = "b" + random.randbytes(4).hex()
    names = [prefix + suffix for suffix in "abc"]
    for name in names:
        gateway.send_request("PUT", "/" + name)
    first_page = gateway.send_request("GET", f"/?max-buckets=2&prefix={prefix}")
    (token,) = first_page.find_texts("ContinuationToken")
    last_page = gateway.send_request("GET", f"/?continuation-token={token}&max-buckets=2&prefix={prefix}")
    assert [page.find_texts("Name") for page in (first_page, last_page)] == [names[:2], names[2:]]
    assert last_page.find_texts("ContinuationToken") == []


def test_copy_keeps_or_replaces_metadata(gateway):
    client, prefix = gateway.create_boto3_client(), get_object_key(make_dataset_path())
    source, content = {"Bucket": BUCKET, "Key": prefix + "/a b"}, random.randbytes(9_000_000)
    digest = base64.b64encode(hashlib.md5(content).digest()).decode()
    client.put_object(**source, Body=content, Metadata={"run": "7"}, ContentMD5=digest)
    client.copy_object(Bucket=BUCKET, Key=prefix + "/whole", CopySource=source)
    client.copy(source, BUCKET, prefix + "/parts")
    client.copy_object(**source, CopySource=source, MetadataDirective="REPLACE", Metadata={"mtime": "1"})
    assert client.head_object(Bucket=BUCKET, Key=prefix + "/whole")["Metadata"] == {"run": "7"}
    assert client.head_object(**source)["Metadata"] == {"mtime": "1"}
    for name in ("whole", "parts"):
        assert gateway.cluster.get_bytes(f"/{BUCKET}/{prefix}/{name}") == content


def test_buckets_directories_and_deletion(gateway):
    client, bucket = gateway.create_boto3_client(), "b" + random.randbytes(4).hex()
    assert get_error(client.list_objects_v2, Bucket=bucket) == (404, "NoSuchBucket")
    assert get_error(client.get_object, Bucket=bucket, Key="a") == (404, "NoSuchBucket")
    client.create_bucket(Bucket=bucket)
    client.head_bucket(Bucket=bucket)
    assert bucket in [item["Name"] for item in client.list_buckets()["Buckets"]]
    for key in ("directory/", "a", "b", "p/scan/d/c"):
        client.put_object(Bucket=bucket, Key=key, Body=b"")
    assert client.head_object(Bucket=bucket, Key="directory/")["ContentLength"] == 0
    assert get_error(client.get_object, Bucket=bucket, Key="directory") == (404, "NoSuchKey")
    assert get_error(client.delete_bucket, Bucket=bucket) == (409, "BucketNotEmpty")
    client.delete_object(Bucket=bucket, Key="a")
    keys = ["a", "b", "directory/", "p/scan/d/c", "../b"]
    result = client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys]})
    assert [item["Key"] for item in result["Deleted"] + result["Errors"]] == keys and len(result["Errors"]) == 1
    client.delete_bucket(Bucket=bucket)
    assert get_error(client.head_bucket, Bucket=bucket)[0] == 404


@requires_fuse
def test_mount_and_gateway_read_the_files_of_each_other(gateway):
    dataset, content = make_dataset_path(), random.randbytes(6_000_001)
    tag = gateway.send_request("PUT", dataset + "/uploaded", content).headers["ETag"]
    with open_mount(gateway.cluster) as mount:
        assert mount.get_path(dataset + "/uploaded").read_bytes() == content
        mount.get_path(dataset + "/written").write_bytes(content)
        response = gateway.send_request("GET", dataset + "/written")
    assert (response.body, response.headers["ETag"].split("-")[:2]) == (content, tag.split("-")[:2])


def test_last_modified_advances_when_an_older_file_takes_a_name(gateway):
    client, dataset = gateway.create_boto3_client(), make_dataset_path()
    names = ("file", "directory/sub/file", "restored")
    for name in ("old file", "old directory/sub/file", "old", "unchanged/file"):
        gateway.cluster.put_bytes(f"{dataset}/{name}", b"older")
    gateway.cluster.run_command("mv", f"{dataset}/old", f"{dataset}/restored")
    gateway.cluster.run_command("rm", f"{dataset}/restored")
    gateway.cluster.put_bytes(f"{dataset}/newer", b"newer")
    condition = {"if-modified-since": gateway.send_request("HEAD", f"{dataset}/newer").headers["Last-Modified"]}
    time.sleep(1.1)  # HTTP dates have whole seconds.
    for name in ("file", "directory"):
        gateway.cluster.run_command("mv", f"{dataset}/old {name}", f"{dataset}/{name}")
    gateway.cluster.run_command("restore", f"{dataset}/restored")

    assert gateway.send_request("GET", f"{dataset}/unchanged/file", headers=condition).status == 304
    listing = client.list_objects_v2(Bucket=BUCKET, Prefix=get_object_key(dataset) + "/")["Contents"]
    listed_times = {item["Key"]: item["LastModified"] for item in listing}
    for path in (f"{dataset}/{name}" for name in names):
        assert gateway.send_request("GET", path, headers=condition).status == 200, path
        key = get_object_key(path)
        assert listed_times[key] == client.head_object(Bucket=BUCKET, Key=key)["LastModified"]
