"""One state directory that is rolled back to just after `admin recover-etcd` erases all current etcd members.

The copy is taken within the 2 s or so in which the recovered member is the only voter. Later the site is healthy, with
all members, and stores more files. It is stopped, that one state directory is rolled back, and the site is started.
With --control the copy is taken after all members have rejoined.
"""

import json
import shutil
import subprocess
import time

from local_cluster import kill_servers_with_etcd_members, run_paldera, wait_until
from partition_scenarios import (
    copy_state_directory,
    find_last_log_line,
    get_cluster_options,
    list_etcd_servers,
    open_cluster,
    replace_state_directory,
    store_files,
)
from site_checks import count_outcomes, run_etcdctl, set_operation_timeout, wait_until_protected
from verdict import IS_CONTROL, require_promise


def recover_etcd(cluster):
    """Return the recovering server as soon as it has exchanged its directory, without waiting for the command."""
    process = None

    def find_recovered_server():
        nonlocal process
        if process is None or process.poll() not in (None, 0):
            process = cluster.start_command("admin", "recover-etcd", "--yes", stderr=subprocess.DEVNULL)
        return next(
            (server for server in cluster.get_servers() if "started a new etcd cluster" in server.read_log()), None
        )

    return wait_until(find_recovered_server, "recover-etcd has started a new etcd cluster", timeout_s=60)


def wait_for_members(cluster, member_count):
    def has_all_members():
        result = cluster.run_command("admin", "etcd-members", "--json", expected_status=None)
        roles = [json.loads(line)["role"] for line in result.stdout.splitlines()]
        return len(roles) == member_count and set(roles) <= {"voter", "leader"}

    wait_until(has_all_members, f"etcd has {member_count} voters", timeout_s=90)


def test_recovered_etcd_directory_captures_site():
    with open_cluster(*get_cluster_options(), "--shards", 4) as cluster:
        set_operation_timeout(cluster, "10s")
        files = store_files(cluster, "before", 4)
        members = sorted(list_etcd_servers(cluster), key=lambda server: server.name)
        lost_members = members[len(members) // 2 :]
        kill_servers_with_etcd_members(lost_members)
        time.sleep(0.5)
        for server in lost_members:
            shutil.rmtree(server.state_directory / "etcd")
            server.start_process()
        time.sleep(2)
        server = recover_etcd(cluster)
        if IS_CONTROL:
            wait_for_members(cluster, len(members))
        copy = cluster.directory / "state-copy"
        copy_state_directory(server, copy)
        wait_for_members(cluster, len(members))
        wait_until_protected(cluster)

        # Ordinary operation: one restart of the site, and more files.
        cluster.stop_cluster()
        cluster.start_cluster()
        files |= store_files(cluster, "after", 4)
        wait_for_members(cluster, len(members))
        wait_until_protected(cluster)
        revision = run_etcdctl(cluster, server, "get", "site/map")["header"]["revision"]

        # The rolled-back member must answer before the leader of the others reaches it, so there are several attempts.
        for attempt_count in range(1, 9):
            wait_for_members(cluster, len(members))
            wait_until_protected(cluster)
            cluster.stop_cluster()
            replace_state_directory(server, copy)
            for each_server in cluster.get_servers():
                each_server.start_process()
            time.sleep(8)
            if set(outcomes := count_outcomes(cluster, files, 30)) != {"intact"}:
                break
        got = f"in attempt {attempt_count}: {outcomes}"
        if set(outcomes) != {"intact"}:
            run_paldera("cluster", "down", cluster.directory)
            for each_server in cluster.get_servers():
                each_server.start_process()
            time.sleep(5)
            got += f"; after another restart {count_outcomes(cluster, files, 20)}"
            result = cluster.run_command("admin", "recover-etcd", "--yes", expected_status=None)
            got += f"; recover-etcd: {result.stderr.decode().strip()[:150]!r}"
            got += f"; etcd had revision {revision}; {find_last_log_line(cluster, 'shard')}"
        require_promise(set(outcomes) == {"intact"}, f"{len(files)} files intact", got)
