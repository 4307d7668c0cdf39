"""A local copy that `follow` or `get` reports as done equals the dataset, also after a retake."""

import json
import os

import pytest

from cli_helpers import make_dataset_path, read_files
from cluster_factory import open_cluster_factory
from local_cluster import make_key_variables, run_paldera

SUPERSEDED = ".paldera-superseded"
# They differ by the generator polynomial of CRC-64/XZ.
COLLIDING_CONTENTS = (bytes(9), (0xC96C5795D7870F42 << 1 | 1).to_bytes(9, "little"))


@pytest.fixture(scope="module")
def cluster():
    with open_cluster_factory() as factory:
        yield factory("--sites", 1, "--servers", 7, "--code", "2+3", "--disks-per-server", 1, "--shards", 4)


@pytest.fixture
def dataset():
    return make_dataset_path()


def put_contents(cluster, dataset, contents):
    for name, content in contents.items():
        cluster.put_bytes(f"{dataset}/{name}", content)


def read_copy(directory):
    return {name: content for name, content in read_files(directory).items() if not name.startswith(".paldera-")}


def list_superseded_contents(directory):
    return sorted(read_files(directory / SUPERSEDED).values())


def follow_until(cluster, dataset, directory, last_path, *options):
    """Run `follow` until it has printed the event of `last_path`, kill it and return that event's sequence number."""
    follower = cluster.start_command("follow", dataset, "--json", "--output-directory", directory, *options)
    while (event := json.loads(follower.stdout.readline()))["path"] != f"{dataset}/{last_path}":
        pass
    follower.kill()
    follower.wait()
    return event["sequence"]


@pytest.mark.parametrize("resumption", ["live", "repeated", "from_next", "from_second_series"])
@pytest.mark.parametrize("retake", ["delete_files", "rename_directory", "remove_dataset"])
def test_follow_equals_the_dataset_after_a_retake(cluster, dataset, tmp_path, retake, resumption):
    first = {"run/0": COLLIDING_CONTENTS[0], "run/1": b"first 1", "run/2": b"first 2"}
    second = {"run/0": COLLIDING_CONTENTS[1], "run/1": b"second 1"}
    (tmp_path / "notes").write_bytes(b"notes")
    put_contents(cluster, dataset, first)
    sequence = follow_until(cluster, dataset, tmp_path, "run/2")
    is_live = resumption == "live" and retake != "remove_dataset"  # A follower ends when its dataset is removed.
    follower = cluster.start_command("follow", dataset, "--output-directory", tmp_path) if is_live else None

    expected = second | {"notes": b"notes"}
    if retake == "rename_directory":
        cluster.run_command("mv", f"{dataset}/run", f"{dataset}/old")
        expected |= {name.replace("run", "old"): content for name, content in first.items()}
    else:
        cluster.run_command("rm", "-r", dataset if retake == "remove_dataset" else f"{dataset}/run")
    put_contents(cluster, dataset, second)
    cluster.run_command("finish", dataset)
    if resumption == "from_second_series":
        sequence = cluster.run_json_command("stat", f"{dataset}/run/0")["sequence"] - 1
    options = ("--from", sequence + 1, "--any-history") if resumption.startswith("from") else ()
    if follower:
        assert follower.wait() == 0
    else:
        events = cluster.run_json_lines_command("follow", dataset, "--output-directory", tmp_path, *options)
        assert events[0]["sequence"] == (sequence + 1 if options else 1)

    assert read_copy(tmp_path) == expected
    superseded_contents = [] if retake == "rename_directory" else sorted(first.values())
    assert list_superseded_contents(tmp_path) == superseded_contents
    inode = (tmp_path / "run/0").stat().st_ino
    cluster.run_command("follow", dataset, "--output-directory", tmp_path)
    assert (read_copy(tmp_path), list_superseded_contents(tmp_path)) == (expected, superseded_contents)
    assert (tmp_path / "run/0").stat().st_ino == inode


def test_follow_keeps_local_entries_that_events_replace(cluster, dataset, tmp_path):
    source, copy = tmp_path / "source", tmp_path / "copy"
    source.mkdir()
    (source / "link").symlink_to("file")
    cluster.run_command("put", "-r", source, dataset)
    put_contents(cluster, dataset, {"file": b"1", "equal": b"equal", "directory/a": b"2", "temporary": b"3"})
    cluster.run_command("mv", f"{dataset}/temporary", f"{dataset}/renamed")
    cluster.run_command("rm", f"{dataset}/link")
    cluster.run_command("restore", f"{dataset}/link")
    cluster.run_command("finish", dataset)
    copy.mkdir()
    names = ["directory", "equal", "file", "link", "renamed"]
    for name in names:
        (copy / name).write_text(name)

    cluster.run_command("follow", dataset, "--output-directory", copy)
    assert read_copy(copy) == {"file": b"1", "link": b"1", "equal": b"equal", "directory/a": b"2", "renamed": b"3"}
    assert os.readlink(copy / "link") == "file"
    assert read_files(copy / SUPERSEDED / "1") == {name: name.encode() for name in names if name != "equal"}


def test_follow_completes_a_rename_that_was_interrupted(cluster, dataset, tmp_path):
    put_contents(cluster, dataset, {"work/a": b"a", "work/b": b"b"})
    cluster.run_command("mv", f"{dataset}/work", f"{dataset}/done")
    follow_until(cluster, dataset, tmp_path, "done")
    cluster.run_command("finish", dataset)
    checkpoint = os.getxattr(tmp_path, "user.paldera.checkpoint")
    for is_renamed in (True, False):
        os.setxattr(tmp_path, "user.paldera.checkpoint", b"pending " + checkpoint)
        if not is_renamed:
            (tmp_path / "done").rename(tmp_path / "work")
        cluster.run_command("follow", dataset, "--output-directory", tmp_path, "--from", 3, "--any-history")
        assert read_files(tmp_path) == {"done/a": b"a", "done/b": b"b"}


def test_get_does_not_take_equal_size_and_checksum_for_the_same_file(cluster, dataset, tmp_path):
    checksums = set()
    for content in COLLIDING_CONTENTS:
        cluster.put_bytes(f"{dataset}/frame", content)
        checksums.add(cluster.run_json_command("stat", f"{dataset}/frame")["checksum"])
        cluster.run_command("get", "-r", dataset, tmp_path)
        assert read_files(tmp_path) == {"frame": content}
        assert cluster.run_json_command("get", "-r", dataset, tmp_path)["skipped_file_count"] == 1
        cluster.run_command("rm", f"{dataset}/frame")
    assert len(checksums) == 1


def test_every_report_shows_the_state_of_a_dataset(cluster, dataset, tmp_path):
    proposal = os.path.dirname(dataset)
    states = {f"{proposal}/{state}": state for state in ("aborted", "finished", "open")}
    for path, state in states.items():
        cluster.put_bytes(f"{path}/frame", b"1")
        if state != "open":
            cluster.run_command("finish", path, *(["--aborted"] if state == "aborted" else []))
        assert cluster.run_json_command("stat", path)["dataset_state"] == state
        assert cluster.run_json_command("ls", path)["dataset_state"] == state
        assert f"{path} ({state})" in cluster.run_command("stat", f"{path}/frame").stdout.decode()
        assert f"{path}/ ({state})" in cluster.run_command("ls", proposal).stdout.decode()
    assert {entry["path"]: entry["dataset_state"] for entry in cluster.run_json_lines_command("ls", proposal)} == states

    manifest = tmp_path / "manifest"
    manifest.write_bytes(cluster.run_command("manifest", "export", proposal).stdout)
    results = [
        cluster.run_command("get", "-r", proposal, tmp_path / "copy"),
        cluster.run_command("verify", proposal),
        cluster.run_command("ls", f"{proposal}/aborted"),
        run_paldera("manifest", "verify", manifest, tmp_path / "copy", "--json"),
    ]
    for result in results:
        assert result.stderr.decode() == f"paldera: dataset {proposal}/aborted was aborted\n"
    datasets = json.loads(results[-1].stdout)["datasets"]
    assert {entry["path"]: entry["dataset_state"] for entry in datasets} == states | {proposal: "open"}


def test_ls_shows_the_state_of_each_dataset_in_every_shard(cluster, dataset):
    proposal = dataset.rpartition("/")[0]
    expected_states = {f"{proposal}/{index}": ("open", "finished", "aborted")[index % 3] for index in range(18)}
    for path, state in expected_states.items():
        cluster.run_command("mkdir", "-p", path)
        if state != "open":
            cluster.run_command("finish", path, *(["--aborted"] if state == "aborted" else []))
    entries = cluster.run_json_lines_command("ls", proposal)
    assert {entry["path"]: entry["dataset_state"] for entry in entries} == expected_states


def test_deleted_files_are_listed_and_restored_across_datasets(cluster, dataset, tmp_path):
    proposal = os.path.dirname(dataset)
    contents = {f"scan/d{index % 3}/f{index}": b"%d" % index for index in range(600)} | {"top": b"", "scan-2/f": b"2"}
    for name, content in contents.items():
        (tmp_path / "source" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "source" / name).write_bytes(content)
    cluster.put_bytes(f"{proposal}/top", b"older")
    cluster.run_command("rm", f"{proposal}/top")
    cluster.run_command("put", "-r", tmp_path / "source", proposal)
    cluster.run_command("rm", "-r", proposal)

    def list_deleted(*arguments, **options):
        files = cluster.run_json_lines_command("ls", "--deleted", *arguments, **options)
        return sorted(file["path"].removeprefix(proposal + "/") for file in files)

    assert list_deleted("-r", proposal) == sorted([*contents, "top"])
    assert list_deleted(proposal) == list_deleted(f"{proposal}/top") == ["top", "top"]
    assert len(list_deleted("-r", dataset)) == 600
    assert len(list_deleted(f"{dataset}/d1")) == 200
    key = cluster.run_json_command("key", "create", "--read", f"{dataset}/d1")
    environment = make_key_variables(key)
    assert len(list_deleted("-r", f"{dataset}/d1", environment=environment)) == 200
    cluster.run_command("ls", "--deleted", "-r", dataset, environment=environment, expected_status=1)
    cluster.run_command("restore", "-r", f"{dataset}/d1", environment=environment, expected_status=1)

    cluster.run_command("restore", "-r", proposal, "--deleted-within", "1ms", expected_status=3)
    assert cluster.run_json_command("restore", "-r", proposal, "--deleted-within", "1h")["file_count"] == len(contents)
    summary = cluster.run_json_command("restore", "-r", proposal)
    assert summary == {"file_count": 0, "skipped_file_count": 1, "byte_count": 0}
    cluster.run_command("get", "-r", proposal, tmp_path / "copy")
    assert read_files(tmp_path / "copy") == contents
