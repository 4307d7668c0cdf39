"""Crashes of whole sites, and the supervision of etcd."""

import json
import os
import shutil
import signal
import subprocess
import time

from fault_helpers import assert_files_intact, get_etcd_pid, run_etcdctl, store_files
from local_cluster import kill_servers, wait_until


def fetch_voter_ids(cluster):
    """Return the id of each voting etcd member by server name, or nothing if no member replies."""
    result = run_etcdctl(cluster, cluster.get_servers(), "member", "list", check=False)
    members = json.loads(result.stdout)["members"] if result.returncode == 0 else []
    return {member["name"]: member["ID"] for member in members if "name" in member and not member.get("isLearner")}


def wait_for_voters(cluster, predicate, description):
    def fetch_matching_voters():
        voters = fetch_voter_ids(cluster)
        return voters if len(voters) == 7 and predicate(voters) else None

    return wait_until(fetch_matching_voters, description)


def test_restarted_members_rejoin_under_new_ids(single_site_cluster):
    cluster = single_site_cluster
    files = store_files(cluster, "before")
    before = fetch_voter_ids(cluster)
    servers = cluster.get_servers()
    os.kill(get_etcd_pid(servers[0]), signal.SIGKILL)
    kill_servers(servers[1:3])
    cluster.start_cluster()

    restarted_names = {server.name for server in servers[:3]}
    after = wait_for_voters(cluster, lambda voters: restarted_names <= set(voters), "the members have rejoined")
    assert {name for name in before if after.get(name) != before[name]} == restarted_names
    assert_files_intact(cluster, files)


def test_state_directories_emptied_or_rolled_back_while_running(single_site_cluster, tmp_path):
    cluster = single_site_cluster
    servers = cluster.get_servers()
    files = store_files(cluster, "before")
    # cp fails for a file that the running server deletes during the copy.
    subprocess.run(["cp", "-a", "--sparse=always", servers[0].state_directory, tmp_path / "backup"], check=False)
    files.update(store_files(cluster, "between"))
    before = fetch_voter_ids(cluster)

    for server in servers[:3]:
        server.state_directory.rename(server.state_directory.with_name("removed"))
    shutil.move(tmp_path / "backup", servers[0].state_directory)
    old_ids = {before[server.name] for server in servers[:3]}
    wait_for_voters(cluster, lambda voters: not old_ids & set(voters.values()), "the three members are replaced")
    files.update(store_files(cluster, "after"))

    kill_servers(servers)
    cluster.start_cluster()
    assert_files_intact(cluster, files)


def test_cold_start_with_emptied_and_rolled_back_state_directories(single_site_cluster, tmp_path):
    cluster = single_site_cluster
    files = store_files(cluster, "before")
    cluster.stop_cluster()
    servers = cluster.get_servers()
    for server in servers[:2]:
        shutil.copytree(server.state_directory, tmp_path / server.name)
    cluster.start_cluster()
    files.update(store_files(cluster, "after"))

    cluster.kill_site("primary")
    for server in servers[:3]:
        shutil.rmtree(server.state_directory)
    for server in servers[:2]:
        shutil.move(tmp_path / server.name, server.state_directory)
    cluster.start_cluster()
    assert_files_intact(cluster, files)


def test_crash_of_site_in_the_middle_of_rejoin(single_site_cluster):
    cluster = single_site_cluster
    files = store_files(cluster, "before")
    for delay_s in (0, 0.05, 0.2):
        voters = wait_for_voters(cluster, bool, "etcd is complete")
        members = [server for server in cluster.get_servers() if server.name in voters][:2]
        log_sizes = [len(member.read_log()) for member in members]
        for member in members:
            os.kill(get_etcd_pid(member), signal.SIGKILL)
        wait_until(
            lambda: any("etcd process" in member.read_log()[size:] for member, size in zip(members, log_sizes)),
            "a supervisor has noticed that its member ended",
        )
        time.sleep(delay_s)
        kill_servers(cluster.get_servers())
        cluster.start_cluster()
        files.update(store_files(cluster, f"after-{delay_s}", file_count=1))
    assert_files_intact(cluster, files)


def test_members_of_absent_servers_move_to_other_servers(create_cluster):
    cluster = create_cluster("--sites", 1, "--repair-grace", "2s")
    files = store_files(cluster, "before")
    absent = cluster.get_servers()[:2]
    kill_servers(absent)
    absent_names = {server.name for server in absent}
    voters = wait_for_voters(cluster, lambda voters: not absent_names & set(voters), "both members are replaced")

    kill_servers(cluster.get_servers()[2:])
    cluster.start_cluster()
    assert len(wait_for_voters(cluster, bool, "etcd is complete").keys() & voters.keys()) >= 4
    files.update(store_files(cluster, "after"))
    assert_files_intact(cluster, files)


def test_server_starts_with_a_failed_state_directory(create_cluster):
    cluster = create_cluster("--sites", 1, "--servers", 7, "--code", "4+3", "--shards", 2)
    files = store_files(cluster, "before")
    server = cluster.get_servers()[1]
    kill_servers([server])
    server.state_directory.rename(server.state_directory.with_name("failed"))
    server.state_directory.touch()
    server.start_process()
    cluster.wait_for_status(
        lambda status: status["servers_up"] == 7 and f"state directory of {server.name}" in str(status["findings"]),
        "the server is up and its directory is reported",
    )
    files.update(store_files(cluster, "between"))

    server.state_directory.unlink()
    cluster.wait_for_status(lambda status: "state directory" not in str(status["findings"]), "the directory works")
    assert_files_intact(cluster, files)
