"""Equal sizes and checksums never pass for equal bytes: MD5 digests, entity tags and repeated completions."""

import base64
import hashlib
import random

import pytest

import paldera
from cli_helpers import make_dataset_path, read_files, write_files
from local_cluster import wait_until
from s3_helpers import BUCKET, ProgramRunner, get_error, get_object_key, make_colliding_content

MD5_FIELD = "x-amz-meta-md5chksum"
MD5_REQUEST = {"x-paldera-md5": "1", "accept": "*/*"}


def encode_md5(content):
    return base64.b64encode(hashlib.md5(content).digest()).decode()


def test_rclone_tells_other_bytes_of_equal_size_at_both_sites(gateway, rclone_directory, tmp_path):
    dataset = make_dataset_path()
    remote, source = "store:" + dataset[1:], tmp_path / "source"
    key = gateway.create_key("--read", dataset, "--write", dataset)
    primary = ProgramRunner(key, rclone_directory, tmp_path)
    north = ProgramRunner(key.select_server("north").wait_until_key_is_known(), rclone_directory, tmp_path)
    contents = {"single": random.randbytes(1000), "parts": random.randbytes(6_000_000), "empty": b""}
    primary.run_rclone_command("copy", "--s3-upload-cutoff=5M", write_files(source, contents), remote)
    contents["native"] = random.randbytes(3_000_001)
    gateway.cluster.put_bytes(dataset + "/native", contents["native"])
    paldera.wait_until_remote_safe(dataset, connection=gateway.get_connection())
    expected_lines = {f"{hashlib.md5(content).hexdigest()}  {name}" for name, content in contents.items()}
    for runner in (primary, north):
        assert set(runner.run_rclone_command("md5sum", remote).decode().splitlines()) == expected_lines
        runner.run_rclone_command("check", write_files(source, contents), remote)

    retakes = {name: make_colliding_content(content) for name, content in contents.items() if content}
    write_files(source, retakes)
    for runner in (primary, north):
        differing_names = runner.run_rclone_command("check", "--differ=-", source, remote, succeeds=False)
        assert set(differing_names.decode().split()) == set(retakes)
    primary.run_rclone_command("move", "--checksum", source, remote, succeeds=False)
    assert read_files(source) == retakes


@pytest.mark.parametrize("site", ["primary", "north"])
def test_md5_is_computed_on_request_and_recorded_without_an_event(gateway, site):
    dataset, content = make_dataset_path(), random.randbytes(5_000_000)
    path = dataset + "/frame"
    tag = gateway.send_request("PUT", path, content, {MD5_FIELD: encode_md5(b"unverified")}).headers["ETag"]
    paldera.wait_until_remote_safe(path, connection=gateway.get_connection())
    first, second = (gateway.select_server(site, index) for index in range(2))
    assert first.send_request("HEAD", path, headers={"accept": "*/*"}).headers[MD5_FIELD] is None
    assert first.send_request("GET", path, headers=MD5_REQUEST).headers[MD5_FIELD] is None
    assert first.send_request("HEAD", path, headers=MD5_REQUEST).headers.get_all(MD5_FIELD) == [encode_md5(content)]
    # A GET never computes the digest, so the other gateway has it from the shard.
    wait_until(lambda: second.send_request("GET", path).headers[MD5_FIELD], "the MD5 is recorded")
    headers = second.send_request("HEAD", path).headers
    assert (headers[MD5_FIELD], headers["ETag"]) == (encode_md5(content), tag)
    following = gateway.send_request("PUT", dataset + "/following", b"")
    assert int(following.headers["x-paldera-sequence"]) == int(headers["x-paldera-sequence"]) + 1


def test_conditions_tell_a_recreated_name_with_a_colliding_checksum(plain_gateway):
    gateway, dataset, content = plain_gateway, make_dataset_path(), random.randbytes(1000)
    path, retake = dataset + "/frame", make_colliding_content(content)
    old = gateway.send_request("PUT", path, content, {"content-md5": encode_md5(content), **MD5_REQUEST}).headers
    gateway.send_request("DELETE", path)
    new = gateway.send_request("PUT", path, retake).headers
    assert new["x-paldera-checksum"] == old["x-paldera-checksum"]
    for headers, status in (
        ({"if-match": old["ETag"]}, 412),
        ({"if-none-match": old["ETag"]}, 200),
        ({"if-range": old["ETag"], "range": "bytes=995-"}, 200),
        ({"if-range": new["ETag"], "range": "bytes=995-"}, 206),
    ):
        assert gateway.send_request("GET", path, headers=headers).status == status, headers
    copy_headers = {"x-amz-copy-source": path, "x-amz-copy-source-if-match": old["ETag"]}
    assert gateway.send_request("PUT", dataset + "/copy", headers=copy_headers).status == 412
    assert gateway.send_request("HEAD", path, headers=MD5_REQUEST).headers[MD5_FIELD] == encode_md5(retake)


def test_put_and_copy_refuse_colliding_bytes(plain_gateway):
    gateway, dataset, content = plain_gateway, make_dataset_path(), random.randbytes(1000)
    gateway.send_request("PUT", dataset + "/first", content)
    gateway.send_request("PUT", dataset + "/second", make_colliding_content(content))
    assert gateway.send_request("PUT", dataset + "/second", content).status == 409
    assert (
        gateway.send_request("PUT", dataset + "/second", headers={"x-amz-copy-source": dataset + "/first"}).status
        == 409
    )


def test_completion_takes_the_newest_part_and_repeats_only_for_its_own_upload(plain_gateway):
    client, path, content = plain_gateway.create_boto3_client(), make_dataset_path() + "/large", random.randbytes(1000)
    name = {"Bucket": BUCKET, "Key": get_object_key(path)}

    def upload_part(*attempts):
        upload = {**name, "UploadId": client.create_multipart_upload(**name)["UploadId"]}
        (tag,) = {client.upload_part(**upload, PartNumber=1, Body=attempt)["ETag"] for attempt in attempts}
        return upload, {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": tag}]}}

    tags = set()
    for upload, parts in (upload_part(make_colliding_content(content), content), upload_part(content)):
        tags |= {client.complete_multipart_upload(**upload, **parts)["ETag"] for _ in range(2)}
        assert plain_gateway.cluster.get_bytes(path) == content
    assert len(tags) == 1 and "Uploads" not in client.list_multipart_uploads(Bucket=BUCKET, Prefix=name["Key"])
    upload, parts = upload_part(make_colliding_content(content))
    client.abort_multipart_upload(**upload)
    assert get_error(client.complete_multipart_upload, **upload, **parts) == (404, "NoSuchUpload")


@pytest.mark.parametrize("user_agent", ["", "Mozilla/5.0"])
def test_rclone_gets_the_md5_with_any_user_agent(plain_gateway, rclone_directory, user_agent, tmp_path):
    path = make_dataset_path() + "/file"
    plain_gateway.cluster.put_bytes(path, b"take 1")
    runner = ProgramRunner(plain_gateway, rclone_directory, tmp_path)
    output = runner.run_rclone_command("md5sum", "--user-agent", user_agent, "store:" + path[1:])
    assert output.decode().split() == [hashlib.md5(b"take 1").hexdigest(), "file"]


@pytest.mark.parametrize("fields", [{"user-agent": "Boto3/1.26 Botocore/1.29"}, {"user-agent": "x", "accept": "*/*"}])
def test_other_clients_cause_no_md5_computation(gateway, fields):
    path = make_dataset_path() + "/file"
    gateway.cluster.put_bytes(path, b"data")
    assert gateway.send_request("HEAD", path, headers=fields).headers[MD5_FIELD] is None
