"""Staging datasets through the command line and S3, at both sites."""

import urllib.parse

import boto3.s3.transfer

from cli_helpers import describe_tree, list_paths, make_dataset_path, write_files
from local_cluster import run_paldera, wait_until
from mount_helpers import generate_bytes
from s3_helpers import BUCKET, get_error, get_object_key, list_items


def stage_new_dataset(cluster):
    dataset = make_dataset_path()
    cluster.run_command("stage", dataset)
    return dataset


def test_command_line_replaces_staged_files_and_finish_replicates_the_tree(gateway, tmp_path):
    cluster = gateway.cluster
    dataset = stage_new_dataset(cluster)
    source = write_files(tmp_path / "source", {"a/b/large": generate_bytes(6_000_000), "a/empty": b"", "c": b"old"})
    (source / "link").symlink_to("c")
    cluster.run_command("put", "-r", source, f"{dataset}/tree")
    (source / "c").write_bytes(b"newer")
    (source / "link").unlink()
    (source / "link").symlink_to("a")
    cluster.run_command("put", "-r", source, f"{dataset}/tree")
    cluster.put_bytes(f"{dataset}/result", b"first")
    cluster.put_bytes(f"{dataset}/result.tmp", b"second")
    cluster.run_command("mv", f"{dataset}/result.tmp", f"{dataset}/result")

    entry = cluster.run_json_command("stat", f"{dataset}/result")
    expected = {"staged": True, "open": False, "remote_safe": False, "sequence": None, "dataset_state": "staging"}
    assert {name: entry[name] for name in expected} == expected and entry["margin"] == 4
    assert b"(staging)" in cluster.run_command("ls", dataset.rpartition("/")[0]).stdout
    assert b"dataset staging complete" in cluster.run_command("manifest", "export", dataset).stdout
    assert cluster.run_json_command("verify", dataset)["file_count"] == 4
    cluster.run_command("admin", "fsck")
    cluster.wait_for_status(lambda status: (status["staged_bytes"] or 0) >= 6_000_011, "the staged bytes are counted")
    assert cluster.get_status()["oldest_staged_age_seconds"] > 0
    cluster.run_command("admin", "export-unreplicated", tmp_path / "export")
    assert (tmp_path / "export" / dataset[1:] / "result").read_bytes() == b"second"
    cluster.run_command("get", "-r", f"{dataset}/tree", tmp_path / "staged")
    assert describe_tree(tmp_path / "staged") == describe_tree(source)
    assert b"paldera finish" in cluster.run_command("wait", dataset, "--remote-safe", expected_status=4).stderr

    cluster.run_command("wait", dataset, "--remote-safe", site="north", expected_status=4)
    assert b"staging dataset" in cluster.run_command("ls", dataset, site="north", expected_status=4).stderr
    assert cluster.run_command("get", f"{dataset}/result", "-", site="north").stdout == b"second"
    cluster.run_command("get", "--no-redirect", f"{dataset}/result", "-", site="north", expected_status=4)
    cluster.run_command("get", "-r", dataset, tmp_path / "incomplete", site="north", expected_status=4)

    cluster.run_command("finish", dataset)
    cluster.run_command("wait", dataset, "--remote-safe")
    cluster.run_command("get", "-r", f"{dataset}/tree", tmp_path / "north", site="north")
    assert describe_tree(tmp_path / "north") == describe_tree(source)
    events = cluster.run_json_lines_command("follow", dataset, site="north")
    names = [event["path"].removeprefix(dataset) for event in events if event["type"] == "file"]
    assert names == ["/result", "/tree/a/b/large", "/tree/a/empty", "/tree/c"]
    assert "staged" not in cluster.run_json_command("stat", f"{dataset}/result")
    cluster.put_bytes(f"{dataset}/result", b"third", expected_status=1)
    cluster.run_command("stage", dataset, expected_status=1)
    cluster.run_command("admin", "fsck")


def test_s3_replaces_copies_and_deletes_staged_objects(gateway, tmp_path):
    cluster, client = gateway.cluster, gateway.create_boto3_client()
    dataset = stage_new_dataset(cluster)
    key, large_content = get_object_key(f"{dataset}/a/object"), generate_bytes(12_000_000)
    tags = [client.put_object(Bucket=BUCKET, Key=key, Body=body)["ETag"] for body in (b"", b"one", b"two")]
    (tmp_path / "large").write_bytes(large_content)
    config = boto3.s3.transfer.TransferConfig(multipart_threshold=5 << 20, multipart_chunksize=5 << 20)
    client.upload_file(str(tmp_path / "large"), BUCKET, key, Config=config)
    response = gateway.send_request("GET", f"/{BUCKET}/{key}")
    assert response.body == large_content and len({*tags, response.headers["etag"]}) == 4
    assert response.headers["x-paldera-staged"] == "true" and "x-amz-replication-status" not in response.headers
    assert gateway.send_request("PUT", f"/{BUCKET}/{key}", b"new", {"if-none-match": "*"}).status == 412
    assert get_error(client.get_object, Bucket=BUCKET, Key=key, IfMatch=tags[-1])[0] == 412
    assert gateway.select_server("north").send_request("GET", f"/{BUCKET}/{key}").status == 307
    north, prefix = gateway.select_server("north"), get_object_key(dataset)
    listing_target = f"/{BUCKET}?delimiter=%2F&list-type=2&prefix={urllib.parse.quote(prefix, safe='')}"
    wait_until(
        lambda: f"<Prefix>{prefix}/<".encode() in north.send_request("GET", listing_target).body,
        "North has the dataset's directory",
    )
    listing = north.send_request("GET", f"{listing_target}%2F")
    assert listing.status == 503 and b"staging dataset" in listing.body

    copy_key = get_object_key(f"{dataset}/copy")
    client.put_object(Bucket=BUCKET, Key=copy_key, Body=b"replaced")
    client.copy_object(Bucket=BUCKET, Key=copy_key, CopySource={"Bucket": BUCKET, "Key": key})
    client.delete_object(Bucket=BUCKET, Key=key)
    assert list(list_items(client, "list_objects_v2", 1, Prefix=get_object_key(dataset))) == [copy_key]
    assert cluster.get_bytes(f"{dataset}/copy") == large_content
    client.delete_object(Bucket=BUCKET, Key=copy_key)
    assert cluster.run_json_command("stat", dataset)["dataset_state"] == "staging"
    assert list_paths(cluster, dataset) == []


def test_beamline_setting_stages_new_datasets_below_its_prefixes(create_cluster):
    cluster = create_cluster("--sites", 1, "--servers", 7, "--code", "2+3")
    cluster.stop_cluster()
    site_config = cluster.get_site_config()
    text = site_config.read_text() + '\n[[beamlines]]\nname = "mx1"\nstaging_prefixes = ["processed/", "{}"]\n'
    site_config.write_text(text.replace('"{}"', '"too/many/names"'))
    result = run_paldera("server", "--config", site_config, "--name", "primary-00", expected_status=2)
    assert b"'too/many/names' must be relative to the beamline and have 1 to 2 names" in result.stderr
    site_config.write_text(text.replace('"{}"', '"*/scratch"'))
    cluster.start_cluster()
    cluster.wait_for_status(lambda status: status["beamlines"], "the setting is in effect")
    for dataset, expected_status in [("/mx1/processed/a", 0), ("/mx1/p1/scratch", 0), ("/mx1/p1/raw", 1)]:
        cluster.put_bytes(f"{dataset}/file", b"first")
        cluster.put_bytes(f"{dataset}/file", b"second", expected_status=expected_status)
