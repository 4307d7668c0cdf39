"""A symbolic link stands for its target, unless it is opaque to the key: listed as an old object, and unreadable."""

import os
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

# No opaque object has this size: it exceeds that of the target, or is at most 4,096 bytes.
TARGET_CONTENT, LOCAL_CONTENT = b"frame" * 1000, b"local" * 1000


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
    expected_statuses = dict(above=409, cycle=409, dangling=409, denied=403, file=200, hidden=403, host=403, loop=409)
    items = visitor.create_boto3_client().list_objects_v2(Bucket=BUCKET, Prefix=get_object_key(directory))["Contents"]
    sizes = {item["Key"].rpartition("/")[2]: item["Size"] for item in items}
    assert {name: visitor.send_request("GET", directory + name).status for name in sizes} == expected_statuses
    for name in sizes.keys() - {"file"}:
        head = visitor.send_request("HEAD", directory + name)
        assert (head.status, int(head.headers["content-length"])) == (200, sizes[name]) and sizes[name] > 0
        assert head.headers["last-modified"] == "Thu, 01 Jan 1970 00:00:00 GMT"
    assert visitor.send_request("HEAD", directory + "hidden/secret").status == 403
    assert visitor.send_request("HEAD", directory + "dangling/file").status == 409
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


@pytest.mark.parametrize("links_directory", [False, True])
def test_file_that_was_compared_through_a_link_is_deleted_only_after_the_link(gateway, links_directory):
    source, destination = make_dataset_path(), make_dataset_path()
    rclone_fields = {"user-agent": "rclone/v1.60.1"}
    for path in (source + "/frame", source + "/other", destination + "/notes"):
        gateway.send_request("PUT", path, b"data")
    create_links(gateway.cluster, destination, {"link": source if links_directory else source + "/frame"})
    alias = destination + ("/link/frame" if links_directory else "/link")
    assert gateway.send_request("HEAD", alias, headers=rclone_fields).status == 200

    other_gateway = gateway.select_server(index=1)
    response = other_gateway.send_request("DELETE", source + "/frame", headers=rclone_fields)
    assert (response.status, response.find_texts("Code")) == (409, ["ObjectHasAlias"])
    assert destination + "/link" in response.find_texts("Message")[0]
    narrow_key = gateway.create_key("--read", source, "--delete", source)
    response = narrow_key.send_request("DELETE", source + "/frame", headers=rclone_fields)
    assert response.status == 409 and destination not in response.find_texts("Message")[0]
    reader = gateway.create_key("--read", source, "--read", destination).wait_until_key_is_known()
    assert reader.send_request("GET", alias).body == b"data"

    for path in (source + "/other", destination + "/link", source + "/frame"):
        assert other_gateway.send_request("DELETE", path, headers=rclone_fields).status == 204
    assert gateway.send_request("GET", source + "/frame").status == 404


@pytest.mark.parametrize("alias_fields", [{}, {"user-agent": "aws-cli/2"}])
def test_refused_deletion_of_an_alias_does_not_permit_a_concurrent_move(gateway, alias_fields):
    dataset = make_dataset_path()
    rclone_fields = {"user-agent": "rclone/v1.60.1"}
    source, alias = dataset + "/raw/frame", dataset + "/latest/frame"
    gateway.send_request("PUT", source, b"data")
    create_links(gateway.cluster, dataset, {"latest": "raw"})
    # Each attempt of a move compares the alias, and then deletes the source once.
    for _ in range(3):
        assert gateway.send_request("HEAD", alias, headers=rclone_fields).status == 200
        assert gateway.send_request("DELETE", alias, headers=alias_fields).get_error() == (409, "ParentIsLink")
        assert gateway.send_request("DELETE", source, headers=rclone_fields).get_error() == (409, "ObjectHasAlias")
    # The second attempt of a purge compares nothing.
    assert gateway.send_request("DELETE", source, headers=rclone_fields).status == 204
    assert gateway.send_request("DELETE", alias, headers=rclone_fields).get_error() == (409, "ParentIsLink")
    assert gateway.send_request("DELETE", dataset + "/latest", headers=rclone_fields).status == 204


ALL_KEYS = {"chain", "directory", "directory/frame", "file"}


@pytest.mark.parametrize(
    "option, prefix, is_staged, opaque_keys",
    [
        ("--delete", "links", True, set()),
        ("--write", "raw", False, set()),
        ("--write", "raw", True, ALL_KEYS - {"directory"}),
        ("--write", "middle", True, {"chain"}),
        ("--delete", "middle", False, {"chain"}),
        ("--delete", "raw", False, ALL_KEYS),
        ("--delete", "raw/scratch", False, {"directory"}),
    ],
)
def test_object_is_opaque_to_a_key_that_can_change_what_it_depends_on(gateway, option, prefix, is_staged, opaque_keys):
    dataset = make_dataset_path()
    if is_staged:
        gateway.cluster.run_command("stage", dataset)
    links = {"chain": "../middle/link", "directory": "../raw", "file": "../raw/frame"}
    gateway.send_request("PUT", dataset + "/raw/frame", b"data")
    gateway.cluster.run_command("mkdir", dataset + "/links", dataset + "/middle")
    create_links(gateway.cluster, dataset + "/links", {**links, "../middle/link": "../raw/frame"})
    grants = ("--read", dataset, "--write", dataset + "/copy", option, f"{dataset}/{prefix}")
    user = gateway.create_key(*grants).wait_until_key_is_known()
    client, root = user.create_boto3_client(), get_object_key(dataset + "/links/")
    expected_keys = [root + name for name in sorted(opaque_keys | ALL_KEYS - {"directory"})]
    assert list(list_items(client, "list_objects_v2", 1, Prefix=root)) == expected_keys
    for item in client.list_objects_v2(Bucket=BUCKET, Prefix=root)["Contents"]:
        path, head = f"/{BUCKET}/{item['Key']}", client.head_object(Bucket=BUCKET, Key=item["Key"])
        head["Size"] = head["ContentLength"]
        assert all(item[name] == head[name] for name in ("ETag", "Size", "LastModified"))
        if item["Key"].removeprefix(root) not in opaque_keys:
            assert user.send_request("GET", path).body == b"data"
            continue
        assert item["LastModified"].timestamp() == 0 and item["Size"] != 0
        # The size derives from the random path, and avoids only that of the link's own target.
        assert item["Size"] != len(b"data") or item["Key"] == root + "directory"
        for fields in ({}, {"if-none-match": item["ETag"]}, {"range": "bytes=5000-"}):
            assert user.send_request("GET", path, headers=fields).get_error() == (409, "UnresolvedLink")
        copy = user.send_request("PUT", dataset + "/copy", headers={"x-amz-copy-source": path})
        assert copy.get_error() == (409, "UnresolvedLink")


def test_opaque_object_is_larger_than_its_target(gateway):
    """Otherwise a client would take an offset within the target for the end of the file, and send no GET."""
    dataset, client = make_dataset_path(), gateway.create_boto3_client()
    gateway.send_request("PUT", dataset + "/frame", TARGET_CONTENT)
    create_links(gateway.cluster, dataset, {"best": "frame"})
    key = get_object_key(dataset + "/best")
    (item,) = client.list_objects_v2(Bucket=BUCKET, Prefix=key)["Contents"]
    assert item["Size"] == client.head_object(Bucket=BUCKET, Key=key)["ContentLength"] > len(TARGET_CONTENT)


def stage_link(gateway, tmp_path, target="frame"):
    """Return a staging dataset with the link "best", and a local directory with an older file of the target's size."""
    dataset, tree = make_dataset_path(), tmp_path / "tree"
    tree.mkdir()
    (tree / "frame").write_bytes(TARGET_CONTENT)
    (tree / "best").symlink_to(target)
    gateway.cluster.run_command("stage", dataset)
    gateway.cluster.run_command("put", "-r", tree, dataset)
    for path in list(tree.iterdir()):
        path.unlink()
    (tree / "best").write_bytes(LOCAL_CONTENT)
    os.utime(tree / "best", (1e9, 1e9))
    return dataset, tree


@pytest.mark.parametrize("target", ["frame", "absent"])
@pytest.mark.parametrize("option", ["--fast-list", "--checksum", "--size-only", "--update"])
def test_rclone_move_replaces_a_link(gateway, rclone_directory, tmp_path, option, target):
    dataset, tree = stage_link(gateway, tmp_path, target)
    runner = ProgramRunner(gateway, rclone_directory, tmp_path)
    runner.run_rclone_command("move", option, tree, f"store:{dataset[1:]}")
    contents = [gateway.cluster.get_bytes(f"{dataset}/{name}") for name in ("best", "frame")]
    assert contents == [LOCAL_CONTENT, TARGET_CONTENT]


def test_aws_sync_never_takes_a_link_for_a_newer_file(gateway, current_clients, tmp_path):
    dataset, tree = stage_link(gateway, tmp_path)
    runner = ProgramRunner(gateway, current_clients, tmp_path)
    runner.run_aws_command("s3", "sync", "s3:/" + dataset, tree, succeeds=False)
    assert read_files(tree) == {"best": LOCAL_CONTENT, "frame": TARGET_CONTENT}
    runner.run_aws_command("s3", "sync", tree, "s3:/" + dataset)
    assert gateway.cluster.get_bytes(dataset + "/best") == LOCAL_CONTENT


@pytest.mark.parametrize("client_name", ["aws", "s5cmd"])
def test_sync_from_links_into_its_destination_deletes_nothing(plain_gateway, current_clients, tmp_path, client_name):
    gateway, source, destination = plain_gateway, make_dataset_path(), make_dataset_path()
    paths = [f"{destination}/{name}" for name in ("raw/frame", "frame7", "frame8")]
    for path in (source + "/notes", *paths):
        gateway.send_request("PUT", path, b"data")
    create_links(gateway.cluster, source, {"raw": destination + "/raw", "best": paths[1], "worst": paths[2]})
    runner = ProgramRunner(gateway, current_clients, tmp_path)
    command, pattern = (("s3", "sync"), "") if client_name == "aws" else (("sync",), "*")
    arguments = ("--endpoint-url", gateway.endpoint, *command, "--delete", f"s3:/{source}/{pattern}")
    for _ in range(2):
        runner.run_program(client_name, *arguments, f"s3:/{destination}/", succeeds=False)
        assert [gateway.cluster.get_bytes(path) for path in paths] == [b"data"] * len(paths)


def test_rclone_move_onto_a_link_that_a_read_only_key_follows_deletes_nothing(gateway, rclone_directory, tmp_path):
    source, destination = make_dataset_path(), make_dataset_path()
    for path in (source + "/frame", destination + "/notes"):
        gateway.send_request("PUT", path, b"data")
    create_links(gateway.cluster, destination, {"frame": source + "/frame"})
    reader = gateway.create_key("--read", source, "--read", destination).wait_until_key_is_known()
    remote = f'store,access_key_id={reader.access_key},secret_access_key="{reader.secret_key}"'
    runner = ProgramRunner(gateway, rclone_directory, tmp_path)
    runner.run_rclone_command("move", f"store:{source[1:]}", f"{remote}:{destination[1:]}", succeeds=False)
    assert gateway.cluster.get_bytes(source + "/frame") == b"data"


def test_rclone_move_keeps_a_link_that_differs_from_its_destination(gateway, current_clients, tmp_path):
    dataset, runner = make_dataset_path(), ProgramRunner(gateway, current_clients, tmp_path)
    gateway.cluster.run_command("mkdir", "-p", dataset + "/new", dataset + "/old")
    create_links(gateway.cluster, dataset, {"new/latest": "run2", "old/latest": "run1"})
    # Equal sizes are a rare accident, and the digests still differ then.
    runner.run_rclone_command(
        "move", "--checksum", f"store:{dataset[1:]}/new", f"store:{dataset[1:]}/old", succeeds=False
    )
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
def test_purge_deletes_a_tree_that_was_listed_through_links(gateway, current_clients, tmp_path, is_move):
    dataset, runner = make_dataset_path(), ProgramRunner(gateway, current_clients, tmp_path)
    for index in range(10):
        gateway.send_request("PUT", f"{dataset}/raw/frame{index}", b"data")
    create_links(gateway.cluster, dataset, {"latest": "raw", "master": "raw/frame0"})
    remote = f"store:{dataset[1:]}"
    arguments = ("--check-first", "--retries=1", remote, tmp_path / "copy")
    expected_names = [f"raw/frame{index}" for index in range(10)]
    if is_move:
        runner.run_rclone_command("move", *arguments, succeeds=False)
    else:
        reader = gateway.create_key("--read", dataset).wait_until_key_is_known()
        ProgramRunner(reader, current_clients, tmp_path).run_rclone_command("copy", *arguments)
        expected_names += ["master", *(f"latest/frame{index}" for index in range(10))]
    assert read_files(tmp_path / "copy") == dict.fromkeys(expected_names, b"data")
    runner.run_rclone_command("purge", "--retries=3", remote)
    assert not list(list_items(gateway.create_boto3_client(), "list_objects_v2", 1000, Prefix=get_object_key(dataset)))


def test_directory_key_deletes_only_a_link_to_an_empty_directory(gateway):
    dataset, rclone_fields = make_dataset_path(), {"user-agent": "rclone/v1.60.1"}
    gateway.cluster.run_command("mkdir", "-p", dataset + "/raw/empty")
    create_links(gateway.cluster, dataset, {"latest": "raw", "scratch": "raw/empty"})
    for key in ("/latest/", "/latest/empty/"):
        assert gateway.send_request("DELETE", dataset + key, headers=rclone_fields).get_error() == (409, "ParentIsLink")
    assert gateway.send_request("DELETE", dataset + "/scratch/", headers=rclone_fields).status == 204
    paths = {entry["path"] for entry in gateway.cluster.run_json_lines_command("ls", "-r", dataset)}
    assert paths == {f"{dataset}/{name}" for name in ("latest", "raw", "raw/empty")}
