"""Two clusters serve the tests of a module: both sites over TLS, and one site over plain HTTP."""

import sys
from pathlib import Path

import pytest

from client_installation import require_current_clients
from s3_helpers import create_bucket_gateway


@pytest.fixture(scope="module")
def gateway(create_module_cluster):
    """The admin key at the first server of the primary site, over TLS."""
    return create_bucket_gateway(create_module_cluster("--tls"))


@pytest.fixture(scope="module")
def plain_gateway(create_module_cluster):
    return create_bucket_gateway(create_module_cluster("--sites", 1))


@pytest.fixture(scope="session")
def current_clients():
    return require_current_clients("s3-clients")


@pytest.fixture(params=["debian", "current"])
def rclone_directory(request):
    return Path(sys.executable).parent if request.param == "debian" else request.getfixturevalue("current_clients")
