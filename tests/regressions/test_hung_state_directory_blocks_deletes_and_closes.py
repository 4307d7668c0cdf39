"""One state directory that stops answering makes a shard's deletions hang, and closes behind them.

The shard leader's state directory is an ext4 loop mount, which `fsfreeze` blocks like a hung drive. It needs root.
40 s later, four failure periods of a device, one mount deletes four files and then writes one.
With --control the file system is not frozen.
"""

import subprocess
import time

from core_scenarios import get_cluster_options, open_cluster, open_state_file_system
from local_mount import open_mount
from site_checks import wait_until_protected
from verdict import IS_CONTROL, require_promise

DATASET = "/tomo/p1/scan"
MAX_DURATION_S = 20


def get_leader_name(cluster):
    return cluster.run_json_lines_command("admin", "shards")[0]["leader"]


def test_hung_state_directory_blocks_deletes_and_closes():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster:
        server = cluster.get_servers()[0]
        cluster.stop_cluster()
        cluster.set_io_loop_count("primary", 2)
        with open_state_file_system(cluster, server):
            cluster.start_cluster()
            for index in range(4):
                cluster.put_bytes(f"{DATASET}/old{index}", b"old")
            wait_until_protected(cluster)
            time.sleep(10)
            cluster.wait_until_settled()
            if get_leader_name(cluster) != server.name:
                raise RuntimeError(f"{server.name} does not lead shard 0")
            with open_mount(cluster) as mount:
                if not IS_CONTROL:
                    subprocess.run(["fsfreeze", "--freeze", server.state_directory], check=True)
                time.sleep(40)
                start_time = time.monotonic()
                deletions = []
                for index in range(4):
                    command = ["timeout", "100", "rm", mount.get_path(f"{DATASET}/old{index}")]
                    deletions.append(subprocess.Popen(command))
                    time.sleep(0.2)
                command = ["timeout", "100", "dd", "if=/dev/urandom", "count=1", "status=none"]
                write_start_time = time.monotonic()
                write = subprocess.run([*command, f"of={mount.get_path(f'{DATASET}/new')}"])
                write_duration_s = time.monotonic() - write_start_time
                statuses = [deletion.wait() for deletion in deletions]
                deletion_duration_s = time.monotonic() - start_time
                health, leader_name = cluster.get_status()["health"], get_leader_name(cluster)

    is_bug_shown = any(statuses) or write.returncode != 0 or deletion_duration_s > MAX_DURATION_S
    got = (
        f"rm exited with {statuses} after {deletion_duration_s:.0f} s, the write with {write.returncode} after "
        f"{write_duration_s:.0f} s; health={health}, leader={leader_name}"
    )
    require_promise(not is_bug_shown, f"the deletions and the write succeed within {MAX_DURATION_S} s", got)
