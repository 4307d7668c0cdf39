"""A library client of the primary is paused during a role switch. It then reports an absent name as not yet replicated.

With --control the client has 3 s to refresh its cluster map.
"""

import signal
import subprocess
import sys

from two_site_scenarios import open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PALDERA_NOT_FOUND = 3
CLIENT_PROGRAM = f"""
import sys, time
from client_scenarios import LibraryClient, LibraryError
client = LibraryClient(sys.argv[1])
print(client.get_bytes("/mx/p1/scan/frame"), flush=True)
input()
time.sleep({3 if IS_CONTROL else 0})
try:
    client.get_bytes("/mx/p1/scan/absent")
except LibraryError as error:
    print(error)
"""


def test_client_with_old_map_calls_absent_file_unreplicated():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/mx/p1/scan/frame", b"frame")
        wait_until_remote_safe(cluster)
        command = [sys.executable, "-c", CLIENT_PROGRAM, cluster.get_client_config()]
        client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        client.stdout.readline()
        client.send_signal(signal.SIGSTOP)
        cluster.run_command("admin", "switch-roles", "north", "--yes")
        print(file=client.stdin, flush=True)
        client.send_signal(signal.SIGCONT)
        output = client.communicate(timeout=90)[0]
        require_promise(output.startswith(f"status={PALDERA_NOT_FOUND}:"), "PALDERA_NOT_FOUND", output)
