"""One flipped bit in one etcd member's database, and one server crash, halt a shard for good.

The bit is in the mod_revision of the shard's key, which is outside the value that the product stores. The leader of the
shard is then killed. Afterwards the damaged directory is erased and the site is restarted.
The damaged member is the one that the shard's next leader is connected to. Another replica may win the
election, so the script makes up to 10 attempts. With --control no bit is flipped.
"""

import base64
import math
import re
import shutil
import subprocess
import time

from local_cluster import kill_servers
from partition_scenarios import find_last_log_line, get_cluster_options, list_etcd_servers, open_cluster, store_files
from site_checks import (
    count_outcomes,
    find_offsets,
    flip_bits,
    run_etcdctl,
    set_operation_timeout,
    wait_until_protected,
)
from verdict import IS_CONTROL, require_promise

MEMBERSHIP_POLL_PERIOD_MS = 7000


def find_connected_member(server, members):
    """Return the member, other than its own, with which `server` has most recently exchanged bytes."""
    output = subprocess.run(["ss", "-HOtnpi", "state", "established"], capture_output=True, text=True).stdout
    idle_times_ms = {}
    for line in (line for line in output.splitlines() if f"pid={server.pid}," in line):
        for member in members:
            if member.name != server.name and member.etcd_endpoint.rpartition("/")[2] == line.split()[3]:
                idle_times_ms[int((re.findall(r"lastsnd:(\d+)", line) or [0])[0])] = member
    is_recent = min(idle_times_ms, default=math.inf) < MEMBERSHIP_POLL_PERIOD_MS
    return idle_times_ms[min(idle_times_ms)] if is_recent else server


def flip_revision_bit(cluster, member):
    """Flip bit 6 of the newest mod_revision, in its page and in the stale copies of that page."""
    entry = next(kv for kv in run_etcdctl(cluster, member, "get", "--prefix", "shard")["kvs"])
    if entry["mod_revision"] >= 64:
        raise RuntimeError(f"mod_revision={entry['mod_revision']} already has bit 6")
    prefix = base64.b64decode(entry["key"]) + bytes([0x10, entry["create_revision"], 0x18])
    path = member.state_directory / "etcd/member/snap/db"
    offsets = find_offsets(path.read_bytes(), prefix + bytes([entry["mod_revision"], 0x20]))
    if not offsets:
        raise RuntimeError(f"{path} does not contain the shard's key")
    for offset in offsets:
        flip_bits(path, offset + len(prefix), 64)


def run_attempt():
    """Return None if the successor is connected to the leader's own member, which the crash would stop."""
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster:
        set_operation_timeout(cluster, "5s")
        files = store_files(cluster, "frame", 4)
        wait_until_protected(cluster)
        # etcd serves its latest write from memory, so another key is written last.
        cluster.run_command("key", "create", "--read", "/")
        time.sleep(8)
        cluster.wait_until_settled()
        shard = cluster.run_json_lines_command("admin", "shards")[0]
        leader = cluster.get_server(shard["leader"])
        successor = cluster.get_server(next(r["server"] for r in shard["replicas"] if r["server"] != leader.name))
        member = find_connected_member(successor, list_etcd_servers(cluster))
        if member.name == leader.name:
            return None
        if not IS_CONTROL:
            flip_revision_bit(cluster, member)
        print(f"damaged member: {member.name}; killed leader: {leader.name}; successor: {successor.name}")
        kill_servers([leader])
        time.sleep(3)
        after_crash = count_outcomes(cluster, files, 15)
        if set(after_crash) == {"intact"} and not IS_CONTROL:
            return False, f"{len(files)} files intact", f"{after_crash}"
        leader.start_process()
        time.sleep(8)

        cluster.stop_cluster()
        shutil.rmtree(member.state_directory / "etcd")
        for server in cluster.get_servers():
            server.start_process()
        time.sleep(5)
        after_restart = count_outcomes(cluster, files, 40)
        got = f"after the crash {after_crash}; after a restart without the damaged directory {after_restart}"
        is_bug_shown = set(after_crash) | set(after_restart) != {"intact"}
        return is_bug_shown, f"{len(files)} files intact", f"{got}; {find_last_log_line(cluster, 'halted')}"


def test_etcd_revision_bit_flip_halts_shard():
    verdicts = []
    for verdict in filter(None, (run_attempt() for _ in range(10))):
        verdicts.append(verdict)
        if verdict[0] or IS_CONTROL:
            break
    is_bug_shown, expected, got = verdicts[-1]
    require_promise(not is_bug_shown, expected, f"in attempt {len(verdicts)}: {got}")
