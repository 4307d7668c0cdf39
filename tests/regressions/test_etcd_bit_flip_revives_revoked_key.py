"""One flipped bit in one etcd member's database makes a revoked key valid again after a restart of the site.

The bit is `is_revoked` in the key's record. The manager reads from one member, which it chooses at random, so the site
is restarted up to 20 times. With --control no bit is flipped, and the site is restarted 4 times.
"""

import time

from local_cluster import make_key_variables
from partition_scenarios import get_cluster_options, list_etcd_servers, open_cluster, store_files
from site_checks import find_offsets, flip_bits, read_etcd_value, set_operation_timeout
from verdict import IS_CONTROL, require_promise

IS_REVOKED_FIELD = bytes([4 << 3, 1])


def test_etcd_bit_flip_revives_revoked_key():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster:
        set_operation_timeout(cluster, "10s")
        ((path, content),) = store_files(cluster, "frame", 1).items()
        key = cluster.run_json_command("key", "create", "--read", "/tomo")
        cluster.run_command("key", "revoke", key["access_key"])
        member = list_etcd_servers(cluster)[0]
        value = read_etcd_value(cluster, member, f"site/keys/{key['access_key']}")
        time.sleep(1)
        cluster.stop_cluster()
        database_path = member.state_directory / "etcd/member/snap/db"
        offsets = find_offsets(database_path.read_bytes(), value)
        if not offsets:
            raise RuntimeError(f"{database_path} does not contain the key's record")
        for offset in [] if IS_CONTROL else offsets:
            flip_bits(database_path, offset + value.rindex(IS_REVOKED_FIELD) + 1, 1)
        for restart_count in range(1, 5 if IS_CONTROL else 21):
            cluster.start_cluster()
            result = cluster.run_command("get", path, "-", environment=make_key_variables(key), expected_status=None)
            if result.returncode == 0 and result.stdout == content:
                require_promise(False, "the revoked key is refused", f"it reads the file after restart {restart_count}")
                return
            cluster.stop_cluster()
        require_promise(True, "the revoked key is refused", f"refused after each of {restart_count} restarts")
