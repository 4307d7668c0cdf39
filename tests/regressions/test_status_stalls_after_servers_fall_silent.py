"""`status` takes many failure timeouts if it starts just as consecutive servers stop answering.

With --control all servers answer.
"""

import time

from core_scenarios import open_cluster
from local_cluster import pause_servers
from verdict import IS_CONTROL, require_promise

SITE = ("--sites", 1, "--servers", 10, "--code", "4+3", "--shards", 2, "--flash-size", "32MiB", "--disk-size", "128MiB")
COMMAND_COUNT = 20
MAX_DURATION_S = 5
# A command that takes this long has waited for more than one silent server.
MAX_SINGLE_TIMEOUT_DURATION_S = 8


def test_status_stalls_after_servers_fall_silent():
    with open_cluster(*SITE) as cluster, pause_servers([] if IS_CONTROL else cluster.get_servers()[-2:]):
        start_time = time.monotonic()
        commands = [cluster.start_command("status") for _ in range(COMMAND_COUNT)]
        for command in commands:
            command.communicate(timeout=120)
        duration_s = time.monotonic() - start_time
        failure_count = sum(command.returncode != 0 for command in commands)
        assert failure_count == 0
        assert duration_s < MAX_SINGLE_TIMEOUT_DURATION_S
        require_promise(
            duration_s < MAX_DURATION_S and failure_count == 0,
            f"every command succeeds within {MAX_DURATION_S} s",
            f"duration_s={duration_s:.1f}, failure_count={failure_count}",
        )
