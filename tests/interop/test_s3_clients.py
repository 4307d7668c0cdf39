"""Real clients with default settings, over HTTP and TLS: upload, sync, list, range read and download."""

import random
import sys
from pathlib import Path

import pytest

from cli_helpers import make_dataset_path, read_files, write_files
from s3_helpers import ProgramRunner


class ClientRunner(ProgramRunner):
    """Each run_* method uploads `source` twice, downloads it to `target`, and returns bytes 1000 to 1999 of "large"."""

    def run_python_client(self, name, source, url, target):
        return self.run_program("python3", Path(__file__).with_name("python_client.py"), name, source, url, target)

    def run_boto3(self, *arguments):
        return self.run_python_client("boto3", *arguments)

    def run_s3fs(self, *arguments):
        return self.run_python_client("s3fs", *arguments)

    def run_aws(self, source, url, target):
        for arguments in (("cp", "--recursive", source, url), ("sync", source, url), ("sync", url, target)):
            self.run_aws_command("s3", *arguments)
        assert b"PRE sub/" in self.run_aws_command("s3", "ls", url + "/")
        self.run_aws_command("s3", "cp", url + "/large", url + "-copy/large")
        bucket, _, prefix = url.removeprefix("s3://").partition("/")
        output = target.with_name("range")
        range_options = (f"--bucket={bucket}", f"--key={prefix}/large", "--range=bytes=1000-1999")
        self.run_aws_command("s3api", "get-object", *range_options, output)
        return output.read_bytes()

    def run_rclone(self, source, url, target):
        options, remote = self.get_ca_options("--ca-cert"), url.replace("s3://", "store:")
        self.run_program("rclone", *options, "copy", source, remote)
        (source / "empty").touch()
        for arguments in (("sync", source, remote), ("check", source, remote), ("sync", remote, target)):
            self.run_program("rclone", *options, *arguments)
        assert (target / "empty").stat().st_mtime_ns == (source / "empty").stat().st_mtime_ns
        assert b"sub/" in self.run_program("rclone", *options, "lsf", remote)
        return self.run_program("rclone", *options, "cat", "--offset=1000", "--count=1000", remote + "/large")

    def run_s5cmd(self, source, url, target):
        def run_subcommand(*arguments):
            return self.run_program(
                "s5cmd", "--endpoint-url", self.gateway.endpoint, *arguments, SSL_CERT_FILE=self.gateway.ca_file or ""
            )

        for arguments in (
            ("cp", f"{source}/", url + "/"),
            ("sync", f"{source}/", url + "/"),
            ("sync", url + "/*", f"{target}/"),
        ):
            run_subcommand(*arguments)
        assert b"sub/" in run_subcommand("ls", url + "/")
        return run_subcommand("cat", url + "/large")[1000:2000]


@pytest.fixture(params=["plain_gateway", "gateway"], ids=["http", "tls"])
def any_gateway(request):
    return request.getfixturevalue(request.param)


def check_round_trip(gateway, program_directory, client_name, tmp_path):
    dataset = make_dataset_path()
    # The large file is above the multipart threshold of every client except rclone.
    contents = {"large": random.randbytes(53_000_001), "empty": b"", "sub/a b+é%20&.h5": random.randbytes(70_000)}
    key = gateway.create_key("--read", dataset.rpartition("/")[0], "--write", dataset.rpartition("/")[0])
    run_client = getattr(ClientRunner(key, program_directory, tmp_path), f"run_{client_name}")
    range_bytes = run_client(write_files(tmp_path / "source", contents), "s3:/" + dataset, tmp_path / "target")
    assert range_bytes == contents["large"][1000:2000]
    gateway.cluster.run_command("get", "-r", dataset, tmp_path / "native")
    for directory in ("target", "native"):
        is_equal = read_files(tmp_path / directory) == contents
        assert is_equal, directory


@pytest.mark.parametrize("client_name", ["boto3", "rclone"])
def test_debian_client(any_gateway, client_name, tmp_path):
    check_round_trip(any_gateway, Path(sys.executable).parent, client_name, tmp_path)


@pytest.mark.parametrize("client_name", ["aws", "boto3", "rclone", "s3fs", "s5cmd"])
def test_current_client(current_clients, any_gateway, client_name, tmp_path):
    check_round_trip(any_gateway, current_clients, client_name, tmp_path)


def test_h5py_reads_the_file_of_an_event(current_clients, gateway, tmp_path):
    runner = ClientRunner(gateway, current_clients, tmp_path)
    assert runner.run_python_client("h5py", tmp_path, "s3:/" + make_dataset_path(), tmp_path) == b"equal"
