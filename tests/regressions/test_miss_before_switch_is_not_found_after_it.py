"""A lookup at North misses an unreplicated file, and its second request is answered after a role switch.

North then says "not found" for a file that has existed throughout. The WAN cut holds the file back. One paused server
widens the interval between the two requests, and the reader is paused in it.
With --control the roles are not switched.
"""

import signal
import subprocess
import time

from two_site_scenarios import open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/d/frame"
READER_COUNT = 40  # Each sends its second request to a random server.


def test_miss_before_switch_is_not_found_after_it():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/d/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.put_bytes(PATH, b"frame")
        paused_server = cluster.get_servers("north")[-1]
        paused_server.send_signal(signal.SIGSTOP)
        readers = [
            cluster.start_command("get", PATH, "-", site="north", stderr=subprocess.STDOUT) for _ in range(READER_COUNT)
        ]
        time.sleep(1)
        for reader in readers:
            reader.send_signal(signal.SIGSTOP)
        paused_server.send_signal(signal.SIGCONT)
        cluster.heal_wan()
        wait_until_remote_safe(cluster)
        if not IS_CONTROL:
            cluster.run_command("admin", "switch-roles", "north", "--yes")
        time.sleep(5)
        for reader in readers:
            reader.send_signal(signal.SIGCONT)
        outcomes = [(reader.communicate()[0], reader.returncode) for reader in readers]
        assert cluster.get_bytes(PATH, site="north") == b"frame"
        denials = [output for output, exit_status in outcomes if exit_status == 3]
        require_promise(not denials, "the bytes, or exit status 4", f"exit status 3 for {len(denials)}: {denials[:1]}")
