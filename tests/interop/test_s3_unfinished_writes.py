"""What the gateway answers about an open staged file, and about a part whose upload ends first."""

import os

import pytest

from cli_helpers import make_dataset_path
from local_cluster import run_paldera
from local_mount import open_mount
from mount_helpers import requires_fuse
from s3_helpers import read_response


@requires_fuse
def test_command_line_reports_an_open_file_that_s3_hides(plain_gateway, tmp_path):
    cluster, dataset = plain_gateway.cluster, make_dataset_path()
    cluster.run_command("stage", dataset)
    environment = plain_gateway.get_paldera_environment()
    with open_mount(cluster) as mount, open(mount.get_path(dataset + "/frame"), "wb", buffering=0) as file:
        file.write(b"data")
        os.fsync(file.fileno())
        run_paldera("stat", dataset + "/frame", environment=environment)
        run_paldera("get", "-r", dataset, tmp_path, environment=environment, expected_status=4)
        run_paldera("manifest", "export", dataset, environment=environment, expected_status=4)
        assert plain_gateway.send_request("GET", dataset + "/frame").status == 404


@requires_fuse
@pytest.mark.parametrize("key_options", [(), ("--proxy-reads",)])
def test_north_does_not_call_an_open_file_absent(gateway, tmp_path, key_options):
    cluster, dataset = gateway.cluster, make_dataset_path()
    cluster.run_command("stage", dataset)
    user = gateway.create_key("--read", dataset, *key_options).wait_until_key_is_known()
    environment = user.select_server("north").wait_until_key_is_known().get_paldera_environment()
    with open_mount(cluster) as mount, open(mount.get_path(dataset + "/frame"), "wb", buffering=0) as file:
        file.write(b"data")
        os.fsync(file.fileno())
        result = run_paldera("get", dataset + "/frame", tmp_path, environment=environment, expected_status=None)
        assert result.returncode not in (0, 3) and b"is open for writing" in result.stderr, result.stderr


def test_part_that_ends_after_the_abort_is_refused(plain_gateway):
    path = make_dataset_path() + "/result"
    upload_id = plain_gateway.send_request("POST", path + "?uploads").find_texts("UploadId")[0]
    fields = {"content-length": "4", "expect": "100-continue"}
    with plain_gateway.open_socket() as connection:
        connection.sendall(plain_gateway.format_header("PUT", f"{path}?partNumber=1&uploadId={upload_id}", fields))
        interim_response = b""
        while not interim_response.endswith(b"\r\n\r\n"):
            interim_response += (byte := connection.recv(1))
            assert byte
        assert interim_response.startswith(b"HTTP/1.1 100")
        assert plain_gateway.send_request("DELETE", f"{path}?uploadId={upload_id}").status == 204
        connection.sendall(b"data")
        assert read_response(connection).get_error() == (404, "NoSuchUpload")
