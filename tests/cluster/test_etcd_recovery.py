"""A site whose etcd has lost a majority of its directories."""

import json
import shutil
import signal
import time

import pytest

from fault_helpers import (
    assert_all_cells_intact,
    assert_files_intact,
    empty_device,
    erase_state_directory,
    run_etcdctl,
    store_files,
    wait_until_protected,
)
from hardware_helpers import assert_refused, list_audit_records
from local_cluster import copy_sparse, is_process_running, kill_servers, list_child_pids, wait_until

SITE = ("--sites", 1, "--servers", 8, "--code", "3+3", "--disks-per-server", 1, "--shards", 4)


def run_recovery(cluster):
    """Return the first outcome for which all servers answered, and none still reported the old quorum."""

    def try_recovery():
        result = cluster.run_command("admin", "recover-etcd", "--yes", expected_status=None)
        is_early = any(text in result.stderr for text in (b"must run", b"has a quorum", b"configured servers"))
        return None if is_early else result

    return wait_until(try_recovery, "every server answers")


def list_member_revisions(cluster):
    members = cluster.run_json_lines_command("admin", "etcd-members")
    servers = [cluster.get_server(member["server"]) for member in members]
    output = run_etcdctl(cluster, servers, "endpoint", "status", check=True).stdout
    return [member["Status"]["header"]["revision"] for member in json.loads(output)]


@pytest.mark.parametrize("loses_power", [False, True])
def test_the_site_recovers_from_a_surviving_member(create_cluster, loses_power):
    cluster = create_cluster(*SITE)
    files = store_files(cluster, "before")
    key = cluster.run_json_command("key", "create", "--read", "/")
    cluster.run_command("key", "revoke", key["access_key"])
    assert_refused(cluster, "recover-etcd", "--yes", cause="has a quorum")

    servers = cluster.get_servers()
    stopped_servers = servers if loses_power else servers[:4]
    kill_servers(stopped_servers)
    for server in servers[:4]:
        erase_state_directory(server)
    for device in servers[0].devices:
        empty_device(device)
    for server in stopped_servers:
        server.start_process()
    result = run_recovery(cluster)
    assert result.returncode == 0, result.stderr

    cluster.start_cluster()
    assert len(cluster.run_json_lines_command("admin", "etcd-members")) == 7
    files |= store_files(cluster, "after")
    wait_until_protected(cluster)
    assert_files_intact(cluster, files)
    assert_all_cells_intact(cluster)
    assert [entry["revoked"] for entry in cluster.run_json_lines_command("key", "list")] == [True]
    assert any(record["succeeded"] for record in list_audit_records(cluster, "RecoverEtcd"))

    wait_until(lambda: len(set(list_member_revisions(cluster))) == 1, "all members have one revision", timeout_s=30)
    cluster.run_command("admin", "restart")
    assert_files_intact(cluster, files | store_files(cluster, "restarted"))


def test_recovery_continues_after_a_directory_from_which_etcd_does_not_start(create_cluster):
    cluster = create_cluster(*SITE)
    files = store_files(cluster, "before")
    etcd_pids = [pid for server in cluster.get_servers() for pid in list_child_pids(server.pid)]
    cluster.run_command("key", "create", "--read", "/")
    # Paused servers start no takeover that the survivor could lack, and etcd stores its last entries meanwhile.
    for server in cluster.get_servers():
        server.send_signal(signal.SIGSTOP)
    time.sleep(2)
    kill_servers(cluster.get_servers())
    wait_until(lambda: not any(map(is_process_running, etcd_pids)), "the etcd processes have exited")
    *lost_servers, damaged_server, intact_server = [
        server for server in cluster.get_servers() if (server.state_directory / "etcd/member").exists()
    ]
    for server in lost_servers:
        erase_state_directory(server)
    for path in (damaged_server.state_directory / "etcd/member/wal").glob("*.wal"):
        path.write_bytes(b"\xff" * 4096)
    for server in cluster.get_servers():
        server.start_process()
    result = run_recovery(cluster)
    assert result.returncode == 0 and intact_server.name in result.stdout.decode(), result.stderr

    cluster.start_cluster()
    assert_files_intact(cluster, files)


def test_a_surviving_member_that_is_out_of_date_is_refused(create_cluster):
    cluster = create_cluster(*SITE)
    cluster.stop_cluster()
    survivor = cluster.get_servers()[4]
    backup = survivor.state_directory.with_name("etcd-backup")
    copy_sparse(survivor.state_directory / "etcd", backup)
    cluster.start_cluster()
    files = store_files(cluster, "after-the-backup")
    cluster.stop_cluster()

    # Only the log chunks can show that the backup is out of date.
    servers = cluster.get_servers()
    for server in servers:
        erase_state_directory(server)
    backup.rename(survivor.state_directory / "etcd")
    for server in servers:
        server.start_process()
    result = run_recovery(cluster)
    assert result.returncode == 1 and b"its directory lacks an update of shard" in result.stderr

    cluster.stop_cluster()
    for server in servers:
        shutil.rmtree(server.state_directory)
        server.state_directory.with_name("erased-state").rename(server.state_directory)
    cluster.start_cluster()
    assert_files_intact(cluster, files)


def test_a_site_whose_etcd_directories_are_all_old_runs_halted_until_newer_ones_return(create_cluster):
    cluster = create_cluster("--sites", 1, "--servers", 8, "--code", "3+3", "--disks-per-server", 1, "--shards", 1)
    servers = cluster.get_servers()

    def save_etcd_directories(name):
        cluster.stop_cluster()
        for server in servers:
            if (server.state_directory / "etcd").exists():
                copy_sparse(server.state_directory / "etcd", server.state_directory.with_name(name))

    def restore_etcd_directories(name):
        cluster.stop_cluster()
        for server in servers:
            shutil.rmtree(server.state_directory / "etcd", ignore_errors=True)
            if server.state_directory.with_name(name).exists():
                server.state_directory.with_name(name).rename(server.state_directory / "etcd")

    files = store_files(cluster, "old")
    save_etcd_directories("old-etcd")
    cluster.start_cluster()
    files |= store_files(cluster, "new")
    save_etcd_directories("new-etcd")

    restore_etcd_directories("old-etcd")
    for server in servers:
        server.start_process()
    wait_until(
        lambda: any("shard 0 is halted" in server.read_log() for server in servers),
        "the servers use the old directories",
        timeout_s=180,
    )
    assert any("no server has a newer etcd directory" in server.read_log() for server in servers)

    restore_etcd_directories("new-etcd")
    cluster.start_cluster()
    assert_files_intact(cluster, files)
