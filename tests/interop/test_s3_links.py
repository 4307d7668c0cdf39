"""For a read-only key, a symbolic link stands for its target. One that is not followed makes a copy fail."""

import os
import time
import random
import urllib.parse

import pytest

import paldera
from cli_helpers import make_dataset_path, read_files
from local_cluster import wait_until
from local_mount import open_mount
from mount_helpers import requires_fuse
from s3_helpers import BUCKET, Gateway, ProgramRunner, get_object_key, list_items

pytestmark = requires_fuse


def create_links(cluster, directory, links):
    with open_mount(cluster) as mount:
        for name, target in links.items():
            mount.get_path(f"{directory}/{name}").symlink_to(target)


def download_directory(runner, client_name, directory, target, succeeds=True):
    if client_name == "aws":
        runner.run_aws_command("s3", "sync", "s3:/" + directory, target, succeeds=succeeds)
    else:
        runner.run_rclone_command("copy", "store:" + directory[1:], target, succeeds=succeeds)
    return read_files(target)


@pytest.fixture(scope="module")
def linked_proposal(gateway):
    """The path of a proposal. All links of its dataset "scan" can be followed, and none of "broken"."""
    proposal, outside = make_dataset_path().rpartition("/")[0], make_dataset_path()
    for name in ("scan/run/a", "scan/run/d/b", "scan/l.txt", "scan/l-2/c", "scan/l0", "other/e", "broken/file"):
        gateway.send_request("PUT", f"{proposal}/{name}", name.encode())
    gateway.send_request("PUT", outside + "/secret", b"secret")
    links = {"l": "run", "l.1": "l/d/", "m": "./l.txt", "n": "m", "o": "../other", "p": proposal + "/scan/l.1/../a"}
    create_links(gateway.cluster, proposal + "/scan", {**links, "run/q": "../o/e"})
    links = {"dangling": "absent", "loop": "loop", "host": "/data/f", "above": "../../../../f", "cycle": "."}
    create_links(gateway.cluster, proposal + "/broken", {**links, "denied": outside + "/secret", "hidden": outside})
    paldera.wait_until_remote_safe(proposal, connection=gateway.get_connection())
    return proposal


SCAN_CONTENTS = {
    **{f"{run}/{name}": b"scan/run/" + name.encode() for run in ("run", "l") for name in ("a", "d/b")},
    **{name: b"scan/" + name.encode() for name in ("l-2/c", "l0")},
    **dict.fromkeys(("l.txt", "m", "n"), b"scan/l.txt"),
    **dict.fromkeys(("o/e", "run/q", "l/q"), b"other/e"),
    "l.1/b": b"scan/run/d/b",
    "p": b"scan/run/a",
}


@pytest.mark.parametrize("client_name, site", [("aws", "primary"), ("aws", "north"), ("rclone", "primary")])
def test_copy_has_every_target_or_fails(gateway, linked_proposal, current_clients, client_name, site, tmp_path):
    visitor = gateway.create_key("--read", linked_proposal).select_server(site).wait_until_key_is_known()
    runner = ProgramRunner(visitor, current_clients, tmp_path)
    assert download_directory(runner, client_name, linked_proposal + "/scan", tmp_path / "scan") == SCAN_CONTENTS
    files = download_directory(runner, client_name, linked_proposal + "/broken", tmp_path / "broken", succeeds=False)
    assert files == {"file": b"broken/file"}


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_listings_with_links_equal_a_model(gateway, linked_proposal, operation):
    client = gateway.create_key("--read", linked_proposal).wait_until_key_is_known().create_boto3_client()
    root = get_object_key(linked_proposal) + "/scan/"
    keys = sorted(root + name for name in SCAN_CONTENTS)
    for prefix in (root + suffix for suffix in ("", "l", "l.", "l/", "l/d", "l.1/", "o/", "m/", "l/absent/")):
        for delimiter in ("", "/", "."):
            parts = [key[len(prefix) :].partition(delimiter or "\0") for key in keys if key.startswith(prefix)]
            expected = sorted({prefix + head + separator for head, separator, _ in parts})
            for page_size in (1, 1000):
                assert list(list_items(client, operation, page_size, Prefix=prefix, Delimiter=delimiter)) == expected
    for start in (root + name for name in ("l", "l-", "l.1", "l.2", "l/", "l/b")):
        arguments = {"Prefix": root, "Marker" if operation == "list_objects" else "StartAfter": start}
        assert list(list_items(client, operation, 1000, **arguments)) == [key for key in keys if key > start]


def test_unreadable_links_are_listed_and_reveal_nothing_of_their_targets(gateway, linked_proposal):
    visitor, directory = gateway.create_key("--read", linked_proposal), linked_proposal + "/broken/"
    expected_statuses = dict(above=409, cycle=404, dangling=409, denied=403, file=200, hidden=403, host=403, loop=409)
    items = visitor.create_boto3_client().list_objects_v2(Bucket=BUCKET, Prefix=get_object_key(directory))["Contents"]
    sizes = {item["Key"].rpartition("/")[2]: item["Size"] for item in items}
    assert {name: visitor.send_request("GET", directory + name).status for name in sizes} == expected_statuses
    assert sizes["denied"] == sizes["hidden"] + len("/secret") and all(sizes.values())
    assert visitor.send_request("GET", directory + "hidden/secret").status == 403
    assert visitor.send_request("GET", f"/{BUCKET}?prefix={quote_key(directory + 'hidden/')}").status == 403


def quote_key(path):
    return urllib.parse.quote(get_object_key(path), safe="")


def test_listing_and_head_agree_and_a_deletion_spares_the_target(gateway):
    dataset = make_dataset_path()
    reader = gateway.create_key("--read", dataset).wait_until_key_is_known()
    client = reader.create_boto3_client()
    gateway.send_request("PUT", dataset + "/run/f", b"data")
    create_links(gateway.cluster, dataset, {"latest": "run", "master": "run/f"})
    for item in client.list_objects_v2(Bucket=BUCKET, Prefix=get_object_key(dataset))["Contents"]:
        head = client.head_object(Bucket=BUCKET, Key=item["Key"])
        assert (item["ETag"], item["Size"], item["LastModified"]) == (head["ETag"], 4, head["LastModified"])
    assert [reader.send_request("HEAD", dataset + name).status for name in ("/latest/", "/latest/g")] == [200, 404]
    assert gateway.send_request("DELETE", dataset + "/latest/f").get_error() == (409, "ParentIsLink")
    for name in ("/latest", "/master"):
        assert gateway.send_request("DELETE", dataset + name).status == 204
    assert list(list_items(client, "list_objects_v2", 1000, Prefix=get_object_key(dataset))) == [
        get_object_key(dataset) + "/run/f"
    ]


def test_north_never_denies_a_path_through_a_link_that_it_lacks(create_cluster):
    primary = Gateway.create_for_admin(create_cluster("--servers", 7, "--code", "2+3", "--wan-rate", "400kB/s"))
    cluster, dataset = primary.cluster, make_dataset_path()
    primary.send_request("PUT", dataset + "/run/f", b"old")
    create_links(cluster, dataset, {"early": "run", "future": "next"})
    paldera.wait_until_remote_safe(dataset, connection=primary.get_connection())
    visitor, proxied = (
        primary.create_key("--read", dataset, *options).select_server("north").wait_until_key_is_known()
        for options in ((), ("--proxy-reads",))
    )
    # Replicating this file takes minutes, and later events wait for it.
    primary.send_request("PUT", dataset + "/large", random.randbytes(100_000_000))
    primary.send_request("PUT", dataset + "/next/f", b"new")
    create_links(cluster, dataset, {"late": "run", "master": "next/f"})

    def wait_for_answer(client, path):
        return wait_until(lambda: (response := client.send_request("GET", path)).status != 503 and response, path)

    for name, content in (("late/f", b"old"), ("future/f", b"new"), ("master", b"new")):
        assert wait_for_answer(proxied, f"{dataset}/{name}").body == content
    assert wait_for_answer(visitor, dataset + "/future/f").status == 307
    assert visitor.send_request("GET", f"/{BUCKET}?prefix={quote_key(dataset + '/future/')}").status == 503
    # "future" is a directory at the primary, so it is neither an object nor empty.
    assert visitor.send_request("GET", f"/{BUCKET}").status == 503
    prefixes = [f"{get_object_key(dataset)}/{name}" for name in ("", "early/", "future/", "run/")]
    listing = wait_for_answer(visitor, f"/{BUCKET}?delimiter=%2F&prefix={quote_key(dataset + '/')}")
    assert (listing.find_texts("Prefix"), listing.find_texts("Key")) == (prefixes, [])
    cluster.cut_wan()
    statuses = [visitor.send_request("GET", f"{dataset}/{name}").status for name in ("early/f", "late/f", "future/f")]
    assert statuses == [200, 503, 503]
    assert visitor.send_request("GET", f"/{BUCKET}").status == 503
    listing = visitor.send_request("GET", f"/{BUCKET}?prefix={quote_key(dataset + '/early/')}")
    assert listing.find_texts("Key") == [f"{get_object_key(dataset)}/early/f"]


@pytest.mark.parametrize(
    "option, prefix, unresolved_names",
    [
        ("--write", "other", set()),
        ("--write", "links", {"chain", "directory", "file"}),
        ("--delete", "middle", {"chain"}),
        ("--write", "raw/frame", {"chain", "directory", "file"}),
        ("--delete", "raw/scratch", {"directory"}),
    ],
)
def test_link_is_followed_only_for_a_key_that_cannot_modify_it_or_its_target(gateway, option, prefix, unresolved_names):
    dataset = make_dataset_path()
    links = {"chain": "../middle/link", "directory": "../raw", "file": "../raw/frame"}
    gateway.send_request("PUT", dataset + "/raw/frame", b"data")
    gateway.cluster.run_command("mkdir", dataset + "/links", dataset + "/middle")
    create_links(gateway.cluster, dataset + "/links", {**links, "../middle/link": "../raw/frame"})
    user = gateway.create_key("--read", dataset, option, f"{dataset}/{prefix}").wait_until_key_is_known()
    client = user.create_boto3_client()
    items = client.list_objects_v2(Bucket=BUCKET, Prefix=get_object_key(dataset + "/links/"))["Contents"]
    for (name, target), item in zip(links.items(), items, strict=True):
        path = f"/{BUCKET}/{item['Key']}"
        head = client.head_object(Bucket=BUCKET, Key=item["Key"])
        assert (item["ETag"], item["Size"], item["LastModified"]) == (
            head["ETag"],
            head["ContentLength"],
            head["LastModified"],
        )
        if name not in unresolved_names:
            assert user.send_request("GET", path).body == b"data"
            continue
        assert (path, item["Size"]) == (f"{dataset}/links/{name}", len(target))
        for unreadable_path in (path, path + "/frame"):
            assert user.send_request("GET", unreadable_path).get_error() == (409, "UnresolvedLink")
        assert user.send_request("HEAD", path + "/frame").status == 409
        copy = gateway.send_request("PUT", dataset + "/copy", headers={"x-amz-copy-source": path})
        assert copy.get_error() == (409, "UnresolvedLink")


def stage_link(gateway, tmp_path, is_file_newer):
    """Return a staging dataset with the link "best", and a local directory with a file of the link's size."""
    dataset, tree = make_dataset_path(), tmp_path / "tree"
    tree.mkdir()
    (tree / "frame").write_bytes(b"frame")
    (tree / "best").symlink_to("frame")
    gateway.cluster.run_command("stage", dataset)
    gateway.cluster.run_command("put", "-r", tree, dataset)
    for path in list(tree.iterdir()):
        path.unlink()
    (tree / "best").write_bytes(b"local")
    file_time_s = time.time() + 3600 if is_file_newer else 1e9
    os.utime(tree / "best", (file_time_s, file_time_s))
    return dataset, tree


@pytest.mark.parametrize("options", [[], ["--checksum"], ["--update"], ["--update", "--use-server-modtime"]])
def test_rclone_move_replaces_a_link_of_equal_size(gateway, rclone_directory, tmp_path, options):
    dataset, tree = stage_link(gateway, tmp_path, is_file_newer="--update" in options)
    runner = ProgramRunner(gateway, rclone_directory, tmp_path)
    runner.run_rclone_command("move", *options, tree, f"store:{dataset[1:]}")
    assert [gateway.cluster.get_bytes(f"{dataset}/{name}") for name in ("best", "frame")] == [b"local", b"frame"]


def test_age_filters_of_rclone_see_the_time_of_a_link(gateway, current_clients, tmp_path):
    dataset, _ = stage_link(gateway, tmp_path, is_file_newer=False)
    runner, remote = ProgramRunner(gateway, current_clients, tmp_path), f"store:{dataset[1:]}"
    runner.run_rclone_command("delete", "--min-age", "30d", remote)
    gateway.cluster.run_command("stat", dataset + "/best")
    runner.run_rclone_command("copy", "--max-age", "1d", remote, tmp_path / "copy", succeeds=False)


def test_aws_sync_never_takes_a_link_of_equal_size_for_a_newer_file(gateway, current_clients, tmp_path):
    dataset, tree = stage_link(gateway, tmp_path, is_file_newer=True)
    runner = ProgramRunner(gateway, current_clients, tmp_path)
    runner.run_aws_command("s3", "sync", "s3:/" + dataset, tree, succeeds=False)
    assert read_files(tree) == {"best": b"local", "frame": b"frame"}
    runner.run_aws_command("s3", "sync", tree, "s3:/" + dataset)
    assert gateway.cluster.get_bytes(dataset + "/best") == b"local"


def test_rclone_move_keeps_a_link_that_differs_from_its_destination(gateway, current_clients, tmp_path):
    dataset, runner = make_dataset_path(), ProgramRunner(gateway, current_clients, tmp_path)
    gateway.cluster.run_command("mkdir", "-p", dataset + "/new", dataset + "/old")
    create_links(gateway.cluster, dataset, {"new/latest": "run2", "old/latest": "run1"})
    runner.run_rclone_command("move", f"store:{dataset[1:]}/new", f"store:{dataset[1:]}/old", succeeds=False)
    gateway.cluster.run_command("stat", dataset + "/new/latest")


@pytest.mark.parametrize(
    "options, link, target, destination",
    [
        (["--size-only"], "latest", "raw", "latest"),
        (["--size-only", "--fast-list"], "latest", "raw", "latest"),
        (["--update", "--use-server-modtime"], "latest", "raw", "latest"),
        (["--size-only", "--fast-list"], "run", "raw/run", ""),
    ],
)
def test_move_that_compares_only_listings_deletes_nothing(
    gateway, current_clients, tmp_path, options, link, target, destination
):
    dataset, runner = make_dataset_path(), ProgramRunner(gateway, current_clients, tmp_path)
    tree = tmp_path / "tree"
    (tree / "raw/run").mkdir(parents=True)
    for index in range(70):
        (tree / f"raw/run/frame{index}").write_bytes(b"data")
    for name, link_target in {link: target, "raw/run/master": "frame0", "raw/run/host": "/data/frame"}.items():
        (tree / name).symlink_to(link_target)
    gateway.cluster.run_command("put", "-r", tree, dataset)

    def list_paths():
        return [entry["path"] for entry in gateway.cluster.run_json_lines_command("ls", "-r", dataset)]

    expected_paths = list_paths()
    # A backend option makes the destination another remote, which may overlap the source.
    remotes = (f"store:{dataset[1:]}/raw", f"store,list_chunk=67:{dataset[1:]}/{destination}")
    runner.run_rclone_command("move", *options, *remotes, succeeds=False)
    assert list_paths() == expected_paths


@pytest.mark.parametrize("is_move", [False, True])
def test_purge_deletes_a_tree_with_links_in_one_pass(gateway, current_clients, tmp_path, is_move):
    dataset, runner = make_dataset_path(), ProgramRunner(gateway, current_clients, tmp_path)
    for index in range(10):
        gateway.send_request("PUT", f"{dataset}/raw/frame{index}", b"data")
    gateway.cluster.run_command("mkdir", dataset + "/empty")
    create_links(gateway.cluster, dataset, {"latest": "raw", "master": "raw/frame0", "scratch": "empty"})
    remote = f"store:{dataset[1:]}"
    runner.run_rclone_command("move" if is_move else "copy", remote, tmp_path / "copy", succeeds=False)
    assert read_files(tmp_path / "copy") == {f"raw/frame{index}": b"data" for index in range(10)}
    runner.run_rclone_command("purge", remote)
    assert not list(list_items(gateway.create_boto3_client(), "list_objects_v2", 1000, Prefix=get_object_key(dataset)))


def test_directory_key_deletes_no_link(gateway):
    dataset = make_dataset_path()
    gateway.cluster.run_command("mkdir", "-p", dataset + "/raw/empty")
    create_links(gateway.cluster, dataset, {"latest": "raw", "scratch": "raw/empty"})
    assert gateway.send_request("DELETE", dataset + "/latest/empty/").get_error() == (409, "ParentIsLink")
    for key in ("/latest/", "/scratch/"):
        assert gateway.send_request("DELETE", dataset + key).status == 204
    paths = {entry["path"] for entry in gateway.cluster.run_json_lines_command("ls", "-r", dataset)}
    assert paths == {f"{dataset}/{name}" for name in ("latest", "raw", "raw/empty", "scratch")}
