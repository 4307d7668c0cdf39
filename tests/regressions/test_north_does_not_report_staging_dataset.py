"""At North, `ls -r` of a proposal shows a staging dataset as empty, and `wait` for a path in it never ends.

With --control the dataset is finished first.
"""

from guard_scenarios import open_cluster
from local_cluster import wait_until
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"


def test_north_does_not_report_staging_dataset():
    with open_cluster() as cluster:

        def run_at_north(*arguments):
            return cluster.run_command(*arguments, site="north", expected_status=None)

        cluster.run_command("stage", DATASET)
        cluster.put_bytes(f"{DATASET}/result", b"bytes")
        if IS_CONTROL:
            cluster.run_command("finish", DATASET)
            cluster.run_command("wait", "--remote-safe", "/mx1/p1")
        wait_until(lambda: run_at_north("stat", DATASET).returncode == 0, "North has the dataset's directory")
        wait_arguments = ["wait", "--remote-safe", "--timeout", 20, f"{DATASET}/result"]
        for arguments, exit_status in ((["ls", "-r", "/mx1/p1"], 0), (wait_arguments, 4)):
            result = run_at_north(*arguments)
            outcome = (result.returncode, b"staging dataset" in result.stderr)
            require_promise(outcome == ((0, False) if IS_CONTROL else (exit_status, True)), "a message of it", result)
