"""The outcome of a regression test. Only BrokenPromiseError counts as the expected failure of a known issue."""

import os

import pytest

# With `pytest --control`, each test leaves out the trigger of its bug, and must pass.
IS_CONTROL = "PALDERA_TEST_CONTROL" in os.environ


class BrokenPromiseError(AssertionError):
    """The set-up worked, and the product gave an outcome that its promises exclude."""


def require_promise(is_kept, expected, got):
    message = f"expected: {expected}; got: {got}"
    print(message, flush=True)
    if not is_kept:
        raise BrokenPromiseError(message)


def make_known_issue_mark(is_strict):
    return pytest.mark.xfail(not IS_CONTROL, raises=BrokenPromiseError, strict=is_strict, reason="known issue")


# README.md lists the tests that have one of these marks.
known_issue = make_known_issue_mark(is_strict=True)
intermittent_known_issue = make_known_issue_mark(is_strict=False)
