"""An `unlink` that has timed out is applied after the partition, and deletes a staged file that was rewritten since.

The packets from a mount with operation_timeout = "2s" are lost during several `unlink` calls on closed files, which
fail. Another host rewrites the files in place. The network heals, and TCP delivers the requests. With --control that
host replaces the files with `put`, which gives them new ids.
"""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from local_mount import open_mount
from partition_scenarios import CLIENT_GROUP_ID, get_cluster_options, heal_network, make_drop_rules, open_cluster
from partition_scenarios import get_shard_leader, restart_with_connection_marks
from server_faults import apply_filter_rules
from site_checks import set_operation_timeout
from two_site_scenarios import list_entries
from verdict import IS_CONTROL, require_promise

MAX_ATTEMPT_COUNT = 4
DIRECTORY_COUNT = 16
FILE_COUNT = 40


def delete_files(mount, directory, failed_paths):
    for path in (f"{directory}/f{index}" for index in range(FILE_COUNT)):
        try:
            mount.get_path(path).unlink()
        except OSError:
            failed_paths.append(path)
            return


def run_attempt(cluster, other_mount, dataset, local_directory):
    """Return the paths that were rewritten after their `unlink` had failed, and are absent afterwards."""
    cluster.run_command("stage", dataset)
    directories, failed_paths = [f"{dataset}/d{index}" for index in range(DIRECTORY_COUNT)], []
    for directory in directories:
        cluster.run_command("put", *local_directory.iterdir(), f"{directory}/")
    leader = get_shard_leader(cluster, 0)
    with open_mount(cluster, group=CLIENT_GROUP_ID) as mount:
        with ThreadPoolExecutor(DIRECTORY_COUNT) as pool:
            deletions = [pool.submit(delete_files, mount, directory, failed_paths) for directory in directories]
            while other_mount.get_path(f"{directories[0]}/f2").exists() and not deletions[0].done():
                time.sleep(0.001)
            mount.process.send_signal(signal.SIGSTOP)  # Only while nft runs.
            leader.send_signal(signal.SIGSTOP)  # Its last replies arrive after the mount's first lost requests.
            apply_filter_rules(make_drop_rules([CLIENT_GROUP_ID], cluster.get_servers(), [0], ["dport"]))
            mount.process.send_signal(signal.SIGCONT)
            time.sleep(0.05)
            leader.send_signal(signal.SIGCONT)
        rewritten_paths = set(failed_paths) & set(list_entries(cluster, "primary", dataset))
        for path in rewritten_paths:
            if IS_CONTROL:
                cluster.put_bytes(path, b"second version")
            else:
                other_mount.get_path(path).write_bytes(b"second version")
            assert cluster.get_bytes(path) == b"second version"
        heal_network()
        time.sleep(7)
    lost_paths = rewritten_paths - set(list_entries(cluster, "primary", dataset))
    print(f"rewritten_count={len(rewritten_paths)} lost_count={len(lost_paths)}", flush=True)
    return sorted(lost_paths)


def test_timed_out_unlink_deletes_rewritten_staged_file():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster, contextlib.ExitStack() as stack:
        set_operation_timeout(cluster, "2s")
        restart_with_connection_marks(cluster)
        local_directory = cluster.directory.with_name("local")
        local_directory.mkdir()
        for index in range(FILE_COUNT):
            (local_directory / f"f{index}").write_bytes(b"first version")
        other_mount = stack.enter_context(open_mount(cluster))
        for index in range(MAX_ATTEMPT_COUNT):
            if lost_paths := run_attempt(cluster, other_mount, f"/b/p/staging{index}", local_directory):
                break
        require_promise(not lost_paths, "every rewritten file exists", f"absent: {lost_paths}")
