"""A request field has the meaning that Amazon gives it, or the request is refused."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cli_helpers import list_paths, make_dataset_path
from s3_helpers import BUCKET, get_object_key, list_items


def start_upload(gateway, path, content):
    """Return the request target of a new upload with one part, and the body of its completion."""
    upload_id = gateway.send_request("POST", path + "?uploads=").find_texts("UploadId")[0]
    tag = gateway.send_request("PUT", f"{path}?partNumber=1&uploadId={upload_id}", content).headers["ETag"]
    part = f"<Part><PartNumber>1</PartNumber><ETag>{tag}</ETag></Part>"
    return f"{path}?uploadId={upload_id}", f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()


@pytest.mark.parametrize("encoded_name, expected", [("a+b", b"space"), ("a%20b", b"space"), ("a%2Bb", b"plus")])
def test_copy_source_is_form_encoded(plain_gateway, encoded_name, expected):
    gateway, dataset = plain_gateway, make_dataset_path()
    gateway.cluster.put_bytes(dataset + "/a b", b"space")
    gateway.cluster.put_bytes(dataset + "/a+b", b"plus")
    headers = {"x-amz-copy-source": f"{dataset}/{encoded_name}"}
    assert gateway.send_request("PUT", dataset + "/copy", headers=headers).status == 200
    assert gateway.cluster.get_bytes(dataset + "/copy") == expected


def test_conditions_that_are_not_evaluated_are_refused(plain_gateway):
    gateway, path = plain_gateway, make_dataset_path() + "/file"
    gateway.cluster.put_bytes(path, b"data")
    copy = {"x-amz-copy-source": path}
    responses = [
        gateway.send_request("DELETE", path, headers={"if-none-match": "*"}),
        gateway.send_request("DELETE", path, headers={"if-unmodified-since": "Sat, 01 Jan 2000 00:00:00 GMT"}),
        gateway.send_request("PUT", path + "?if-none-match=%2A", b"data"),
        gateway.send_request("PUT", path + "2?x-amz-copy-source-if-match=other", headers=copy),
    ]
    assert [response.status for response in responses] == [501] * 4
    assert list_paths(gateway.cluster, path.rpartition("/")[0]) == [path]


def test_conditional_directory_marker_has_implicit_parents(plain_gateway):
    gateway, dataset = plain_gateway, make_dataset_path()
    gateway.cluster.put_bytes(dataset + "/file", b"data")
    statuses = [gateway.send_request("PUT", dataset + "/a/b/", headers={"if-none-match": "*"}).status for _ in range(2)]
    assert statuses == [200, 412]
    assert gateway.send_request("DELETE", dataset + "/a/b/").status == 204
    assert list_paths(gateway.cluster, "-r", dataset) == [dataset + "/file"]


def test_only_empty_explicit_directories_are_listed_as_objects(plain_gateway):
    gateway, dataset = plain_gateway, make_dataset_path()
    client, prefix = gateway.create_boto3_client(), get_object_key(dataset) + "/"
    for name in ("a/", "a/empty/", "a/file", "b/", "c"):
        client.put_object(Bucket=BUCKET, Key=prefix + name)
    for page_size in (1, 1000):
        keys = list(list_items(client, "list_objects_v2", page_size, Prefix=prefix))
        assert keys == [prefix + name for name in ("a/empty/", "a/file", "b/", "c")]
    assert list(list_items(client, "list_objects_v2", 1, Prefix=prefix + "b/", Delimiter="/")) == [prefix + "b/"]
    assert not list(list_items(client, "list_objects_v2", 1, Prefix=prefix + "b/x"))


def test_multipart_copy_onto_itself_replaces_the_content_type(plain_gateway):
    client = plain_gateway.create_boto3_client()
    name = {"Bucket": BUCKET, "Key": get_object_key(make_dataset_path()) + "/file"}
    client.put_object(**name, Body=b"data", ContentType="text/plain")
    upload = {**name, "UploadId": client.create_multipart_upload(**name, ContentType="text/csv")["UploadId"]}
    tag = client.upload_part_copy(**upload, PartNumber=1, CopySource=name)["CopyPartResult"]["ETag"]
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": tag}]})
    assert client.head_object(**name)["ContentType"] == "text/csv"


def test_concurrent_abort_and_completion_do_not_both_succeed(plain_gateway):
    gateway, dataset = plain_gateway, make_dataset_path()
    with ThreadPoolExecutor(1) as executor:
        for index in range(40):
            path = f"{dataset}/{index}"
            target, body = start_upload(gateway, path, b"x" * (index % 2))
            completion = executor.submit(gateway.send_request, "POST", target, body)
            abort_status = gateway.select_server(index=1).send_request("DELETE", target).status
            outcome = (completion.result().status == 200, gateway.send_request("HEAD", path).status, abort_status)
            assert outcome in ((True, 200, 404), (False, 404, 204))


@pytest.mark.parametrize(
    "ranges, expected_content",
    [(["0-1", "2-3"], None), (["2-3", "0-1"], b"cdab"), (["0-1"], b"ab"), ([None], b"abcd")],
)
def test_multipart_self_copy_needs_metadata_only_for_all_ranges_in_order(plain_gateway, ranges, expected_content):
    client, dataset = plain_gateway.create_boto3_client(), make_dataset_path()
    plain_gateway.cluster.run_command("stage", dataset)
    name = {"Bucket": BUCKET, "Key": get_object_key(dataset) + "/file"}
    client.put_object(**name, Body=b"abcd")
    upload, parts = {**name, "UploadId": client.create_multipart_upload(**name)["UploadId"]}, []
    for number, byte_range in enumerate(ranges, 1):
        options = {"CopySourceRange": f"bytes={byte_range}"} if byte_range else {}
        response = client.upload_part_copy(**upload, PartNumber=number, CopySource=name, **options)
        parts.append({"PartNumber": number, "ETag": response["CopyPartResult"]["ETag"]})
    if expected_content:
        client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    else:
        with pytest.raises(client.exceptions.ClientError, match="onto itself"):
            client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert client.get_object(**name)["Body"].read() == (expected_content or b"abcd")
    assert "Uploads" not in client.list_multipart_uploads(Bucket=BUCKET, Prefix=name["Key"])
