"""Only a failed check or an assertion's abort detects a mutation."""

import signal
import subprocess

import pytest

from run_mutations import MutationError, find_failed_check


def find_in_output(returncode, stdout):
    return find_failed_check("target", subprocess.CompletedProcess([], returncode, stdout, "a.cpp:1: CHECK(x) failed"))


@pytest.mark.parametrize(
    "line",
    ["[  FAILED  ] Suite.Test", "a_test.cpp:12: Failure", "seed 1: FAILED: lost file", "seed 1: FAILED: signal 6"],
)
def test_failed_check_is_detection(line):
    assert find_in_output(1, f"first\n{line}\nlast\n") == line


def test_abort_is_detection():
    assert find_in_output(-signal.SIGABRT, "") == "aborted: a.cpp:1: CHECK(x) failed"


@pytest.mark.parametrize(
    "returncode, stdout",
    [(0, ""), (2, "usage"), (-signal.SIGKILL, ""), (-signal.SIGSEGV, ""), (1, "seed 1: FAILED: signal 9\n1 failed\n")],
)
def test_other_end_is_no_detection(returncode, stdout):
    with pytest.raises(MutationError):
        find_in_output(returncode, stdout)
