"""The live feed, the Python package and the command line through a gateway."""

import itertools
import os
import random
from dataclasses import replace

import pytest

import paldera
from cli_helpers import describe_tree, make_dataset_path, parse_json_lines, read_files, write_files
from local_cluster import run_paldera


def put_frames(gateway, dataset, indexes):
    for index in indexes:
        assert gateway.send_request("PUT", f"{dataset}/frame-{index}", b"x" * index).status == 200


def follow_sequences(gateway, dataset, **options):
    return [event.sequence for event in paldera.follow(dataset, connection=gateway.get_connection(), **options)]


def test_live_cursor_resumes_at_the_other_site(gateway):
    dataset, heartbeats = make_dataset_path(), []

    def record_heartbeat(heartbeat):
        """The first heartbeat shows that the feed is open, although the dataset does not exist yet."""
        heartbeats.append(heartbeat)
        if len(heartbeats) == 1:
            put_frames(gateway, dataset, range(1, 4))

    events = paldera.follow(dataset, connection=gateway.get_connection(), on_heartbeat=record_heartbeat)
    first_events = list(itertools.islice(events, 3))
    assert [(event.sequence, event.type, event.path, event.size) for event in first_events] == [
        (index, "file", f"{dataset}/frame-{index}", index) for index in range(1, 4)
    ]
    assert heartbeats[0] == paldera.Heartbeat(last_sequence=0, remote_safe_sequence=0, lag=0, site_lag=0)
    put_frames(gateway, dataset, range(4, 6))
    gateway.cluster.run_command("finish", dataset)
    north = gateway.select_server("north", 3)
    events = list(paldera.follow(dataset, after=first_events[-1].id, connection=north.get_connection()))
    assert [(event.sequence, event.type, event.remote_safe) for event in events] == [
        (4, "file", True),
        (5, "file", True),
        (6, "finished", True),
    ]
    assert events[0].checksum == gateway.cluster.run_json_command("stat", events[0].path)["checksum"]
    # A bare sequence number needs any-history.
    assert north.send_request("GET", dataset + "?paldera-feed", headers={"last-event-id": "5"}).status == 400
    assert north.send_request("GET", dataset + "?from=6&paldera-feed=").status == 400
    with pytest.raises(ValueError, match="any_history"):
        follow_sequences(north, dataset, from_sequence=6)
    body = north.send_request("GET", dataset + "?any-history=&paldera-feed=", headers={"last-event-id": "5"}).body
    assert b"id: 5-" not in body and b"id: 6-" in body and body.endswith(b'data: {"state":"finished"}\n\n')
    last_id = f"5-{events[1].time_unix_ns}"
    assert b"id: 6-" in north.send_request("GET", dataset + "?paldera-feed", headers={"last-event-id": last_id}).body
    # The id of another history's event.
    assert north.send_request("GET", dataset + "?paldera-feed", headers={"last-event-id": "5-1"}).status == 409


def test_modes_and_abort(gateway):
    dataset = make_dataset_path()
    put_frames(gateway, dataset, range(1, 11))
    gateway.cluster.run_command("finish", dataset)
    assert follow_sequences(gateway, dataset, every=4) == [4, 8]
    assert follow_sequences(gateway, dataset, newest_only=True) == [10]
    assert follow_sequences(gateway, dataset, from_sequence=99, any_history=True) == []
    dataset = make_dataset_path()
    put_frames(gateway, dataset, [1])
    gateway.cluster.run_command("finish", "--aborted", dataset)
    with pytest.raises(paldera.DatasetAborted):
        follow_sequences(gateway, dataset)


def test_names_stay_text_in_the_feed(gateway):
    dataset = make_dataset_path()
    paths = [f"{dataset}/{name}" for name in ('a\n\nevent: end\ndata: {"state":"aborted"}', os.fsdecode(b"\xff"))]
    for path in paths:
        gateway.cluster.put_bytes(path, b"")
    gateway.cluster.run_command("finish", dataset)
    assert [event.path for event in paldera.follow(dataset, connection=gateway.get_connection())] == [*paths, dataset]


def test_shared_feed_respects_grants_and_revocation(gateway):
    dataset = make_dataset_path()
    put_frames(gateway, dataset, [1])
    revoked, whole, narrow = (gateway.create_key("--read", path) for path in (dataset, dataset, dataset + "/frame-1"))
    feeds = [paldera.follow(dataset, connection=key.get_connection()) for key in (revoked, whole, narrow)]
    assert [next(feed).sequence for feed in feeds] == [1, 1, 1]
    gateway.cluster.run_command("key", "revoke", revoked.access_key)
    with pytest.raises(paldera.PalderaError, match="revoked"):
        next(feeds[0])
    put_frames(gateway, dataset, [2])
    gateway.cluster.run_command("finish", dataset)
    assert [[event.sequence for event in feed] for feed in feeds[1:]] == [[2, 3], [3]]


def test_follower_that_does_not_read_delays_no_one_and_loses_nothing(plain_gateway, tmp_path):
    dataset, file_count = make_dataset_path(), 4000
    put_frames(plain_gateway, dataset, [1])
    slow_feed = paldera.follow(dataset, connection=plain_gateway.get_connection())
    assert next(slow_feed).sequence == 1
    # Long names make the feed outgrow the socket buffers and the gateway's tail.
    directory = "/".join(["d" * 250] * 8)
    write_files(tmp_path, {str(index): b"" for index in range(file_count)})
    plain_gateway.cluster.run_command("put", "-r", tmp_path, f"{dataset}/{directory}")
    plain_gateway.cluster.run_command("finish", dataset)
    sequences = follow_sequences(plain_gateway, dataset)
    assert sequences == list(range(1, len(sequences) + 1)) and len(sequences) > file_count
    assert [event.sequence for event in slow_feed] == sequences[1:]


def test_command_line_needs_only_a_url_and_a_key(gateway, tmp_path):
    dataset, cluster = make_dataset_path(), gateway.cluster
    contents = {"a": random.randbytes(6_000_000), "b/c d": b"small", "b/empty": b""}
    cluster.run_command("put", "-r", write_files(tmp_path / "source", contents), dataset)
    cluster.run_command("mv", dataset + "/a", dataset + "/renamed")
    contents["renamed"] = contents.pop("a")
    cluster.run_command("finish", dataset)
    visitor = gateway.create_key("--read", dataset)

    def run_as_visitor(*arguments, key=visitor, **options):
        return run_paldera(*arguments, environment=key.get_paldera_environment(), **options).stdout

    run_as_visitor("wait", "--remote-safe", dataset)
    for arguments in (("ls", "--json", "-r", dataset), ("ls", dataset + "/b"), ("follow", "--json", dataset)):
        assert run_as_visitor(*arguments) == cluster.run_command(*arguments).stdout
    assert run_as_visitor("get", dataset + "/renamed", "-") == contents["renamed"]
    run_as_visitor("get", "-r", dataset, tmp_path / "tree")
    cluster.run_command("get", "-r", dataset, tmp_path / "native")
    assert describe_tree(tmp_path / "tree") == describe_tree(tmp_path / "native")
    north = visitor.select_server("north").wait_until_key_is_known()
    output = run_as_visitor("follow", "--json", dataset, "--output-directory", tmp_path / "mirror", key=north)
    assert parse_json_lines(output)[-1]["type"] == "finished"
    assert contents.items() <= read_files(tmp_path / "mirror").items()
    run_as_visitor("get", dataset + "/missing", "-", expected_status=3)
    run_as_visitor("get", dataset + "/b", "-", expected_status=1)
    run_as_visitor("ls", "/other", expected_status=1)
    for key in (replace(visitor, secret_key="wrong"), replace(visitor, ca_file=None)):
        run_as_visitor("ls", dataset, key=key, expected_status=1)
