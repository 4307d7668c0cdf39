"""The runbooks for a planned switch and for a returning primary, with the commands that the manual prints."""

import os
import re
import subprocess
import textwrap
from pathlib import Path

import pytest

import local_cluster
from fault_helpers import assert_files_intact
from hardware_helpers import assert_refused
from local_cluster import kill_servers, make_environment
from site_helpers import list_file_sizes, put_files
from status_helpers import fetch_document

SITES = ("primary", "north")
SMALL_SITES = ("--servers", 6, "--code", "2+3", "--disks-per-server", 1, "--shards", 2)
RUNBOOKS = Path(__file__).parents[2] / "docs" / "runbooks.md"
COMMON_FILE_SIZE = 8_000_000
SMALL_FILE_SIZE = 100_000


def read_command_blocks(heading):
    section = RUNBOOKS.read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return [textwrap.dedent(block) for block in re.findall(r"(?s)```sh\n(.*?)```", section)]


def run_blocks(cluster, blocks, old_site, new_site):
    """Run the blocks as the runbook says, in a directory that has the layout of a generated deployment."""
    assert blocks
    variables = {"OLD": old_site, "NEW": new_site, "PATH": f"{local_cluster.PALDERA.parent}:{os.environ['PATH']}"}
    result = subprocess.run(
        ["bash", "-euc", "\n".join(blocks)],
        cwd=cluster.directory,
        env=make_environment(variables),
        capture_output=True,
        text=True,
        timeout=180,
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


def count_copied_bytes(cluster):
    """Return the bytes that the servers of both sites have read for the other site since they started."""
    pattern = r'(?m)^paldera_device_io_bytes_total\{.*operation="replication_read".*\} (\S+)$'
    documents = (fetch_document(server, "/metrics")[1] for server in cluster.get_all_servers())
    return sum(float(value) for document in documents for value in re.findall(pattern, document))


def assert_roles_and_files(cluster, writable_site, files):
    (replica_site,) = set(SITES) - {writable_site}
    assert (cluster.get_status(writable_site)["role"], cluster.get_status(replica_site)["role"]) == (
        "primary",
        "replica",
    )
    refusal = cluster.run_command("put", "-", "/b/p/open/refused", stdin=b"x", site=replica_site, expected_status=1)
    assert b"read-only" in refusal.stderr
    files.update(put_files(cluster, [f"/b/p/open/{len(files)}"], SMALL_FILE_SIZE, site=writable_site))
    cluster.run_command("wait", "/", "--remote-safe", "--timeout", 120, site=writable_site)
    for site in SITES:
        assert list_file_sizes(cluster, site) == {path: len(content) for path, content in files.items()}
        assert_files_intact(cluster, files, site)


@pytest.fixture
def cluster(create_cluster):
    new_cluster = create_cluster(*SMALL_SITES)
    for site in SITES:
        (new_cluster.directory / site / "admin.toml").symlink_to(new_cluster.get_client_config(site))
    return new_cluster


def test_a_planned_switch_and_its_reversal_copy_no_file_again(cluster):
    files = put_files(cluster, ["/b/p/open/common", "/b/p/finished/common"], COMMON_FILE_SIZE)
    cluster.run_command("finish", "/b/p/finished")
    cluster.run_command("wait", "/", "--remote-safe", "--timeout", 120)
    initial_bytes = count_copied_bytes(cluster)
    assert initial_bytes >= 2 * COMMON_FILE_SIZE

    cluster.replace_setting("north", "role", "primary")
    for command in ("reload", "restart"):
        assert_refused(cluster, command, site="north", cause="`paldera admin switch-roles north` at site primary")
    cluster.replace_setting("north", "role", "replica")
    assert_refused(cluster, "switch-roles", "north", "--yes", site="north", cause="run this command at site primary")

    for old_site, new_site in (SITES, reversed(SITES)):
        run_blocks(cluster, read_command_blocks("Planned switch"), old_site, new_site)
        assert_roles_and_files(cluster, new_site, files)
    copied_bytes = count_copied_bytes(cluster) - initial_bytes
    print(f"copied_bytes={copied_bytes}")
    assert 2 * SMALL_FILE_SIZE <= copied_bytes < 3 * SMALL_FILE_SIZE


def test_a_returning_primary_rejoins_with_its_unreplicated_files_and_takes_its_role_back(cluster):
    files = put_files(cluster, ["/b/p/open/common", "/b/p/aborted/common", "/b/p/idle/common"], COMMON_FILE_SIZE)
    cluster.run_command("wait", "/", "--remote-safe", "--timeout", 120)
    cluster.cut_wan()
    files.update(put_files(cluster, ["/b/p/open/late", "/c/q/unknown/late"], SMALL_FILE_SIZE))
    set_aside_files = put_files(cluster, ["/b/p/aborted/late", "/b/p/both/file"], SMALL_FILE_SIZE)
    files.update({f"/reconciled{path}": content for path, content in set_aside_files.items()})
    cluster.run_command("stage", "/b/p/staged")
    cluster.put_bytes("/b/p/staged/empty", b"")
    files["/reconciled/b/p/staged/empty"] = b""
    kill_servers(cluster.get_servers("primary"))
    cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
    cluster.run_command("admin", "resume-purges", "--yes", site="north")
    cluster.run_command("finish", "/b/p/aborted", "--aborted", site="north")
    files.update(put_files(cluster, ["/b/p/both/file"], SMALL_FILE_SIZE, site="north"))
    cluster.heal_wan()
    cluster.start_cluster()
    initial_bytes = count_copied_bytes(cluster)

    report = run_blocks(cluster, read_command_blocks("Returning primary"), "primary", "north")
    for path in set_aside_files:
        assert f"{path} is stored as /reconciled{path}" in report
    switch_block, configuration_block = read_command_blocks("Planned switch")
    run_blocks(cluster, [configuration_block], "primary", "north")
    assert_roles_and_files(cluster, "north", files)
    run_blocks(cluster, [switch_block, configuration_block], "north", "primary")
    assert_roles_and_files(cluster, "primary", files)
    copied_bytes = count_copied_bytes(cluster) - initial_bytes
    print(f"copied_bytes={copied_bytes}")
    assert 7 * SMALL_FILE_SIZE <= copied_bytes < 8 * SMALL_FILE_SIZE
    for site in SITES:
        cluster.run_command("admin", "fsck", site=site)
