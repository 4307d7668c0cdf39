"""A server that is down keeps its site in the stored format. The site must still be read whole, and replicate.

The four remaining servers of a fixture's site cannot store new bytes at 2+3, so only names are changed.
"""

import json

from create_format_fixture import describe_site
from stored_clusters import open_stored_cluster, start_without_servers, wait_for_newest_format
from two_site_scenarios import try_command, wait_until_remote_safe

UNREPLICATED_PATH = "/mx1/p2/open/unreplicated"
DIRECTORY_PATH = "/mx1/p3/new"


def check_stored_format(version):
    with open_stored_cluster(f"format-{version}") as cluster:
        expected = json.loads((cluster.directory.parent / "expected.json").read_text())
        start_without_servers(cluster, {"primary-04", "north-04"})
        cluster.heal_wan()
        wait_until_remote_safe(cluster, path="/tomo")
        assert describe_site(cluster, "primary") == expected["site"]
        assert try_command(cluster, "wait", "/mx1/p2", "--remote-safe", "--timeout", 1).returncode == 4
        replicated_entries = {
            path: entry for path, entry in expected["site"]["entries"].items() if path != UNREPLICATED_PATH
        }
        assert describe_site(cluster, "north") == expected["site"] | {"entries": replicated_entries}
        cluster.run_command("mkdir", "-p", DIRECTORY_PATH)
        wait_until_remote_safe(cluster, path=DIRECTORY_PATH)
        assert [cluster.get_status(site)["format_version"] for site in ("primary", "north")] == [version, version]

        cluster.start_cluster()
        wait_for_newest_format(cluster)
        wait_until_remote_safe(cluster, path=UNREPLICATED_PATH)
        assert cluster.get_bytes(UNREPLICATED_PATH, site="north") == cluster.get_bytes(UNREPLICATED_PATH)


def test_format_1_opens_with_server_down():
    check_stored_format(1)


def test_format_2_opens_with_server_down():
    check_stored_format(2)


def test_format_3_opens_with_server_down():
    check_stored_format(3)


def test_format_4_opens_with_server_down():
    check_stored_format(4)


def test_format_5_opens_with_server_down():
    check_stored_format(5)


def test_format_6_opens_with_server_down():
    check_stored_format(6)
