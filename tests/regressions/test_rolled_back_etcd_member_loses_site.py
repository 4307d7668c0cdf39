"""One rolled-back state directory and a power failure lose acknowledged files if etcd ran on a bare majority.

A minority of the etcd members is down while files are stored. All servers are then killed, and one state directory is
rolled back to a copy from before. Every server starts again; the other members of the majority start 10 s later.
With --control nothing is rolled back.
"""

import os
import signal
import time

from local_cluster import is_process_running, kill_servers, list_child_pids, wait_until
from partition_scenarios import (
    copy_state_directory,
    find_last_log_line,
    get_cluster_options,
    list_etcd_servers,
    open_cluster,
    replace_state_directory,
    store_files,
)
from site_checks import count_outcomes, set_operation_timeout, wait_until_protected
from verdict import IS_CONTROL, require_promise


def test_rolled_back_etcd_member_loses_site():
    with open_cluster(*get_cluster_options(), "--shards", 4) as cluster:
        set_operation_timeout(cluster, "10s")
        files = store_files(cluster, "before", 6)
        wait_until_protected(cluster)
        members = sorted(list_etcd_servers(cluster), key=lambda server: server.name)
        minority_count = len(members) // 2
        minority, rolled_back, late_members = (
            members[:minority_count],
            members[minority_count],
            members[minority_count + 1 :],
        )
        copy = cluster.directory / "state-copy"
        copy_state_directory(rolled_back, copy)
        time.sleep(3)
        wait_until_protected(cluster)

        # Only the etcd processes are paused, as by a slow disk, so the servers keep accepting writes.
        etcd_pids = [pid for server in minority for pid in list_child_pids(server.pid)]
        for pid in etcd_pids:
            os.kill(pid, signal.SIGSTOP)
        # One server crash makes the shards with a log chunk on it publish new log segments.
        crashed = next(server for server in reversed(cluster.get_servers()) if server not in members)
        kill_servers([crashed])
        time.sleep(2)
        files |= store_files(cluster, "after", 6)
        kill_servers([server for server in cluster.get_servers() if server.name != crashed.name])
        wait_until(lambda: not any(map(is_process_running, etcd_pids)), "the paused etcd processes have exited", 10)

        if not IS_CONTROL:
            replace_state_directory(rolled_back, copy)
        late_names = {server.name for server in late_members}
        for server in cluster.get_servers():
            if server.name not in late_names:
                server.start_process()
        time.sleep(10)
        for server in late_members:
            server.start_process()
        time.sleep(3)
        first_outcomes = count_outcomes(cluster, files, 0)
        outcomes = count_outcomes(cluster, files, 60)
        got = f"at first {first_outcomes}; finally {outcomes}"
        if set(outcomes) != {"intact"}:
            cluster.stop_cluster()
            for server in cluster.get_servers():
                server.start_process()
            time.sleep(5)
            got += f"; after another restart {count_outcomes(cluster, files, 20)}"
            result = cluster.run_command("admin", "recover-etcd", "--yes", expected_status=None)
            got += f"; recover-etcd: {result.stderr.decode().strip()[:150]!r}; {find_last_log_line(cluster, 'shard')}"
        require_promise(
            not (set(outcomes) != {"intact"} or "exit status 3" in first_outcomes), f"{len(files)} files intact", got
        )
