"""The end of a failed `make test` names the stage, the tests and their assertions."""

import re
import subprocess
import sys

from local_cluster import REPOSITORY

MAKEFILE = """
unit:
\t@printf 'src/a_test.cpp:7: Failure\\nExpected equality\\n[  FAILED  ] Suite.Case (3 ms)\\n'; seq 100; false
cluster:
\t@echo 'FAILED tests/test_a.py::test_b - assert 1 == 2'; seq 100; false
crowded:
\t@seq -f 'FAILED tests/test_a.py::test_%g' 100; false
silent:
\t@seq 100; false
good:
\t@echo 'FAILED tests/test_a.py::test_c'
"""


def run_stages(directory, *targets):
    """Return the exit status and the summary without its durations."""
    (directory / "Makefile").write_text(MAKEFILE)
    command = [sys.executable, REPOSITORY / "tools/run_stages.py", "--directory", directory, *targets]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    summary = result.stdout[result.stdout.index("stage ") :]
    return result.returncode, re.sub(r" \(\d+ s\)", "", summary).splitlines()


def test_summary_names_the_failures_of_every_stage(tmp_path):
    assert run_stages(tmp_path, "unit", "cluster", "good") == (
        1,
        [
            "stage unit: FAILED, 2 messages",
            "  src/a_test.cpp:7: Failure: Expected equality",
            "  [  FAILED  ] Suite.Case (3 ms)",
            "stage cluster: FAILED, 1 messages",
            "  FAILED tests/test_a.py::test_b - assert 1 == 2",
            "stage good: ok",
        ],
    )


def test_summary_is_bounded_and_ends_an_unrecognized_failure_with_its_output(tmp_path):
    exit_status, lines = run_stages(tmp_path, "crowded", "silent")
    assert exit_status == 1 and len(lines) < 30
    assert lines[0] == "stage crowded: FAILED, 100 messages"
    assert lines[-3:-1] == ["stage silent: FAILED, 2 messages", "  100"]


def test_run_without_a_failed_stage_succeeds(tmp_path):
    assert run_stages(tmp_path, "good") == (0, ["stage good: ok"])
