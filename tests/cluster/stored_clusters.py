"""Opens the stopped clusters of tests/fixtures. Each has fixed ports."""

import contextlib
import subprocess
import tempfile
from pathlib import Path

from create_format_fixture import FIXTURE_DIRECTORY
from local_cluster import PALDERA, LocalCluster


def extract_fixture(name, output_directory):
    archive = FIXTURE_DIRECTORY / f"{name}.tar.xz"
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive, "-C", output_directory], check=True)


@contextlib.contextmanager
def open_stored_cluster(name):
    """Yield the cluster of the fixture, not started. The caller needs a network namespace of its own."""
    with tempfile.TemporaryDirectory(prefix="paldera-") as root, LocalCluster(Path(root, "cluster")) as cluster:
        extract_fixture(name, root)
        yield cluster


def start_process(log_path, *arguments):
    with open(log_path, "ab") as log:
        subprocess.Popen(
            [PALDERA, *arguments], stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )


def start_without_servers(cluster, down_names):
    """Start both sites except for the servers `down_names`, each of which keeps its site in the stored format."""
    start_process(cluster.directory / "wan/emulator.log", "cluster", "wan-emulator", cluster.directory)
    for site in ("primary", "north"):
        for directory in (cluster.directory / site).glob(f"{site}-*"):
            if directory.name not in down_names:
                config_path = cluster.get_site_config(site)
                start_process(directory / "server.log", "server", "--config", config_path, "--name", directory.name)
    for site in ("primary", "north"):
        cluster.wait_for_status(
            lambda status: status["shards_available"] == status["shards_total"], f"site {site} has its shards", site
        )


def wait_for_newest_format(cluster, sites=("primary", "north")):
    for site in sites:
        cluster.wait_for_status(lambda status: status["format_version"] == 7, f"site {site} has format 7", site)
