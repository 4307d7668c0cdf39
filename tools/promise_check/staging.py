"""Staged files that are replaced under the faults while every interface reads them at both sites."""

from __future__ import annotations

import contextlib
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

from .client import compute_digest
from .history import COMMAND_LINE, LIBRARY, NORTH, PRIMARY, RECONCILED, S3, SITES, History
from .recorder import Recorder

STAGING_BEAMLINE = "/staging"
FILE_COUNT = 2
# Some sizes repeat, so that a cache cannot tell the versions apart by size.
FILE_SIZES = (9, 70_001, 70_001, 2_621_441)
STEP_INTERVAL_S = 0.2


class StagedFiles:
    """One staging dataset. The kinds of its operations begin with `staged_`."""

    def __init__(self, seed: int, proposal: str) -> None:
        self._dataset = f"{STAGING_BEAMLINE}/{proposal}/scan"
        self._paths = [f"{self._dataset}/results/{index}" for index in range(FILE_COUNT)]
        self._seed = f"{seed} staged files of {proposal}"
        self._is_stopping = threading.Event()

    def create_files(self, recorder: Recorder) -> None:
        recorder.record_command("stage", PRIMARY, self._dataset, "stage", self._dataset, must_succeed=True)
        for path in self._paths:
            recorder.record_put(COMMAND_LINE, path, path.encode(), kind="staged_put", must_succeed=True)

    def request_stop(self) -> None:
        self._is_stopping.set()

    @contextlib.contextmanager
    def run_in_background(self, recorder: Recorder) -> Iterator[None]:
        with ThreadPoolExecutor(2) as executor:
            futures = [executor.submit(task, recorder) for task in (self._replace_files, self._read_files)]
            try:
                yield
            finally:
                self._is_stopping.set()
            for future in futures:
                future.result()

    def _replace_files(self, recorder: Recorder) -> None:
        generator = random.Random(f"{self._seed} writer")
        for step_index in itertools.count():
            if self._is_stopping.wait(STEP_INTERVAL_S):
                return
            path, content = generator.choice(self._paths), generator.randbytes(generator.choice(FILE_SIZES))
            interface = generator.choice(recorder.transfer_interfaces)
            # A mount writes in place, which its readers may see, so its programs rename a new file instead.
            if interface in (S3, LIBRARY) or (interface == COMMAND_LINE and generator.random() < 0.5):
                recorder.record_put(interface, path, content, kind="staged_put")
                continue
            new_path = f"{path}.{step_index}"
            if recorder.record_put(interface, new_path, content, kind="staged_new").exit_status == 0:
                rename = recorder.record_rename(interface, new_path, path)
                rename.kind, rename.path, rename.target = "staged_put", path, None
                rename.digest = compute_digest(content)

    def _read_files(self, recorder: Recorder) -> None:
        generator = random.Random(f"{self._seed} reader")
        while not self._is_stopping.wait(STEP_INTERVAL_S / 2):
            path, interface = generator.choice(self._paths), generator.choice(recorder.transfer_interfaces)
            site = generator.choice([PRIMARY, *SITES])
            recorder.record_get(interface, site, path, follows_redirect=True).kind = "staged_get"
            if generator.random() < 0.2 and interface in recorder.interfaces:
                recorder.record_stat(interface, site, path).kind = "staged_stat"
                recorder.record_wait(interface, PRIMARY, self._dataset).kind = "staged_wait"

    def finish_dataset(self, recorder: Recorder) -> None:
        """Both sites must be up. Abandoned new files may still be open in a mount, so the dataset is aborted."""
        dataset = self._dataset
        recorder.record_command("staged_finish", PRIMARY, dataset, "finish", "--aborted", dataset, must_succeed=True)
        recorder.record_command("staged_finish", PRIMARY, dataset, "wait", dataset, "--remote-safe", must_succeed=True)
        for site, interface, path in itertools.product(SITES, recorder.interfaces, self._paths):
            read = recorder.record_get(interface, site, path)
            read.kind, read.must_succeed = "staged_get", True

    def read_after_promotion(self, recorder: Recorder) -> None:
        for interface, path in itertools.product(recorder.interfaces, self._paths):
            recorder.record_get(interface, NORTH, path).kind = "staged_get"

    def read_after_rejoin(self, recorder: Recorder) -> None:
        for site, interface, path in itertools.product(SITES, recorder.interfaces, self._paths):
            read = recorder.record_get(interface, site, RECONCILED + path)
            read.kind, read.path, read.must_succeed = "staged_get", path, True


def list_unfinished_staged_files(history: History) -> list[StagedFiles]:
    """Return the staging datasets of an earlier stage, for reading only."""
    finished_datasets = {operation.path for operation in history.select_operations("staged_finish")}
    datasets = [operation.path for operation in history.select_operations("stage")]
    return [StagedFiles(0, path.split("/")[2]) for path in datasets if path not in finished_datasets]
