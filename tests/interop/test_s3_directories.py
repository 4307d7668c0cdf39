"""A directory that exists only for its objects ends with the last of them."""

import threading
from concurrent.futures import ThreadPoolExecutor

from cli_helpers import list_paths, make_dataset_path, write_files
from s3_helpers import BUCKET, ProgramRunner, get_object_key, list_items

S3FS_PROGRAM = """
import sys, paldera, s3fs
file_system = s3fs.S3FileSystem(**paldera.Connection.read_environment().get_storage_options())
source, prefix = sys.argv[1:]
for _ in range(2):
    file_system.put(source, prefix, recursive=True)
    print(*file_system.find(prefix))
    file_system.rm(prefix, recursive=True)
    print(file_system.exists(prefix))
"""


def test_s3fs_puts_a_removed_tree_at_the_same_keys(gateway, current_clients, tmp_path):
    proposal = make_dataset_path().rpartition("/")[0]
    key = gateway.create_key("--read", proposal, "--write", proposal, "--delete", proposal)
    source = write_files(tmp_path / "source", {"raw/frame": b"data"})
    for prefix in (proposal[1:] + "/scan", proposal[1:] + "/scan/a/b", proposal[1:]):
        output = ProgramRunner(key, current_clients, tmp_path).run_program(
            "python3", "-c", S3FS_PROGRAM, source, prefix
        )
        assert output.decode().split() == [prefix + "/raw/frame", "False"] * 2
    assert proposal not in list_paths(gateway.cluster, "/" + BUCKET)


def test_explicit_directories_and_finished_datasets_stay_and_files_are_restorable(plain_gateway):
    gateway, cluster, proposal = plain_gateway, plain_gateway.cluster, make_dataset_path().rpartition("/")[0]
    cluster.run_command("mkdir", "-p", proposal + "/made")
    cluster.run_command("mkdir", "-p", proposal + "/scan/made")
    gateway.send_request("PUT", proposal + "/scan/marked/")
    names = ["made/a/f", "scan/made/a/f", "scan/marked/f", "scan/later/f", "scan/a/b/f", "later/f", "done/a/f", "a/f"]
    for name in names:
        assert gateway.send_request("PUT", f"{proposal}/{name}", b"data").status == 200
    for name in ("scan/later/", "later/"):
        gateway.send_request("PUT", f"{proposal}/{name}")
    cluster.run_command("finish", proposal + "/done")
    for name in names:
        assert gateway.send_request("DELETE", f"{proposal}/{name}").status == 204
    expected_names = ["done", "later", "made", "scan", "scan/later", "scan/made", "scan/marked"]
    assert list_paths(cluster, "-r", proposal) == [f"{proposal}/{name}" for name in expected_names]
    cluster.run_command("restore", proposal + "/a/f")
    assert cluster.get_bytes(proposal + "/a/f") == b"data"


def test_removal_fails_no_concurrent_writer(gateway):
    proposal = make_dataset_path().rpartition("/")[0]
    paths = [f"{proposal}/scan{index % 2}/a/b/{index}" for index in range(4)]
    barrier = threading.Barrier(len(paths), timeout=120)

    def write_and_delete(path):
        server = gateway.select_server(index=paths.index(path))
        barrier.wait()
        for number in range(25):
            assert server.send_request("PUT", f"{path}-{number}", b"data").status == 200
            assert server.send_request("GET", f"{path}-{number}").body == b"data"
            assert server.send_request("DELETE", f"{path}-{number}").status == 204

    with ThreadPoolExecutor(len(paths)) as pool:
        list(pool.map(write_and_delete, paths))
    client = gateway.create_boto3_client()
    assert list(list_items(client, "list_objects_v2", 1000, Prefix=get_object_key(proposal), Delimiter="/")) == []
