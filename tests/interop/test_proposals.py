"""The quota of a proposal and its closing to writes, through every interface."""

import errno
import subprocess
import time
import uuid

import pytest

from cluster_factory import open_cluster_factory
from local_cluster import kill_servers, make_key_variables, wait_until
from local_mount import open_mount
from mount_helpers import expect_error, requires_fuse
from s3_helpers import BUCKET, create_bucket_gateway
from status_helpers import fetch_document

SMALL_SITES = ("--servers", 6, "--code", "2+3", "--disks-per-server", 1, "--shards", 4)
MIB = 1 << 20
# After this time only the shards know that a proposal is closed.
ANNOUNCEMENT_DURATION_S = 21


@pytest.fixture(scope="module")
def gateway():
    with open_cluster_factory() as factory:
        yield create_bucket_gateway(factory(*SMALL_SITES))


@pytest.fixture
def cluster(gateway):
    return gateway.cluster


@pytest.fixture
def proposal():
    return f"/{BUCKET}/{uuid.uuid4().hex}"


def change_proposal(cluster, *arguments, **options):
    return cluster.run_command("admin", "proposal", *arguments, **options)


def list_rules(cluster, site):
    return cluster.run_json_lines_command("admin", "proposal", "list", site=site)


def get_refusal(cluster, path, expected_status, **options):
    return cluster.run_command("put", "-", path, stdin=b"x", expected_status=expected_status, **options).stderr.decode()


def is_writable(cluster, directory):
    path = f"{directory}/{uuid.uuid4().hex}"
    return cluster.run_command("put", "-", path, expected_status=None).returncode == 0


def assert_s3_refusal(gateway, path, status, code, text):
    response = gateway.send_request("PUT", path, b"x")
    assert (response.status, response.find_texts("Code")) == (status, [code])
    assert text in response.find_texts("Message")[0]


def get_space(path):
    output = subprocess.check_output(["df", "--block-size=1", "--output=size,avail", path])
    return tuple(map(int, output.split()[-2:]))


@requires_fuse
def test_quota_refuses_new_files_of_its_proposal(gateway, cluster, proposal):
    for name in ("notes", "a/1", "b/1"):
        cluster.put_bytes(f"{proposal}/{name}", bytes(MIB))
    cluster.put_bytes(f"{proposal}0/a/1", bytes(MIB))
    change_proposal(cluster, "quota", proposal, "8MiB")
    key = make_key_variables(cluster.run_json_command("key", "create", "--read", f"{proposal}0"))
    assert cluster.run_json_command("status", environment=key)["proposals"] == []
    with open_mount(cluster) as mount:
        for path in (proposal, f"{proposal}/a", f"{proposal}/a/1"):
            assert get_space(mount.get_path(path)) == (8 * MIB, 5 * MIB)
        assert get_space(mount.get_path(f"{proposal}0"))[0] == get_space(mount.root)[0] > 8 * MIB

        with open(mount.get_path(f"{proposal}/a/open"), "wb", buffering=0) as open_file:
            cluster.run_command("stage", f"{proposal}/staged")
            cluster.put_bytes(f"{proposal}/staged/1", bytes(5 * MIB))
            status = cluster.get_status()
            expected = {"path": proposal, "size_bytes": 8 * MIB, "quota_bytes": 8 * MIB, "over_quota": True}
            assert expected in status["proposals"] and status["admission"] == "open"
            assert any(
                item["condition"] == "quota_exceeded" and proposal in item["text"] for item in status["findings"]
            )
            assert proposal not in fetch_document(cluster.get_servers()[0], "/")[1]
            change_proposal(cluster, "quota", proposal, "8MiB")  # Returns when every client knows.
            message = f"the quota of proposal {proposal} is full (8.39 MB of 8.39 MB)"
            for name in ("a/2", "new/1", "staged/2"):
                assert message in get_refusal(cluster, f"{proposal}/{name}", 5)
            assert_s3_refusal(gateway, f"{proposal}/a/2", 503, "SlowDown", message)
            with expect_error(errno.ENOSPC):
                open(mount.get_path(f"{proposal}/a/2"), "wb")
            assert message in mount.read_log()
            assert is_writable(cluster, f"{proposal}0/a")
            time.sleep(ANNOUNCEMENT_DURATION_S / 2)
            open_file.write(b"completed")
        assert cluster.get_bytes(f"{proposal}/a/open") == b"completed"
        assert get_space(mount.get_path(proposal)) == (8 * MIB, 0)
    cluster.run_command("rm", f"{proposal}/b/1")
    wait_until(lambda: is_writable(cluster, f"{proposal}/a"), "the deletion has freed the quota")
    change_proposal(cluster, "quota", proposal, "1MiB")
    get_refusal(cluster, f"{proposal}/a/2", 5)
    change_proposal(cluster, "quota", proposal, "none")
    assert is_writable(cluster, f"{proposal}/a")
    assert all(rule["path"] != proposal for rule in list_rules(cluster, "primary"))


@requires_fuse
def test_closed_proposal_refuses_writes_and_completes_open_files(gateway, cluster, proposal):
    cluster.put_bytes(f"{proposal}/a/1", b"one")
    cluster.run_command("stage", f"{proposal}/staged")
    cluster.put_bytes(f"{proposal}/staged/1", b"staged")
    key = make_key_variables(cluster.run_json_command("key", "create", "--write", proposal, "--delete", proposal))
    message = f"proposal {proposal} was closed to writes at 20"

    def assert_closed():
        for name in ("notes", "a/2", "new/1", "staged/1"):
            assert message in get_refusal(cluster, f"{proposal}/{name}", 1)
            assert_s3_refusal(gateway, f"{proposal}/{name}", 403, "AccessDenied", message)
        for command in (("mkdir", "new"), ("mkdir", "a/d"), ("mv", "a/1", "a/2"), ("rm", "a/1"), ("stage", "new")):
            paths = (f"{proposal}/{name}" for name in command[1:])
            result = cluster.run_command(command[0], *paths, environment=key, expected_status=1)
            assert message in result.stderr.decode()
        for name in ("a/2", "staged/1"):
            with expect_error(errno.EACCES):
                open(mount.get_path(f"{proposal}/{name}"), "ab")

    with open_mount(cluster) as mount:
        open_files = [open(mount.get_path(f"{proposal}/{name}/open"), "wb", buffering=0) for name in ("a", "staged")]
        change_proposal(cluster, "close", proposal)
        end_time = time.monotonic() + ANNOUNCEMENT_DURATION_S
        assert_closed()
        time.sleep(max(0, end_time - time.monotonic()))
        assert_closed()
        for file in open_files:
            file.write(b"completed")
            file.close()
    cluster.run_command("finish", f"{proposal}/staged", environment=key)
    cluster.run_command("wait", proposal, "--remote-safe")
    expected = {"a/1": b"one", "a/open": b"completed", "staged/1": b"staged", "staged/open": b"completed"}
    assert {name: cluster.get_bytes(f"{proposal}/{name}", site="north") for name in expected} == expected
    assert len(cluster.run_json_lines_command("ls", "-r", proposal)) == len(expected) + 2
    assert is_writable(cluster, f"{proposal}0/a")
    cluster.run_command("rm", f"{proposal}/a/1")
    change_proposal(cluster, "open", proposal)
    assert is_writable(cluster, f"{proposal}/a")


def test_bad_changes_are_refused(cluster, proposal):
    for arguments in (("close", f"/{BUCKET}"), ("close", f"{proposal}/a"), ("quota", proposal, "0")):
        change_proposal(cluster, *arguments, expected_status=2)
    key = make_key_variables(cluster.run_json_command("key", "create", "--write", proposal))
    change_proposal(cluster, "close", proposal, environment=key, expected_status=1)
    assert b"read-only" in change_proposal(cluster, "close", proposal, site="north", expected_status=1).stderr
    assert all(rule["path"] != proposal for rule in list_rules(cluster, "primary"))


def test_rules_outlast_the_manager_a_switch_and_a_promotion(create_cluster):
    cluster = create_cluster(*SMALL_SITES)
    closed_paths = [f"/b/closed{index}" for index in range(1000)]
    cluster.put_bytes("/b/full/a/1", bytes(MIB))
    change_proposal(cluster, "quota", "/b/full", "1MiB")
    change_proposal(cluster, "close", "/b/reopened", *closed_paths[1:])
    change_proposal(cluster, "close", closed_paths[0])

    def assert_rules_hold(site, dataset_name):
        assert "quota of proposal /b/full" in get_refusal(cluster, f"/b/full/{dataset_name}/2", 5, site=site)
        for path in closed_paths[::333]:
            assert f"{path} was closed" in get_refusal(cluster, f"{path}/{dataset_name}/1", 1, site=site)
            cluster.run_command("mkdir", "-p", f"{path}/{dataset_name}", site=site, expected_status=1)
        assert [proposal["size_bytes"] for proposal in cluster.get_status(site)["proposals"]] == [MIB]

    manager_name = cluster.get_status()["manager"]
    kill_servers([cluster.get_server(manager_name)])
    cluster.wait_for_status(
        lambda status: status["manager"] != manager_name and status["shards_available"] == status["shards_total"],
        "another server is the manager",
    )
    assert_rules_hold("primary", "a")
    cluster.start_cluster()

    cluster.run_command("admin", "switch-roles", "north", "--yes")
    assert_rules_hold("north", "a")
    change_proposal(cluster, "open", "/b/reopened", site="north")
    wait_until(lambda: list_rules(cluster, "primary") == list_rules(cluster, "north"), "the replica has the rules")

    kill_servers(cluster.get_servers("north"))
    cluster.run_command("admin", "declare-primary-lost", "--yes")
    assert_rules_hold("primary", "new")
    assert is_writable(cluster, "/b/reopened/new")
