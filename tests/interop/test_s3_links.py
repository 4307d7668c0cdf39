"""A symbolic link stands for its target. One that cannot be followed makes a copy fail."""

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
    client, root = gateway.create_boto3_client(), get_object_key(linked_proposal) + "/scan/"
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
    client, dataset = gateway.create_boto3_client(), make_dataset_path()
    gateway.send_request("PUT", dataset + "/run/f", b"data")
    create_links(gateway.cluster, dataset, {"latest": "run", "master": "run/f"})
    for item in client.list_objects_v2(Bucket=BUCKET, Prefix=get_object_key(dataset))["Contents"]:
        head = client.head_object(Bucket=BUCKET, Key=item["Key"])
        assert (item["ETag"], item["Size"], item["LastModified"]) == (head["ETag"], 4, head["LastModified"])
    assert [gateway.send_request("HEAD", dataset + name).status for name in ("/latest/", "/latest/g")] == [200, 404]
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
    assert gateway.send_request("GET", alias).body == b"data"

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
    command = "move" if is_move else "copy"
    runner.run_rclone_command(command, "--check-first", "--retries=1", remote, tmp_path / "copy", succeeds=not is_move)
    assert len(read_files(tmp_path / "copy")) == 21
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
