"""A gateway's late deletion destroys a staged file that was written and closed after its client had given up.

The gateway looks the files up while they are open for writing, so its guard has no version. Its packets to the other
servers are then lost for some seconds. The client disconnects. The files are closed, and rewritten in place. With
--control the files are already closed at the lookup.
"""

import base64
import ctypes
import hashlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from history_scenarios import create_s3_client
from local_cluster import PALDERA
from partition_scenarios import get_cluster_options, get_shard_leader, heal_network, make_drop_rules, open_cluster
from partition_scenarios import restart_with_connection_marks
from server_faults import apply_filter_rules, get_group_id
from two_site_scenarios import list_entries
from verdict import IS_CONTROL, require_promise

FILE_COUNT = 300
FAULT_DELAYS_S = (0.004, 0.008, 0.006, 0.012, 0.003, 0.02, 0.005, 0.01)
NEW_CONTENT = b"the new result"


class StagedFiles:
    def __init__(self, cluster):
        self.library, self.client = ctypes.CDLL(str(PALDERA.parent.parent / "lib/libpaldera.so")), ctypes.c_void_p()
        assert self.library.paldera_connect(bytes(cluster.get_client_config()), ctypes.byref(self.client)) == 0

    def open_and_write(self, path, content):
        size, writer = ctypes.c_uint64(), ctypes.c_void_p()
        arguments = (self.client, path.encode(), ctypes.byref(size), ctypes.byref(writer))
        assert self.library.paldera_open_staged_file(*arguments) == 0
        assert self.library.paldera_write_at(writer, ctypes.c_uint64(0), content, ctypes.c_size_t(len(content))) == 0
        return writer

    def write_files(self, paths, content):
        with ThreadPoolExecutor(32) as pool:
            return list(pool.map(lambda path: self.open_and_write(path, content), paths))

    def close_files(self, writers):
        with ThreadPoolExecutor(32) as pool:
            assert not any(pool.map(self.library.paldera_close_writer, writers))


def run_attempt(cluster, files, dataset, fault_delay_s):
    """Return the paths that were rewritten after the client had disconnected, and are absent afterwards."""
    cluster.run_command("stage", dataset)
    paths = [f"{dataset}/f{index}" for index in range(FILE_COUNT)]
    files.close_files(files.write_files(paths, b"old"))
    writers = [] if IS_CONTROL else files.write_files(paths, b"older")
    body = f"<Delete>{''.join(f'<Object><Key>{path[3:]}</Key></Object>' for path in paths)}</Delete>".encode()
    headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
    servers = cluster.get_servers()
    gateway = servers[-1] if get_shard_leader(cluster, 0).name != servers[-1].name else servers[-2]
    client = create_s3_client(cluster, index=servers.index(gateway))
    assert client.send_request("HEAD", paths[0]).status == 200
    connection = client.start_request("POST", "/b", {"delete": ""}, body, headers)
    time.sleep(fault_delay_s)
    gateway.send_signal(signal.SIGSTOP)  # Only while nft runs, to begin the packet loss at a precise time.
    apply_filter_rules(make_drop_rules([get_group_id(gateway)], servers, [0], ["dport"]))
    gateway.send_signal(signal.SIGCONT)
    time.sleep(1)
    connection.close()
    time.sleep(1)
    files.close_files(writers)
    rewritten_paths = sorted(list_entries(cluster, "primary", dataset))
    files.close_files(files.write_files(rewritten_paths, NEW_CONTENT))
    assert [entry["size"] for entry in list_entries(cluster, "primary", dataset).values()] == [
        len(NEW_CONTENT) for _ in rewritten_paths
    ]
    heal_network()
    time.sleep(7)
    lost_paths = set(rewritten_paths) - set(list_entries(cluster, "primary", dataset))
    print(f"fault_delay_s={fault_delay_s} rewritten_count={len(rewritten_paths)} lost_count={len(lost_paths)}")
    return sorted(lost_paths)


def test_late_delete_destroys_rewritten_staged_file():
    with open_cluster(*get_cluster_options(), "--shards", 1) as cluster:
        restart_with_connection_marks(cluster)
        files = StagedFiles(cluster)
        for index, fault_delay_s in enumerate(FAULT_DELAYS_S):
            if lost_paths := run_attempt(cluster, files, f"/b/p/d{index}", fault_delay_s):
                break
        require_promise(not lost_paths, "every rewritten file exists", f"{len(lost_paths)} absent: {lost_paths[:3]}")
