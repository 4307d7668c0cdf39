"""The stages of a run on separate hosts. Each extends a history file; the operator injects the faults."""

from __future__ import annotations

import contextlib
import time
from pathlib import Path
from typing import Iterator, Sequence

from local_cluster import LocalCluster

from .drafts import Drafts
from .history import SITES, History
from .recorder import Recorder
from .site_records import read_retention_s
from .staging import StagedFiles
from .tree_walk import TreeWalk
from .workload import Workload

FOLLOWER_TIMEOUT_S = 3


@contextlib.contextmanager
def open_recorder(deployment_directory: Path, history_path: Path, interfaces: Sequence[str]) -> Iterator[Recorder]:
    """`deployment_directory` is the output of `cluster generate`, of which only the client's view is used."""
    history = History.read_file(history_path) if history_path.exists() else History()
    recorder = Recorder(LocalCluster(deployment_directory), history, interfaces, history_path.parent)
    history.retention_s = read_retention_s(recorder.cluster)
    history.write_file(history_path)
    try:
        yield recorder
    finally:
        history.write_file(history_path)


def record_load(recorder: Recorder, seed: int, duration_s: float, deleted_fraction: float) -> None:
    """SIGINT ends the load early. The beamlines are named after the time, so that no name is bound twice."""
    name = f"check{int(time.time())}-"
    workload, staged_files = Workload(recorder, seed, name, deleted_fraction), StagedFiles(seed, name)
    with recorder.open_user_clients(workload.list_beamlines()), recorder.open_new_clients(*SITES) as administrator:
        staged_files.create_files(administrator)
        workload.start_clients()
        with contextlib.ExitStack() as stack:
            loads: list[TreeWalk | StagedFiles | Drafts] = [TreeWalk(seed, name), staged_files, Drafts(seed, name)]
            for load in loads:
                stack.enter_context(load.run_in_background(administrator))
            with contextlib.suppress(KeyboardInterrupt):
                time.sleep(duration_s)
            workload.request_stop()
            for load in loads:
                load.request_stop()
        try:
            workload.join_clients()
        finally:
            workload.join_followers(FOLLOWER_TIMEOUT_S)
