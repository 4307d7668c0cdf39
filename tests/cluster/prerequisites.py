"""A missing program, library, device or privilege skips a test. With the environment variable CI set, it fails it."""

import os

import pytest


def is_required(is_available):
    """Return whether a test must use a prerequisite. In CI it must also use one that is missing, and so fails."""
    return bool(is_available or os.environ.get("CI"))


def mark_prerequisite(is_available, reason):
    return pytest.mark.skipif(not is_required(is_available), reason=reason)


def report_missing_prerequisite(reason):
    (pytest.fail if is_required(False) else pytest.skip)(reason)
