"""Fixtures that start real multi-process clusters. tools/local_cluster.py has the operations on them."""

import os
import shutil

import pytest

from cluster_factory import open_cluster_factory, should_keep_directories
from hang_watchdog import run_watchdog
from worker_ports import format_cluster_ports

WATCHDOG_DELAY_S = 30
TEARDOWN_TIMEOUT_S = 120


def pytest_addoption(parser):
    parser.addoption("--control", action="store_true", help="leave out the triggers of the tests in tests/regressions")


def pytest_configure(config):
    if config.getoption("control"):
        os.environ["PALDERA_TEST_CONTROL"] = "1"
    os.environ["PALDERA_CLUSTER_PORTS"] = format_cluster_ports()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item):
    timeout_s = item.config.getoption("timeout")
    timeout_s = float(item.config.getini("timeout")) if timeout_s is None else timeout_s
    with run_watchdog(timeout_s + WATCHDOG_DELAY_S if timeout_s else None, TEARDOWN_TIMEOUT_S):
        yield


@pytest.fixture
def tmp_path(tmp_path, request):
    """As pytest's fixture, but deleted after a test that passed. pytest keeps those of the last three runs."""
    failure_count = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failure_count and not should_keep_directories():
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def create_cluster():
    """create_cluster("--sites", 1, ...) starts a cluster that is stopped and deleted after the test."""
    with open_cluster_factory() as factory:
        yield factory


@pytest.fixture
def cluster(create_cluster):
    """The default profile with both sites, for one test."""
    return create_cluster()


@pytest.fixture
def single_site_cluster(create_cluster):
    """The default profile with one site, for one test."""
    return create_cluster("--sites", 1)


@pytest.fixture(scope="module")
def shared_cluster():
    """The default profile with both sites, for the tests of one module that inject no faults."""
    with open_cluster_factory() as factory:
        yield factory()


@pytest.fixture(scope="module")
def create_module_cluster():
    """As create_cluster, for a cluster that lasts until the end of the module."""
    with open_cluster_factory() as factory:
        yield factory
