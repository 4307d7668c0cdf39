"""Manifests, the feed of a proposal and resumed downloads, at the site and through a gateway."""

import contextlib
import fcntl
import json
import random
import resource
import signal
import socket
import subprocess
import threading
import urllib.parse
import uuid

import pytest

from cli_helpers import parse_json_lines, read_files, write_files
from cluster_factory import open_cluster_factory
from local_cluster import PALDERA, kill_servers, make_environment, wait_until
from s3_helpers import BUCKET, create_bucket_gateway, make_colliding_content

FILE_SIZE = 24 << 20
INTERRUPTED_SIZE = 9_000_001


@pytest.fixture(scope="module")
def gateway():
    with open_cluster_factory() as factory:
        yield create_bucket_gateway(
            factory("--sites", 1, "--servers", 7, "--code", "2+3", "--disks-per-server", 1, "--shards", 4)
        )


@pytest.fixture
def cluster(gateway):
    return gateway.cluster


@pytest.fixture
def proposal():
    return f"/{BUCKET}/{uuid.uuid4().hex}"


class Visitor:
    """Runs commands with a read-only key, natively or with --endpoint."""

    def __init__(self, key, uses_endpoint, exit_stack):
        self.key = key
        self.options = ["--endpoint", key.endpoint] if uses_endpoint else ["--config", key.cluster.get_client_config()]
        self.exit_stack = exit_stack

    def start_command(self, *arguments, **options):
        variables = {"PALDERA_ACCESS_KEY": self.key.access_key, "PALDERA_SECRET_KEY": self.key.secret_key}
        command = [str(argument) for argument in (PALDERA, *arguments, *self.options)]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, env=make_environment(variables), **options)
        self.exit_stack.enter_context(process)
        self.exit_stack.callback(process.kill)
        return process

    def run_command(self, *arguments, expected_status=0, **options):
        process = self.start_command(*arguments, **options)
        output = process.communicate(timeout=180)[0]
        assert process.returncode == expected_status
        return output

    def download_file(self, path, target):
        """Return the number of bytes that were transferred."""
        return json.loads(self.run_command("get", path, target, "--json"))["byte_count"]

    def interrupt_download(self, *arguments):
        """Run `get` until the kernel kills it for writing more than INTERRUPTED_SIZE bytes to a file."""

        def limit_file_size():
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            resource.setrlimit(resource.RLIMIT_FSIZE, (INTERRUPTED_SIZE, INTERRUPTED_SIZE))

        self.run_command("get", *arguments, expected_status=-signal.SIGXFSZ, preexec_fn=limit_file_size)


@pytest.fixture(params=["native", "endpoint"])
def visitor(request, gateway, proposal):
    with contextlib.ExitStack() as exit_stack:
        yield Visitor(gateway.create_key("--read", proposal), request.param == "endpoint", exit_stack)


@pytest.fixture
def large_file(cluster, proposal):
    path, content = f"{proposal}/scan/large", random.randbytes(FILE_SIZE)
    cluster.put_bytes(path, content)
    yield path, content
    cluster.run_command("rm", "-r", proposal)
    cluster.run_command("admin", "purge", proposal, "--yes")


def read_events_until(follower, path, event_type="file"):
    events = []
    while not events or (events[-1]["path"], events[-1]["type"]) != (path, event_type):
        events.append(json.loads(follower.stdout.readline()))
    return events


def read_copy(directory):
    return {name: content for name, content in read_files(directory).items() if ".paldera-" not in name}


def find_partial_file(directory):
    (path,) = directory.glob(".paldera-*.partial")
    return path


def test_manifest_is_the_same_as_at_the_site(cluster, visitor, proposal, tmp_path):
    contents = {"a/1": b"one", "a/d/2 \n\udcff": b"two", "b/3": b"", "notes": b"notes"}
    cluster.run_command("put", "-r", write_files(tmp_path, contents), proposal)
    cluster.run_command("finish", f"{proposal}/a")
    cluster.run_command("stage", f"{proposal}/staged")
    cluster.put_bytes(f"{proposal}/staged/4", b"four")
    for path in (proposal, f"{proposal}/a", f"{proposal}/a/d"):
        assert visitor.run_command("manifest", "export", path) == cluster.run_command("manifest", "export", path).stdout
    assert b" 4 staged/4\n" in visitor.run_command("manifest", "export", proposal)
    visitor.run_command("manifest", "export", f"{proposal}/missing", expected_status=3)


def test_follow_of_a_proposal_includes_later_datasets_and_resumes(cluster, visitor, proposal, tmp_path):
    copy, log = tmp_path / "copy", tmp_path / "log"
    arguments = ("follow", proposal, "--json", "--output-directory", copy, "--resume", log)
    cluster.put_bytes(f"{proposal}/early/same.tmp", b"early")
    cluster.run_command("mv", f"{proposal}/early/same.tmp", f"{proposal}/early/same")
    follower = visitor.start_command(*arguments)
    events = read_events_until(follower, f"{proposal}/early/same", "rename")
    cluster.put_bytes(f"{proposal}/late/same", b"late")
    events += read_events_until(follower, f"{proposal}/late/same")
    assert read_copy(copy) == {"early/same": b"early", "late/same": b"late"}
    follower.kill()
    follower.wait()
    log.write_text("".join(json.dumps(event) + "\n" for event in events) + '{"sequence": 9')

    cluster.run_command("rm", f"{proposal}/early/same")
    for name in ("notes", "early/same", "late/2", "last/1"):
        cluster.put_bytes(f"{proposal}/{name}", name.encode())
    cluster.run_command("finish", proposal)
    cluster.run_command("finish", f"{proposal}/early")
    cluster.run_command("finish", f"{proposal}/last", "--aborted")
    follower = visitor.start_command(*arguments)
    cluster.put_bytes(f"{proposal}/late/3", b"late/3")
    cluster.run_command("finish", f"{proposal}/late")
    events += parse_json_lines(follower.communicate(timeout=180)[0])
    assert follower.returncode == 0

    expected = {name: name.encode() for name in ("notes", "early/same", "late/2", "late/3", "last/1")}
    assert read_copy(copy) == {**expected, "late/same": b"late"}
    for dataset in (proposal, *(f"{proposal}/{name}" for name in ("early", "late", "last"))):
        own_events = cluster.run_json_lines_command("follow", dataset, "--no-datasets", expected_status=None)
        assert [event for event in events if event["dataset"] == dataset] == [
            {**event, "dataset": dataset} for event in own_events
        ]
    log.write_text("other text\n")
    visitor.run_command(*arguments, expected_status=2)


@pytest.mark.parametrize("is_live", [True, False])
def test_follow_of_a_proposal_passes_removed_datasets(cluster, visitor, proposal, tmp_path, is_live):
    arguments = ("follow", proposal, "--json", "--output-directory", tmp_path)
    follower = visitor.start_command(*arguments) if is_live else None
    cluster.run_command("mkdir", "-p", f"{proposal}/empty")
    for name in ("gone/1", "retake/1", "retake/2"):
        cluster.put_bytes(f"{proposal}/{name}", b"first")
    if follower:
        read_events_until(follower, f"{proposal}/retake/2")
    cluster.run_command("rm", "-r", *(f"{proposal}/{name}" for name in ("empty", "gone", "retake")))
    cluster.put_bytes(f"{proposal}/retake/1", b"second")
    cluster.run_command("finish", f"{proposal}/retake")
    cluster.run_command("finish", proposal)
    if follower:
        follower.communicate(timeout=180)
        assert follower.returncode == 0 and read_copy(tmp_path) == {"retake/1": b"second"}
    for _ in range(2):
        visitor.run_command(*arguments)
        assert read_copy(tmp_path) == {"retake/1": b"second"}
        assert {path.name for path in tmp_path.iterdir()} == {"retake", ".paldera-superseded"}


def test_follow_of_a_proposal_has_more_open_datasets_than_slots(cluster, visitor, proposal, tmp_path):
    contents = {f"scan{index}/frame": b"%d" % index for index in range(150)}
    cluster.run_command("put", "-r", write_files(tmp_path / "source", contents), proposal)
    follower = visitor.start_command("follow", proposal, "--json", "--output-directory", tmp_path / "copy")
    assert len([json.loads(follower.stdout.readline()) for _ in range(2 * len(contents))]) == 2 * len(contents)
    assert read_copy(tmp_path / "copy") == contents
    cluster.put_bytes(f"{proposal}/scan0/next", b"next")
    assert len(read_events_until(follower, f"{proposal}/scan0/next")) == 1


def test_get_resumes_after_a_kill(visitor, large_file, tmp_path):
    path, content = large_file
    visitor.interrupt_download(path, tmp_path / "large")
    assert not (tmp_path / "large").exists()
    assert visitor.download_file(path, tmp_path / "large") == FILE_SIZE - INTERRUPTED_SIZE
    assert read_files(tmp_path) == {"large": content}

    tree_arguments = ("-r", path.removesuffix("/large"), tmp_path / "tree")
    visitor.interrupt_download(*tree_arguments)
    summary = json.loads(visitor.run_command("get", *tree_arguments, "--json"))
    assert summary["byte_count"] == FILE_SIZE - INTERRUPTED_SIZE
    assert read_files(tmp_path / "tree") == {"large": content}


def test_damaged_partial_file_is_discarded(visitor, large_file, tmp_path):
    path, content = large_file
    for damaged in (bytes(INTERRUPTED_SIZE), content[:-1] + bytes([content[-1] ^ 1]), content + b"tail"):
        visitor.interrupt_download(path, tmp_path / "large")
        find_partial_file(tmp_path).write_bytes(damaged)
        assert visitor.download_file(path, tmp_path / "large") >= FILE_SIZE
        assert read_files(tmp_path) == {"large": content}
        (tmp_path / "large").unlink()


def test_partial_file_of_other_bytes_with_the_same_checksum_is_discarded(cluster, visitor, large_file, tmp_path):
    path, content = large_file
    visitor.interrupt_download(path, tmp_path / "large")
    replacement = make_colliding_content(content[:1000]) + content[1000:]
    checksum = cluster.run_json_command("stat", path)["checksum"]
    cluster.run_command("rm", path)
    cluster.put_bytes(path, replacement)
    assert cluster.run_json_command("stat", path)["checksum"] == checksum
    assert visitor.download_file(path, tmp_path / "large") == FILE_SIZE
    assert read_files(tmp_path) == {"large": replacement}


def test_partial_file_that_is_locked_or_a_link_is_left_alone(visitor, large_file, tmp_path):
    path, content = large_file
    visitor.interrupt_download(path, tmp_path / "large")
    partial_path = find_partial_file(tmp_path)
    with open(partial_path, "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert visitor.download_file(path, tmp_path / "large") == FILE_SIZE
    partial_path.rename(tmp_path / "other")
    partial_path.symlink_to("other")
    (tmp_path / "large").unlink()
    assert visitor.download_file(path, tmp_path / "large") == FILE_SIZE
    assert (tmp_path / "large").read_bytes() == content
    assert (tmp_path / "other").read_bytes() == content[:INTERRUPTED_SIZE]


def relay_connections(listener, address, cut_counts):
    """Forward each connection to `address`, and close it after INTERRUPTED_SIZE bytes of responses."""

    def forward_bytes(source, target):
        with contextlib.suppress(OSError):
            size = 0
            while size < INTERRUPTED_SIZE and (data := source.recv(65536)):
                target.sendall(data)
                size += len(data)
            cut_counts.append(size >= INTERRUPTED_SIZE)
            target.shutdown(socket.SHUT_RDWR)

    with contextlib.suppress(OSError):
        while True:
            client, server = listener.accept()[0], socket.create_connection(address)
            for ends in ((client, server), (server, client)):
                threading.Thread(target=forward_bytes, args=ends, daemon=True).start()


def test_get_through_a_gateway_continues_after_broken_connections(gateway, large_file, tmp_path):
    path, content = large_file
    url, cut_counts = urllib.parse.urlsplit(gateway.endpoint), []
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as exit_stack:
        arguments = (listener, (url.hostname, url.port), cut_counts)
        threading.Thread(target=relay_connections, args=arguments, daemon=True).start()
        visitor = Visitor(gateway, True, exit_stack)
        visitor.options = ["--endpoint", f"http://127.0.0.1:{listener.getsockname()[1]}"]
        assert visitor.download_file(path, tmp_path / "large") == FILE_SIZE
    assert sum(cut_counts) == FILE_SIZE // INTERRUPTED_SIZE
    assert read_files(tmp_path) == {"large": content}


def test_get_continues_after_all_servers_have_restarted(cluster, visitor, large_file, tmp_path):
    path, content = large_file
    process = visitor.start_command("get", path, tmp_path / "large", "--json")
    while process.poll() is None and not any(tmp_path.iterdir()):
        pass
    process.send_signal(signal.SIGSTOP)
    kill_servers(cluster.get_servers())
    cluster.start_cluster()
    process.send_signal(signal.SIGCONT)
    wait_until(lambda: process.poll() is not None, "the download has ended")
    assert json.loads(process.stdout.read())["byte_count"] == FILE_SIZE
    assert read_files(tmp_path) == {"large": content}
