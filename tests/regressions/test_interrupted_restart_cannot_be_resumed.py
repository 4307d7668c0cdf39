"""Repeating an interrupted `admin restart --if-changed` fails instead of resuming it.

The command gets SIGINT while it waits for the first restarted server. The repetition skips that server as current,
leaves it in maintenance, and is then refused the maintenance of the next one.
With --control the first command is not interrupted.
"""

import signal
import subprocess
import time

from local_cluster import wait_until
from operator_scenarios import (
    SMALL_SITE,
    describe_result,
    open_cluster,
    read_server_log,
    run_client,
    wait_until_protected,
)
from verdict import IS_CONTROL, require_promise


def test_interrupted_restart_cannot_be_resumed():
    with open_cluster(*SMALL_SITE, "--sites", 1) as cluster:
        cluster.put_bytes("/mx/p/d/f", b"x" * 1000)
        cluster.replace_setting("primary", "scrub_period", "7d")  # It takes effect at a restart.
        command = cluster.start_command("admin", "restart", "--if-changed", stderr=subprocess.DEVNULL)
        wait_until(lambda: " restarts from " in read_server_log(cluster, "primary-00"), "the first server restarts", 60)
        if not IS_CONTROL:
            command.send_signal(signal.SIGINT)
        command.communicate(timeout=150)
        time.sleep(5)
        wait_until_protected(cluster)
        repetition = run_client(cluster, "admin", "restart", "--if-changed", timeout_s=150)
        processes = cluster.run_json_lines_command("admin", "processes")
        outdated_count = sum(bool(entry["changed_inputs"]) for entry in processes)
        require_promise(
            not (repetition.returncode != 0 or outdated_count > 0),
            "the repetition restarts the remaining servers",
            f"{outdated_count} servers were not restarted; {describe_result(repetition, 200)}",
        )
