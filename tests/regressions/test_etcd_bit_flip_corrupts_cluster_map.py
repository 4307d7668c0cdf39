"""One flipped bit in one state directory, and one server crash, make acknowledged files "not found".

The bit is the lowest of shard_count in the cluster map, in the database file of one etcd member. The manager reads
from one member, which it chooses at random, so the script tries the members in turn. It undoes the flip and restores
full protection before the next attempt: at no time is there more than one faulty state directory and one crash.
"""

import collections
import os
import subprocess
import time

from core_scenarios import list_etcd_servers, open_cluster
from local_cluster import kill_servers, run_paldera
from site_checks import (
    find_offsets,
    flip_bits,
    read_etcd_value,
    read_files,
    set_operation_timeout,
    wait_until_protected,
)
from verdict import IS_CONTROL, require_promise

SHARD_COUNT = 8
SHARD_COUNT_FIELD = bytes([5 << 3, SHARD_COUNT, 6 << 3])  # SiteSettings.shard_count and the tag of the next field.


def flip_shard_count_bit(cluster, server):
    """Return the database's path and the offsets of the flipped bit: its page, and stale copies in free pages."""
    path = server.state_directory / "etcd/member/snap/db"
    value = read_etcd_value(cluster, server, "site/map")
    offsets = [offset + value.index(SHARD_COUNT_FIELD) + 1 for offset in find_offsets(path.read_bytes(), value)]
    if not offsets:
        raise RuntimeError(f"{path} does not contain the value of site/map")
    for offset in offsets:
        flip_bits(path, offset, 1)
    return path, offsets


def undo_flip(path):
    for offset in find_offsets(path.read_bytes(), bytes([5 << 3, SHARD_COUNT ^ 1, 6 << 3])):
        flip_bits(path, offset + 1, 1)


def test_etcd_bit_flip_corrupts_cluster_map():
    # Seven servers are etcd members, and the one that crashes must be neither a member nor the manager.
    options = ("--sites", 1, "--servers", 9, "--code", "4+3", "--flash-size", "64MiB", "--disk-size", "256MiB")
    with open_cluster(*options, "--shards", SHARD_COUNT) as cluster:
        set_operation_timeout(cluster, "3s")
        files = {f"/tomo/p1/scan{index}/frame": os.urandom(100_000) for index in range(12)}
        for path, content in files.items():
            cluster.put_bytes(path, content)
        members = list_etcd_servers(cluster)
        member_names = {member.name for member in members}
        attempts = members * (1 if IS_CONTROL else 2)
        for member in attempts:
            manager_name = wait_until_protected(cluster)["manager"]
            # etcd serves its latest write from memory, so another key is written after the map.
            time.sleep(1)
            cluster.run_command("key", "create", "--read", "/")
            time.sleep(0.5)
            victim = next(s for s in cluster.get_servers() if s.name not in member_names | {manager_name})
            if not IS_CONTROL:
                database_path, offsets = flip_shard_count_bit(cluster, member)
                print(f"flipped one bit of {member.name}'s etcd database at offsets={offsets}")
            kill_servers([victim])
            print(f"killed {victim.name}; the manager is {manager_name}")
            time.sleep(3)
            outcomes = read_files(cluster, files)
            if set(outcomes.values()) != {"intact"}:
                break
            if not IS_CONTROL:
                undo_flip(database_path)
            cluster.start_cluster()
        else:
            require_promise(True, f"{len(files)} files intact", f"all intact after each of {len(attempts)} attempts")
            return

        got = str(dict(collections.Counter(outcomes.values())))
        for path in (path for path, outcome in outcomes.items() if outcome == "exit status 3"):
            result = cluster.run_command("put", "-", path, stdin=b"other bytes", expected_status=None)
            if result.returncode == 0:
                got += f"; other bytes were accepted for {path}, which now reads as {cluster.get_bytes(path)!r}"
                break
        # Replacing the faulty state directory and restarting the site does not undo it.
        cluster.stop_cluster()
        subprocess.run(["rm", "-rf", member.state_directory / "etcd"], check=True)
        result = run_paldera("cluster", "up", cluster.directory, expected_status=None, timeout_s=120)
        if result.returncode != 0:
            lines = [line for server in cluster.get_servers() for line in server.read_log().splitlines()[-1:]]
            got += f"; the site does not restart: {next((line for line in lines if 'shard_count' in line), lines[0])}"
        require_promise(False, f"{len(files)} files intact", got)
