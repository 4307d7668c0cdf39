"""Every listed key leads back to its entry, also if the name is not UTF-8."""

import os
import urllib.parse

import pytest

import paldera
from cli_helpers import make_dataset_path, read_files
from local_cluster import run_paldera
from s3_helpers import BUCKET, ProgramRunner, get_error, get_object_key, list_items

# In the order of the names, and of the keys.
KEYS_BY_NAME = {
    b"5\xb5m/frame": "5\uefb5m/frame",
    b"m\xfcller_1": "m\ueffcller_1",
    b"m\xfcller_2": "m\ueffcller_2",
    "private\uefb5".encode(): "private\uefee\uefbe\uefb5",
    "replaced\ufffd".encode(): "replaced\ufffd",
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


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_listed_keys_can_be_read_copied_and_deleted(plain_gateway, tmp_path, operation):
    dataset, copy = put_names(plain_gateway, tmp_path / "source", KEYS_BY_NAME), make_dataset_path()
    client, root = plain_gateway.create_boto3_client(), get_object_key(dataset) + "/"
    keys = [root + key for key in KEYS_BY_NAME.values()]
    assert list(list_items(client, operation, 1, Prefix=root)) == keys
    assert list(list_items(client, operation, 1, Prefix=root + "m\ueffc")) == keys[1:3]
    for name, key in KEYS_BY_NAME.items():
        assert client.get_object(Bucket=BUCKET, Key=root + key)["Body"].read() == name
        source = {"Bucket": BUCKET, "Key": root + key}
        client.copy_object(Bucket=BUCKET, Key=f"{get_object_key(copy)}/{key}", CopySource=source)
    assert get_stored_files(plain_gateway, copy, tmp_path / "copy") == {name: name for name in KEYS_BY_NAME}
    client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]})
    assert list(list_items(client, operation, 1000, Prefix=root)) == [root + "5\uefb5m/"]


def test_rclone_restores_the_names_that_it_has_downloaded(plain_gateway, rclone_directory, tmp_path):
    names = [*KEYS_BY_NAME, b"control\x01/frame"]
    dataset, copy = put_names(plain_gateway, tmp_path / "source", names), make_dataset_path()
    runner = ProgramRunner(plain_gateway, rclone_directory, tmp_path)
    runner.run_rclone_command("copy", "--s3-list-chunk=1", f"store:{dataset[1:]}", tmp_path / "download")
    runner.run_rclone_command("copy", tmp_path / "download", f"store:{copy[1:]}")
    assert get_stored_files(plain_gateway, copy, tmp_path / "copy") == {name: name for name in names}


def test_rclone_sync_does_not_delete_a_file_under_its_listed_key(plain_gateway, current_clients, tmp_path):
    dataset = put_names(plain_gateway, tmp_path / "source", [b"control\x01"])
    runner = ProgramRunner(plain_gateway, current_clients, tmp_path)
    runner.run_rclone_command("sync", tmp_path / "source", f"store:{dataset[1:]}", succeeds=False)
    assert list(get_stored_files(plain_gateway, dataset, tmp_path / "copy")) == [b"control\x01"]


@pytest.mark.parametrize("name", [b"\xb5", "a\uef2fb", "\uef00", "\uefc3\uefa9"])
def test_upload_is_refused_for_a_key_that_would_not_be_listed(plain_gateway, name):
    assert plain_gateway.send_request("PUT", f"{make_dataset_path()}/{urllib.parse.quote(name)}").status == 400


def test_recursive_listing_is_refused_if_escapes_reorder_its_keys(plain_gateway, tmp_path):
    dataset = put_names(plain_gateway, tmp_path, [b"\xb5", "µ".encode()])
    client, root = plain_gateway.create_boto3_client(), get_object_key(dataset) + "/"
    for page_size in (1, 1000):
        assert get_error(client.list_objects_v2, Bucket=BUCKET, Prefix=root, MaxKeys=page_size)[0] == 409
    assert list(list_items(client, "list_objects_v2", 1, Prefix=root, Delimiter="/")) == [root + "\uefb5", root + "µ"]
    # The byte 0xC2 also starts the second name.
    assert not list(list_items(client, "list_objects_v2", 1, Prefix=root + "\uefc2"))


def test_urls_of_events_name_their_files(gateway, tmp_path):
    dataset, connection = put_names(gateway, tmp_path, KEYS_BY_NAME), gateway.get_connection()
    gateway.cluster.run_command("finish", dataset)
    urls = {event.url for event in paldera.follow(dataset, connection=connection) if event.type == "file"}
    assert urls == {f"s3:/{dataset}/{key}" for key in KEYS_BY_NAME.values()}
    for url in urls:
        paldera.wait_until_remote_safe(url, connection=connection)
