"""Every listed key leads back to its entry, also if the name is not UTF-8. A key with an escape is read-only."""

import os
import urllib.parse

import pytest

import paldera
from cli_helpers import make_dataset_path, read_files
from local_cluster import run_paldera
from s3_helpers import BUCKET, ProgramRunner, get_error, get_object_key, list_items

# In the order of the names, and of the keys.
KEYS_BY_NAME = {
    b"5\xb5m/frame": "5\U000106b5m/frame",
    b"m\xfcller_1": "m\U000106fcller_1",
    b"m\xfcller_2": "m\U000106fcller_2",
    "private\uefb5".encode(): "private\uefb5",
    "replaced\ufffd".encode(): "replaced\ufffd",
    "script\U000106b5".encode(): "script\U000106f0\U00010690\U0001069a\U000106b5",
}


def put_names(gateway, directory, names):
    """Return a new dataset in which each file holds its name."""
    dataset = make_dataset_path()
    for name in names:
        path = directory / os.fsdecode(name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(name)
    gateway.cluster.run_command("put", "-r", directory, dataset)
    return dataset


def get_stored_files(gateway, dataset, output_directory):
    run_paldera("get", "-r", dataset, output_directory, environment=gateway.get_paldera_environment())
    return {os.fsencode(name): content for name, content in read_files(output_directory).items()}


def run_sync(runner, client_name, source, destination, succeeds):
    """Run a sync that deletes. A string is a store path, and a Path is local."""
    prefix = "store:" if client_name.startswith("rclone") else "s3://"
    source_url, destination_url = (
        prefix + path[1:] if isinstance(path, str) else str(path) for path in (source, destination)
    )
    if client_name == "aws":
        runner.run_aws_command("s3", "sync", "--delete", source_url, destination_url, succeeds=succeeds)
    elif client_name == "s5cmd":
        pattern = source_url + ("/*" if isinstance(source, str) else "/")
        arguments = ("--endpoint-url", runner.gateway.endpoint, "sync", "--delete", pattern, destination_url + "/")
        runner.run_program("s5cmd", *arguments, succeeds=succeeds)
    else:
        options = client_name.split()[1:]
        runner.run_rclone_command("sync", *options, source_url, destination_url, succeeds=succeeds)


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_listed_keys_can_be_read_and_copied(plain_gateway, tmp_path, operation):
    dataset, copy = put_names(plain_gateway, tmp_path / "source", KEYS_BY_NAME), make_dataset_path()
    client, root = plain_gateway.create_boto3_client(), get_object_key(dataset) + "/"
    keys = [root + key for key in KEYS_BY_NAME.values()]
    assert list(list_items(client, operation, 1, Prefix=root)) == keys
    assert list(list_items(client, operation, 1, Prefix=root + "m\U000106fc")) == keys[1:3]
    for name, key in KEYS_BY_NAME.items():
        assert client.get_object(Bucket=BUCKET, Key=root + key)["Body"].read() == name
        source = {"Bucket": BUCKET, "Key": root + key}
        client.copy_object(Bucket=BUCKET, Key=f"{get_object_key(copy)}/{name.hex()}", CopySource=source)
    expected_files = {name.hex().encode(): name for name in KEYS_BY_NAME}
    assert get_stored_files(plain_gateway, copy, tmp_path / "copy") == expected_files


def test_escaped_keys_change_no_entry(plain_gateway, tmp_path):
    dataset = put_names(plain_gateway, tmp_path / "source", KEYS_BY_NAME)
    client, root = plain_gateway.create_boto3_client(), get_object_key(dataset) + "/"
    escaped_keys = {name: root + key for name, key in KEYS_BY_NAME.items() if name != key.encode()}
    for key in (*escaped_keys.values(), root + "5\U000106b5m/", root + "new\U000106b5"):
        for operation in (client.delete_object, client.put_object, client.create_multipart_upload):
            assert get_error(operation, Bucket=BUCKET, Key=key) == (400, "InvalidArgument")
    objects = [{"Key": root + key} for key in KEYS_BY_NAME.values()]
    errors = client.delete_objects(Bucket=BUCKET, Delete={"Objects": objects})["Errors"]
    assert [error["Key"] for error in errors] == list(escaped_keys.values())
    assert get_stored_files(plain_gateway, dataset, tmp_path / "copy") == {name: name for name in escaped_keys}


def test_rclone_downloads_every_name(plain_gateway, rclone_directory, tmp_path):
    names = [*KEYS_BY_NAME, b"control\x01/frame"]
    dataset = put_names(plain_gateway, tmp_path / "source", names)
    runner = ProgramRunner(plain_gateway, rclone_directory, tmp_path)
    runner.run_rclone_command("copy", "--s3-list-chunk=1", f"store:{dataset[1:]}", tmp_path / "download")
    assert sorted(read_files(tmp_path / "download").values()) == sorted(names)


@pytest.mark.parametrize("client_name", ["aws", "s5cmd", "rclone"])
def test_sync_downloads_escaped_keys(plain_gateway, current_clients, tmp_path, client_name):
    names = [name for name, key in KEYS_BY_NAME.items() if name != key.encode()]
    dataset = put_names(plain_gateway, tmp_path / "source", names)
    run_sync(ProgramRunner(plain_gateway, current_clients, tmp_path), client_name, dataset, tmp_path / "copy", True)
    assert read_files(tmp_path / "copy") == {KEYS_BY_NAME[name]: name for name in names}


@pytest.mark.parametrize("client_name", ["aws", "rclone", "rclone --s3-provider=Minio"])
@pytest.mark.parametrize("name", [b"5\xb5m/frame", "script\U00010601".encode()])
def test_sync_of_an_unchanged_tree_keeps_its_names(plain_gateway, current_clients, tmp_path, client_name, name):
    dataset = put_names(plain_gateway, tmp_path / "source", [name])
    runner = ProgramRunner(plain_gateway, current_clients, tmp_path)
    run_sync(runner, client_name, tmp_path / "source", dataset, succeeds=False)
    assert get_stored_files(plain_gateway, dataset, tmp_path / "copy")[name] == name


def test_rclone_sync_does_not_delete_a_file_under_its_listed_key(plain_gateway, current_clients, tmp_path):
    dataset = put_names(plain_gateway, tmp_path / "source", [b"control\x01"])
    runner = ProgramRunner(plain_gateway, current_clients, tmp_path)
    runner.run_rclone_command("sync", tmp_path / "source", f"store:{dataset[1:]}", succeeds=False)
    assert list(get_stored_files(plain_gateway, dataset, tmp_path / "copy")) == [b"control\x01"]


@pytest.mark.parametrize("name", ["a\U0001062fb", "\U00010600", "\U000106c3\U000106a9"])
def test_upload_is_refused_for_a_key_that_would_not_be_listed(plain_gateway, name):
    assert plain_gateway.send_request("PUT", f"{make_dataset_path()}/{urllib.parse.quote(name)}").status == 400


def test_name_itself_can_be_uploaded_and_deleted(plain_gateway):
    path = make_dataset_path() + "/5%B5m%01"
    statuses = [plain_gateway.send_request(method, path).status for method in ("PUT", "GET", "DELETE", "GET")]
    assert statuses == [200, 200, 204, 404]


def test_recursive_listing_is_refused_if_escapes_reorder_its_keys(plain_gateway, tmp_path):
    dataset = put_names(plain_gateway, tmp_path, [b"\xb5", "µ".encode()])
    client, root = plain_gateway.create_boto3_client(), get_object_key(dataset) + "/"
    for page_size in (1, 1000):
        assert get_error(client.list_objects_v2, Bucket=BUCKET, Prefix=root, MaxKeys=page_size)[0] == 409
    assert list(list_items(client, "list_objects_v2", 1, Prefix=root, Delimiter="/")) == [
        root + "\U000106b5",
        root + "µ",
    ]
    # The byte 0xC2 also starts the second name.
    assert not list(list_items(client, "list_objects_v2", 1, Prefix=root + "\U000106c2"))


def test_urls_of_events_name_their_files(gateway, tmp_path):
    dataset, connection = put_names(gateway, tmp_path, KEYS_BY_NAME), gateway.get_connection()
    gateway.cluster.run_command("finish", dataset)
    urls = {event.url for event in paldera.follow(dataset, connection=connection) if event.type == "file"}
    assert urls == {f"s3:/{dataset}/{key}" for key in KEYS_BY_NAME.values()}
    for url in urls:
        paldera.wait_until_remote_safe(url, connection=connection)
