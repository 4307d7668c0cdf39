"""Opens the stopped cluster of every stored-data format. A failure means that the program cannot read existing data."""

import json

import pytest

from create_format_fixture import DRAFT_CONTENT, DRAFT_DATASET, STAGED_DATASET, STAGED_FILES
from create_format_fixture import describe_site, list_proposal_rules, lock_fixture_ports
from local_cluster import make_key_variables, wait_until
from stored_clusters import extract_fixture

FORMAT_VERSIONS = [1, 2, 3, 4, 5, 6, 7]


@pytest.fixture
def fixture_ports():
    with lock_fixture_ports():
        yield


def check_staged_files_and_drafts(cluster):
    expected_files = {f"{STAGED_DATASET}/{name}": content for name, content in STAGED_FILES.items()}
    assert {path: cluster.get_bytes(path) for path in expected_files} == expected_files
    draft_paths = [f"{STAGED_DATASET}/open", f"{DRAFT_DATASET}/.recovered/open"]

    def is_recovered(path):
        return json.loads(cluster.run_command("stat", "--json", path, expected_status=None).stdout or "{}").get(
            "incomplete"
        )

    wait_until(lambda: all(map(is_recovered, draft_paths)), "the leases of both drafts have ended")
    cluster.run_command("finish", STAGED_DATASET)
    cluster.run_command("wait", "/", "--remote-safe")
    expected_files |= dict.fromkeys(draft_paths, DRAFT_CONTENT)
    for site in ("primary", "north"):
        assert {path: cluster.get_bytes(path, site=site) for path in expected_files} == expected_files


@pytest.mark.parametrize("version", FORMAT_VERSIONS)
def test_stored_cluster_is_read_whole_and_accepts_writes(version, fixture_ports, create_cluster):
    cluster = create_cluster(start=False)
    root = cluster.directory.parent
    extract_fixture(f"format-{version}", root)
    (root / "cluster").rename(cluster.directory)
    expected = json.loads((root / "expected.json").read_text())

    cluster.start_cluster()
    cluster.heal_wan()
    if version >= 2:
        assert list_proposal_rules(cluster, "primary") == expected["proposals"]
        check_staged_files_and_drafts(cluster)
        wait_until(
            lambda: list_proposal_rules(cluster, "north") == expected["proposals"], "North has the proposal rules"
        )
    cluster.run_command("wait", "/", "--remote-safe")
    for site in ("primary", "north"):
        assert describe_site(cluster, site) == expected["site"]
        assert cluster.run_json_command("verify", "/", site=site)["damaged_cell_count"] == 0
        cluster.run_command("admin", "fsck", site=site)
        assert cluster.get_status(site)["failed_device_count"] == 0
        assert cluster.get_status(site)["format_version"] == 7
    assert not any("repair start" in server.read_log() for server in cluster.get_all_servers())

    cluster.run_command("ls", "/tomo", environment=make_key_variables(expected["keys"]["valid"]))
    cluster.run_command("ls", "/tomo", environment=make_key_variables(expected["keys"]["revoked"]), expected_status=1)
    cluster.run_command("restore", "/mx1/p2/open/deleted")
    cluster.put_bytes("/mx1/p2/open/new", b"new")
    cluster.run_command("wait", "/", "--remote-safe")
    assert cluster.get_bytes("/mx1/p2/open/deleted", site="north") == b"restorable"
    assert cluster.get_bytes("/mx1/p2/open/new", site="north") == b"new"
