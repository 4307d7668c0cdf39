"""Creates clusters that are stopped and deleted whatever the outcome of a test."""

import contextlib
import itertools
import os
import shutil
import tempfile
from pathlib import Path

from local_cluster import LocalCluster


def should_keep_directories():
    return bool(os.environ.get("PALDERA_KEEP_CLUSTERS"))


@contextlib.contextmanager
def open_cluster_factory():
    """Yield a function that runs `cluster up` with its arguments in a new directory and returns the LocalCluster."""
    with contextlib.ExitStack() as cleanups:
        root = Path(tempfile.mkdtemp(prefix="paldera-test-"))
        if not should_keep_directories():
            cleanups.callback(shutil.rmtree, root)
        indexes = itertools.count()

        def create_cluster(*options, start=True):
            directory = root / f"cluster-{next(indexes)}"
            cluster = LocalCluster(directory)
            cleanups.callback(cluster.print_log_tails)
            cleanups.enter_context(cluster)
            if start:
                cluster.start_cluster(*options)
            return cluster

        yield create_cluster
