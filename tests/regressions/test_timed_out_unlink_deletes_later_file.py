"""An `unlink` that has timed out is applied after the partition, and deletes a file that was saved later.

A mount with operation_timeout = "2s" is cut off for about 3 s. Its `unlink` fails. Another client repeats the deletion
and saves new bytes under the same name. The network heals, and TCP delivers the abandoned request. With --control the
mount makes no `unlink`. The script needs root, for a network namespace of its own.
"""

import subprocess
import time

from local_mount import open_mount
from partition_scenarios import (
    CLIENT_GROUP_ID,
    get_cluster_options,
    heal_network,
    make_drop_rules,
    open_cluster,
    restart_with_connection_marks,
)
from server_faults import apply_filter_rules
from site_checks import read_files, set_operation_timeout
from verdict import IS_CONTROL, require_promise

PATH = "/tomo/p1/scan/result"


def test_timed_out_unlink_deletes_later_file():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster:
        set_operation_timeout(cluster, "2s")
        restart_with_connection_marks(cluster)
        cluster.put_bytes(PATH, b"first version")
        time.sleep(7)
        cluster.wait_until_settled()
        with open_mount(cluster, group=CLIENT_GROUP_ID) as mount:
            mount.get_path(PATH).stat()  # The kernel caches the name for 1 s, so the deletion is the next request.
            apply_filter_rules(make_drop_rules([CLIENT_GROUP_ID], cluster.get_servers()))
            try:
                if not IS_CONTROL:
                    result = subprocess.run(["unlink", mount.get_path(PATH)], stderr=subprocess.PIPE, timeout=60)
                    print(f"unlink exited with {result.returncode}: {result.stderr.decode().strip()}")
                    if result.returncode == 0:
                        raise RuntimeError("unlink succeeded during the partition")
                cluster.run_command("rm", PATH)
                cluster.put_bytes(PATH, b"second version")
                if cluster.get_bytes(PATH) != b"second version":
                    raise RuntimeError(f"{PATH} does not have the second version before the network heals")
            finally:
                heal_network()
            time.sleep(6)
            outcome = read_files(cluster, {PATH: b"second version"})[PATH]
        require_promise(outcome == "intact", "the second version is intact", f"`get`: {outcome}")
