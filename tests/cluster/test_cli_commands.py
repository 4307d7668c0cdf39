"""The client commands on one healthy cluster."""

import json
import os
import pty
import signal
import subprocess

import pytest

from cli_helpers import describe_tree, list_paths, make_dataset_path, parse_json_lines, read_files, write_files
from local_cluster import make_key_variables, run_paldera, wait_until

MIB = 1 << 20
SPECIAL_NAMES = [
    "a b",
    "é%2F+",
    "line\nbreak",
    "[a,b]",
    "{}",
    "%%",
    "++",
    "-r",
    "ls",
    "\x1b[2J",
    os.fsdecode(b"\xff\xfe"),
]


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def dataset():
    return make_dataset_path()


@pytest.mark.parametrize("size", [0, 1, 5 * MIB, 23 * MIB + 7])
def test_file_round_trips_through_both_sites(cluster, dataset, tmp_path, size):
    content = os.urandom(size)
    write_files(tmp_path, {"source": content})
    cluster.run_command("put", tmp_path / "source", f"{dataset}/file")
    cluster.put_bytes(f"{dataset}/piped", content)
    cluster.run_command("wait", dataset, "--remote-safe")
    for site in ("primary", "north"):
        cluster.run_command("get", "--no-redirect", f"{dataset}/file", tmp_path / site, site=site)
        assert (tmp_path / site).read_bytes() == content
        assert cluster.get_bytes(f"{dataset}/piped", site=site) == content
        entry = cluster.run_json_command("stat", f"{dataset}/file", site=site)
        assert (entry["type"], entry["size"], entry["sequence"], entry["remote_safe"]) == ("file", size, 1, True)
        assert entry["margin"] == 4 and entry["tier"] in ("flash", "capacity") and len(entry["checksum"]) == 16


def test_tree_keeps_directories_symlinks_modes_and_times(cluster, dataset, tmp_path):
    source = write_files(tmp_path / "source", {"a/b/file": b"1", "a/empty": b"", "large": os.urandom(6 * MIB)})
    (source / "empty-directory").mkdir(mode=0o750)
    (source / "link").symlink_to("a/b/file")
    (source / "dangling").symlink_to("../missing")
    (source / "a/b/file").chmod(0o640)
    os.utime(source / "large", ns=(0, 1_234_567_890_123_456_789))
    for _ in range(2):
        cluster.run_command("put", "-r", source, dataset)
    cluster.run_command("wait", dataset, "--remote-safe")
    for site in ("primary", "north", "north"):
        cluster.run_command("get", "-r", dataset, tmp_path / site, site=site)
        assert describe_tree(tmp_path / site) == describe_tree(source)


def test_special_names_round_trip(cluster, dataset, tmp_path, monkeypatch):
    contents = {name: os.fsencode(name) for name in SPECIAL_NAMES}
    monkeypatch.chdir(write_files(tmp_path / "source", contents))
    cluster.run_command("put", "--", *SPECIAL_NAMES, f"{dataset}/")
    cluster.run_command("get", "-r", dataset, tmp_path / "copy")
    assert read_files(tmp_path / "copy") == contents

    entries = cluster.run_json_lines_command("ls", dataset)
    entries.sort(key=lambda entry: entry["sequence"])
    paths = [
        os.fsdecode(bytes.fromhex(entry["path_hex"])) if "path_hex" in entry else entry["path"] for entry in entries
    ]
    assert paths == [f"{dataset}/{name}" for name in SPECIAL_NAMES]
    text = cluster.run_command("ls", dataset).stdout
    assert text.count(b"\n") == len(SPECIAL_NAMES) and b"\x1b" not in text


def test_trailing_slash_selects_directory_to_copy_into(cluster, dataset, tmp_path):
    source = write_files(tmp_path / "source", {"file": b"1"})
    cluster.run_command("put", "-r", source, f"{dataset}/inside/")
    cluster.run_command("put", "-r", f"{source}/.", f"{dataset}/contents/")
    cluster.run_command("put", source / "file", f"{dataset}/inside")
    expected = {"inside/source/file": b"1", "contents/file": b"1", "inside/file": b"1"}
    cluster.run_command("get", "-r", dataset, f"{tmp_path}/output/")
    assert read_files(tmp_path / "output/scan") == expected
    cluster.run_command("get", f"{dataset}/inside/file", tmp_path / "output")
    assert (tmp_path / "output/file").read_bytes() == b"1"


def test_repeated_transfer_skips_identical_files(cluster, dataset, tmp_path):
    contents = {f"d{index % 7}/f{index}": os.urandom(100) for index in range(1200)} | {"large": os.urandom(8 * MIB)}
    source = write_files(tmp_path / "source", contents)
    assert cluster.run_json_command("put", "-r", source, dataset)["file_count"] == 1201
    write_files(source, {"new": b"123"})
    summary = cluster.run_json_command("put", "-r", source, dataset)
    assert summary == {"file_count": 1, "skipped_file_count": 1201, "byte_count": 3}
    assert cluster.run_json_command("put", source / "large", f"{dataset}/large")["byte_count"] == 0

    copy = tmp_path / "copy"
    cluster.run_command("get", "-r", dataset, copy)
    (copy / "d0/f0").unlink()
    (copy / "d1/f1").write_bytes(bytes(100))
    assert cluster.run_json_command("get", "-r", dataset, copy)["file_count"] == 2
    assert read_files(copy) == read_files(source)
    assert cluster.run_json_command("verify", dataset)["file_count"] == 1202


def test_ls_pages_and_crosses_datasets(cluster, dataset, tmp_path):
    names = [f"f{index:04}" for index in range(1100)]
    proposal = os.path.dirname(dataset)
    cluster.run_command("put", "-r", write_files(tmp_path, dict.fromkeys(names, b"")), dataset)
    cluster.put_bytes(f"{proposal}/second/file", b"1")
    paths = [f"{dataset}/{name}" for name in names]
    assert list_paths(cluster, dataset) == paths
    assert list_paths(cluster, proposal, "-r") == [dataset, *paths, f"{proposal}/second", f"{proposal}/second/file"]
    assert list_paths(cluster, paths[0]) == paths[:1]


def test_other_bytes_fail_and_do_not_hide_other_files(cluster, dataset, tmp_path):
    cluster.put_bytes(f"{dataset}/taken", b"old")
    cluster.put_bytes(f"{dataset}/taken", b"old")
    cluster.put_bytes(f"{dataset}/taken", b"new", expected_status=1)
    write_files(tmp_path, {"taken": b"new", "good": b"1"})
    sources = [tmp_path / "taken", tmp_path / "missing", tmp_path, tmp_path / "good"]
    errors = cluster.run_command("put", *sources, f"{dataset}/", expected_status=1).stderr
    assert b"taken" in errors and b"missing" in errors and b"-r" in errors
    assert [cluster.get_bytes(f"{dataset}/{name}") for name in ("taken", "good")] == [b"old", b"1"]


def test_source_that_fails_to_read_publishes_nothing(cluster, dataset):
    cluster.run_command("put", "/proc/self/mem", f"{dataset}/file", expected_status=1)
    cluster.run_command("stat", f"{dataset}/file", expected_status=3)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupted_put_publishes_nothing(cluster, dataset, signal_number):
    process = cluster.start_command("put", "-", f"{dataset}/file", stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    process.stdin.write(os.urandom(12 * MIB))
    process.stdin.flush()
    process.send_signal(signal_number)
    assert process.wait() == -signal_number
    assert process.stderr.read() == b""
    cluster.run_command("stat", f"{dataset}/file", expected_status=3)


def test_closed_output_pipe_ends_command_silently(cluster, dataset):
    cluster.put_bytes(f"{dataset}/file", os.urandom(4 * MIB))
    process = cluster.start_command("get", f"{dataset}/file", "-", stderr=subprocess.PIPE)
    process.stdout.read(1)
    process.stdout.close()
    assert process.wait() == -signal.SIGPIPE
    assert process.stderr.read() == b""


def test_put_shows_progress_on_terminal(cluster, dataset):
    controller, terminal = pty.openpty()
    process = cluster.start_command("put", "-", f"{dataset}/file", stdin=subprocess.PIPE, stderr=terminal)
    os.close(terminal)
    with open(controller, "rb", buffering=0) as terminal_output:
        assert b"files" in terminal_output.read(100)
        process.stdin.close()
        assert process.wait() == 0


def test_get_writes_into_fifo_and_reports_full_output(cluster, dataset, tmp_path):
    cluster.put_bytes(f"{dataset}/file", b"content")
    os.mkfifo(tmp_path / "fifo")
    process = cluster.start_command("get", f"{dataset}/file", tmp_path / "fifo")
    assert (tmp_path / "fifo").read_bytes() == b"content"
    assert process.wait() == 0
    with open("/dev/full", "wb") as output:
        assert cluster.start_command("ls", dataset, stdout=output).wait() == 1


def test_get_does_not_write_through_local_symlink(cluster, dataset, tmp_path):
    cluster.put_bytes(f"{dataset}/link/file", b"1")
    cluster.put_bytes(f"{dataset}/other", b"2")
    for name in ("output", "outside"):
        (tmp_path / name).mkdir()
    (tmp_path / "output/link").symlink_to(tmp_path / "outside")
    cluster.run_command("get", "-r", dataset, tmp_path / "output", expected_status=1)
    assert read_files(tmp_path) == {"output/other": b"2"}


@pytest.mark.parametrize("site", ["primary", "north"])
def test_missing_path_exits_with_3(cluster, dataset, tmp_path, site):
    for arguments in (["ls"], ["stat"], ["verify"], ["wait", "--remote-safe"]):
        assert dataset.encode() in cluster.run_command(*arguments, dataset, site=site, expected_status=3).stderr
    for options in ([], ["-r"]):
        cluster.run_command("get", *options, dataset, tmp_path / "output", site=site, expected_status=3)
    assert list(tmp_path.iterdir()) == []


def test_north_refuses_writes(cluster, dataset):
    cluster.put_bytes(f"{dataset}/file", b"1")
    cluster.run_command("wait", f"{dataset}/file", "--remote-safe")
    cluster.put_bytes(f"{dataset}/file", b"1", site="north", expected_status=1)
    for arguments in (["rm", f"{dataset}/file"], ["mkdir", f"{dataset}/directory"], ["finish", dataset]):
        cluster.run_command(*arguments, site="north", expected_status=1)


def test_mkdir_mv_rm_restore_and_purge(cluster, dataset):
    cluster.run_command("mkdir", f"{dataset}/a/b", expected_status=3)
    cluster.run_command("mkdir", "-p", f"{dataset}/a/b")
    cluster.put_bytes(f"{dataset}/file", b"1")
    cluster.put_bytes(f"{dataset}/other", b"2")
    cluster.run_command("mv", f"{dataset}/file", f"{dataset}/other", expected_status=1)
    cluster.run_command("mv", f"{dataset}/file", f"{dataset}-2/file", expected_status=1)
    cluster.run_command("mv", f"{dataset}/file", f"{dataset}/a/b")
    cluster.run_command("rm", f"{dataset}/missing", f"{dataset}/a/b/file", expected_status=3)
    cluster.run_command("stat", f"{dataset}/a/b/file", expected_status=3)
    cluster.run_command("restore", f"{dataset}/a/b/file")
    assert cluster.get_bytes(f"{dataset}/a/b/file") == b"1"

    cluster.run_command("rm", f"{dataset}/a", expected_status=1)
    cluster.run_command("rm", "-r", f"{dataset}/a", f"{dataset}/other")
    assert list_paths(cluster, dataset) == []
    cluster.run_command("wait", dataset, "--remote-safe")
    assert b"--yes" in cluster.run_command("admin", "purge", dataset, expected_status=2).stderr
    assert cluster.run_json_command("admin", "purge", dataset, "--yes")["purged_count"] == 2
    cluster.run_command("restore", f"{dataset}/other", expected_status=3)
    cluster.run_command("rm", "-r", os.path.dirname(dataset))
    cluster.run_command("ls", os.path.dirname(dataset), expected_status=3)


@pytest.mark.parametrize("site", ["primary", "north"])
def test_follow_is_live_and_resumable(cluster, dataset, tmp_path, site):
    follower = cluster.start_command("follow", dataset, "--json", "--output-directory", tmp_path, site=site)
    for sequence in (1, 2):
        cluster.put_bytes(f"{dataset}/f{sequence}", b"data")
        event = json.loads(follower.stdout.readline())
        assert (event["sequence"], event["type"], event["path"]) == (sequence, "file", f"{dataset}/f{sequence}")
        assert (tmp_path / f"f{sequence}").read_bytes() == b"data"
    cluster.run_command("finish", dataset)
    assert follower.wait() == 0
    first_id = cluster.run_json_lines_command("follow", dataset, site=site)[0]["id"]
    for options in (("--after", first_id), ("--from", 2, "--any-history")):
        events = cluster.run_json_lines_command("follow", dataset, *options, site=site)
        assert [(event["sequence"], event["type"]) for event in events] == [(2, "file"), (3, "finished")]
    for options, status in ((("--from", 2), 2), (("--after", 1), 2), (("--after", "1-1"), 1), (("--after", "9-1"), 1)):
        assert cluster.run_command("follow", dataset, *options, site=site, expected_status=status).stdout == b""
    cluster.put_bytes(f"{dataset}/late", b"data", expected_status=1)


def test_follow_applies_renames_once(cluster, dataset, tmp_path):
    for content in (b"first", b"second"):
        cluster.put_bytes(f"{dataset}/work/frame.tmp", content)
        cluster.run_command("mv", f"{dataset}/work/frame.tmp", f"{dataset}/work/frame")
        cluster.run_command("mv", f"{dataset}/work", f"{dataset}/{content.decode()}")
        cluster.run_command("wait", dataset, "--remote-safe")
    cluster.put_bytes(f"{dataset}/work/last", b"last")
    cluster.run_command("finish", dataset)
    expected = {"first/frame": b"first", "second/frame": b"second", "work/last": b"last"}

    def follow_dataset():
        cluster.run_command("follow", dataset, "--output-directory", tmp_path)
        return {name: content for name, content in read_files(tmp_path).items() if name != ".paldera-checkpoint"}

    assert follow_dataset() == expected
    inode = (tmp_path / "second/frame").stat().st_ino
    (tmp_path / "first/frame").unlink()
    assert follow_dataset() == expected
    assert (tmp_path / "second/frame").stat().st_ino == inode


def test_follow_exits_with_1_for_aborted_dataset(cluster, dataset):
    cluster.put_bytes(f"{dataset}/directory/file", b"1")
    cluster.run_command("finish", dataset, "--aborted")
    cluster.run_command("finish", dataset, "--aborted")
    assert b"is aborted" in cluster.run_command("finish", dataset, expected_status=1).stderr
    result = cluster.run_command("follow", dataset, "--json", expected_status=1)
    assert parse_json_lines(result.stdout)[-1]["type"] == "aborted"
    cluster.run_command("follow", f"{dataset}/directory", expected_status=2)


def test_key_is_limited_to_its_grants_until_revoked(cluster, dataset):
    cluster.put_bytes(f"{dataset}-2/file", b"1")
    key = cluster.run_json_command("key", "create", "--read", dataset, "--write", dataset, "--expires-in", "7d")
    environment = make_key_variables(key)
    cluster.put_bytes(f"{dataset}/file", b"2", environment=environment)
    assert cluster.get_bytes(f"{dataset}/file", environment=environment) == b"2"
    for arguments in (["get", f"{dataset}-2/file", "-"], ["rm", f"{dataset}/file"], ["key", "list"]):
        cluster.run_command(*arguments, environment=environment, expected_status=1)
    cluster.run_command("ls", dataset, environment={**environment, "PALDERA_SECRET_KEY": "wrong"}, expected_status=1)

    cluster.run_command("key", "revoke", key["access_key"])
    keys = cluster.run_json_lines_command("key", "list")
    assert [entry["revoked"] for entry in keys if entry["access_key"] == key["access_key"]] == [True]
    wait_until(
        lambda: cluster.run_command("ls", dataset, environment=environment, expected_status=None).returncode == 1,
        "the revoked key is refused",
    )
    cluster.run_command("key", "create", expected_status=2)


@pytest.mark.parametrize("site", ["primary", "north"])
def test_status_has_documented_fields(cluster, site):
    status = json.loads(
        run_paldera("status", "--json", environment={"PALDERA_CONFIG": str(cluster.get_client_config(site))}).stdout
    )
    assert (status["site"], status["servers_total"], status["failed_device_count"]) == (site, 16, 0)
    assert status["admission"] in ("open", "throttled", "refusing")
    assert status.keys() >= {
        "servers_up",
        "segments_by_margin",
        "degraded_segment_count",
        "flash_used_fraction",
        "undrained_bytes",
        "backlog_bytes",
    }
    assert b"of 16 up" in cluster.run_command("status", site=site).stdout


def test_key_reissue_refuses_expired_key(cluster, dataset):
    key = cluster.run_json_command("key", "create", "--read", dataset, "--expires-in", "1ms")
    process = cluster.run_command("key", "reissue", key["access_key"], expected_status=1)
    assert b"expired at" in process.stderr and not process.stdout
