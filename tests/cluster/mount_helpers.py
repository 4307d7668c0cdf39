"""Markers and checks for the tests of the mount."""

import contextlib
import errno
import os
import random
import sys

import pytest

from local_cluster import wait_until
from prerequisites import mark_prerequisite

HAS_FUSE = os.access("/dev/fuse", os.R_OK | os.W_OK)
requires_fuse = mark_prerequisite(HAS_FUSE, "/dev/fuse is not accessible")
requires_root = mark_prerequisite(os.geteuid() == 0, "needs root")


@contextlib.contextmanager
def expect_error(error_number):
    with pytest.raises(OSError) as failure:
        yield
    assert errno.errorcode[failure.value.errno] == errno.errorcode[error_number]


def get_stat_error(path):
    """Return the errno of stat(), or 0."""
    try:
        path.stat()
        return 0
    except OSError as error:
        return error.errno


def wait_for_file(path):
    """Return the content of `path` once it exists."""
    wait_until(lambda: get_stat_error(path) == 0, f"{path} exists")
    return path.read_bytes()


def make_python_command(script):
    return [sys.executable, "-c", script]


def generate_bytes(size, seed=0):
    return random.Random(seed).randbytes(size)
