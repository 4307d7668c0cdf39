"""etcd processes that run with the member id of another server, or of a removed member."""

import contextlib
import json
import os
import signal
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from fault_helpers import assert_files_intact, get_etcd_pid, run_etcdctl, store_files, swap_paths
from local_cluster import kill_servers_with_etcd_members, wait_until

# Every server hosts an etcd member.
SITE = ("--sites", 1, "--servers", 7, "--code", "4+3", "--disks-per-server", 1, "--shards", 2)
# Below the 120 s after which a server abandons a hung learner.
REJOIN_TIMEOUT_S = 110


def fetch_member_list(cluster, server):
    """Return the reply of the etcd process of `server`. Its header has the member id of that process."""
    return json.loads(
        wait_until(lambda: run_etcdctl(cluster, [server], "member", "list", check=False).stdout, "etcd replies")
    )


def wait_until_replaced(cluster, observer, member_ids):
    """Wait until the member of the server `observer` lists 7 voters, and none of `member_ids`."""

    def count_other_voters():
        members = fetch_member_list(cluster, observer)["members"]
        return sum(member["ID"] not in member_ids and not member.get("isLearner") for member in members)

    wait_until(lambda: count_other_voters() == 7, f"member_ids={member_ids} are replaced", REJOIN_TIMEOUT_S)


@contextlib.contextmanager
def serve_stale_member_list(cluster, peer_url, member_list):
    """Mock the peer at `peer_url`, which returns `member_list` once. Yield an event that this reply sets."""
    has_replied = threading.Event()
    members = [{"id": member["ID"], "peerURLs": member["peerURLs"]} for member in member_list["members"]]

    class PeerHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path != "/members" or has_replied.is_set():
                self.send_error(503)
                return
            has_replied.set()
            self.send_response(200)
            self.send_header("X-Etcd-Cluster-ID", f"{member_list['header']['cluster_id']:x}")
            self.end_headers()
            self.wfile.write(json.dumps(members).encode())

        def log_message(self, *arguments):
            pass

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.directory / "secrets/server.crt", cluster.directory / "secrets/server.key")
    url = urlsplit(peer_url)
    with ThreadingHTTPServer((url.hostname, url.port), PeerHandler) as peer:
        peer.socket = context.wrap_socket(peer.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=peer.serve_forever, daemon=True).start()
        try:
            yield has_replied
        finally:
            peer.shutdown()


def test_members_rejoin_after_cold_start_from_swapped_directories(create_cluster):
    cluster = create_cluster(*SITE)
    files = store_files(cluster, "before")
    *swapped_servers, observer = cluster.get_servers()[:3]
    swapped_ids = {fetch_member_list(cluster, server)["header"]["member_id"] for server in swapped_servers}
    cluster.kill_site("primary")
    swap_paths(*(server.state_directory for server in swapped_servers))
    cluster.start_cluster()

    wait_until_replaced(cluster, observer, swapped_ids)
    assert_files_intact(cluster, files)


def test_learner_joins_after_receiving_stale_member_list(create_cluster):
    cluster = create_cluster(*SITE)
    member_list = fetch_member_list(cluster, cluster.get_servers()[0])
    # A learner requests the member list from its peers in the order of their URLs.
    members = sorted(member_list["members"], key=lambda member: member["peerURLs"])
    mocked_server, joining_server, observer = (cluster.get_server(member["name"]) for member in members[:3])
    kill_servers_with_etcd_members([mocked_server])

    with serve_stale_member_list(cluster, members[0]["peerURLs"][0], member_list) as has_replied:
        os.kill(get_etcd_pid(joining_server), signal.SIGKILL)
        wait_until_replaced(cluster, observer, {members[1]["ID"]})
    assert has_replied.is_set()
