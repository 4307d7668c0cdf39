"""A `put` that SIGINT has ended publishes its file afterwards, if it was waiting for the release of a vacated name.

SIGINT cancels the transfers in progress, which publish nothing. `failure_timeout` is 5 s, which makes the wait 15 s
instead of 1.5 s. The control heals the WAN only after that wait.
"""

import signal
import subprocess
import tempfile
import time

from guard_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/scan/frame"


def test_interrupted_put_publishes_later():
    with open_cluster("--failure-timeout=5s") as cluster, tempfile.NamedTemporaryFile() as source:
        source.write(b"wrong retake")
        source.flush()
        cluster.put_bytes(PATH, b"first take")
        cluster.run_command("wait", "--remote-safe", PATH)
        cluster.cut_wan()
        cluster.run_command("rm", PATH)
        put = cluster.start_command(
            "put",
            source.name,
            PATH,
            stderr=subprocess.DEVNULL,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        time.sleep(2)
        put.send_signal(signal.SIGINT)
        if put.wait(30) != -signal.SIGINT:
            raise RuntimeError(f"put ended with returncode={put.returncode}, expected SIGINT")
        status_after_exit = cluster.run_command("stat", PATH, expected_status=None).returncode
        time.sleep(20 if IS_CONTROL else 0)
        cluster.heal_wan()
        cluster.run_command("wait", "--remote-safe", "/mx1")
        time.sleep(2)
        result = cluster.run_command("get", PATH, "-", expected_status=None)
        require_promise(
            result.returncode != 0,
            "the name stays absent",
            (
                f"stat exited with {status_after_exit} after put had ended; later get exited with {result.returncode}:"
                f" {result.stdout}"
            ),
        )
