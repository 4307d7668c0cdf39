"""Files that stay open on a mount through the faults. What `fsync` has acknowledged must survive however they end."""

from __future__ import annotations

import contextlib
import functools
import itertools
import os
import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

from local_cluster import wait_until

from .client import OPERATION_TIMEOUT_S, Reply
from .history import COMMAND_LINE, EXIT_FAILURE, MOUNT, NORTH, PRIMARY, RECONCILED, get_dataset
from .mount_client import MountClient, open_mount_client
from .recorder import Recorder

DRAFT_BEAMLINE = "/drafts"
APPEND_SIZES = (1, 4097, 70_001, 900_000)
MAX_APPEND_COUNT = 12
STEP_INTERVAL_S = 0.4
ENDINGS = ("close", "kill_writer", "kill_mount")


def make_content(path: str) -> bytes:
    return random.Random(path).randbytes(MAX_APPEND_COUNT * max(APPEND_SIZES))


def compare_content(path: str, result: subprocess.CompletedProcess[bytes]) -> Reply:
    """The reply's record has the size of `result.stdout`, and that of the prefix that equals what was written."""
    content = result.stdout
    expected_content = make_content(path)[: len(content)]
    prefix = content if content == expected_content else os.path.commonprefix([content, expected_content])
    record = {"size": len(content), "matching_size": len(prefix)}
    exit_status = EXIT_FAILURE if result.returncode else 0
    return Reply(exit_status, str(result.returncode), result.stderr.decode(errors="replace"), records=[record])


class Drafts:
    """One writer for an ordinary dataset and one for a staging dataset, each with a new mount for every file."""

    def __init__(self, seed: int, proposal: str, has_staging_dataset: bool = True) -> None:
        self._seed = seed
        names = ("ordinary", "staged") if has_staging_dataset else ("ordinary",)
        self._datasets = [f"{DRAFT_BEAMLINE}/{proposal}/{name}" for name in names]
        self._is_stopping = threading.Event()
        self._mounts: set[MountClient] = set()

    def request_stop(self) -> None:
        self._is_stopping.set()

    def kill_mounts(self) -> None:
        for mount in list(self._mounts):
            mount.process.kill()

    @contextlib.contextmanager
    def run_in_background(self, recorder: Recorder) -> Iterator[None]:
        """The primary must be up at the start. Nothing runs unless the recorder uses mounts."""
        datasets = self._datasets if MOUNT in recorder.interfaces else []
        for dataset in datasets:
            command = ["stage"] if is_staged(dataset) else ["mkdir", "-p"]
            recorder.record_command("draft_dataset", PRIMARY, dataset, *command, dataset, must_succeed=True)
        with ThreadPoolExecutor(len(self._datasets)) as executor:
            futures = [executor.submit(self._write_files, recorder, dataset) for dataset in datasets]
            try:
                yield
            finally:
                self._is_stopping.set()
            for future in futures:
                future.result()

    def _write_files(self, recorder: Recorder, dataset: str) -> None:
        generator = random.Random(f"{self._seed} drafts of {dataset}")
        log_path = recorder.log_directory / "mount-drafts.log"
        for file_index, ending in enumerate(itertools.cycle(ENDINGS)):
            if self._is_stopping.wait(STEP_INTERVAL_S):
                return
            site = recorder.site_names[PRIMARY]
            with contextlib.ExitStack() as stack:
                try:
                    mount = stack.enter_context(open_mount_client(recorder.cluster, site, {}, log_path))
                except RuntimeError:  # No server of the site has answered.
                    continue
                self._mounts.add(mount)
                stack.callback(self._mounts.discard, mount)
                self._write_file(recorder, mount, site, f"{dataset}/{file_index}", ending, generator)

    def _write_file(
        self, recorder: Recorder, mount: MountClient, site: str, path: str, ending: str, generator: random.Random
    ) -> None:
        def record_step(content: bytes, size: int) -> bool:
            call = functools.partial(writer.sync_bytes, content)
            step = recorder.record_call("draft_sync", PRIMARY, path, call, interface=MOUNT, records=[{"size": size}])
            step.may_fail = recorder.site_names[PRIMARY] != site
            return step.exit_status == 0

        content, size = make_content(path), 0
        with mount.open_appender(path) as writer:
            for append_size in generator.choices(APPEND_SIZES, k=generator.randint(1, MAX_APPEND_COUNT)):
                if not record_step(content[size : size + append_size], size + append_size):
                    return
                size += append_size
                if is_staged(path):
                    self._read_open_file(recorder, path)
                if self._is_stopping.wait(STEP_INTERVAL_S):
                    break
            if ending == "close":
                record_step(b"", size)
                return
            if ending == "kill_mount":
                mount.process.kill()
        if not is_staged(path):
            recorder.record_get(COMMAND_LINE, PRIMARY, path)

    def _read_open_file(self, recorder: Recorder, path: str) -> None:
        """Through the recorder's mount, which stands for another host."""
        command = ["cat", f"{recorder.mounts[PRIMARY].mount_point}{path}"]

        def read_file() -> Reply:
            return compare_content(path, subprocess.run(command, capture_output=True, timeout=OPERATION_TIMEOUT_S))

        recorder.record_call("draft_read", PRIMARY, path, read_file, interface=MOUNT)


def is_staged(path: str) -> bool:
    return get_dataset(path).endswith("/staged")


def read_ended_draft(recorder: Recorder, site: str, path: str) -> Reply:
    """The file is at its path, or was recovered. A rejoin may have set either aside."""
    directory, _, name = path.rpartition("/")
    for prefix, stored_path in itertools.product(("", RECONCILED), (path, f"{directory}/.recovered/{name}")):
        arguments = ("get", "--no-redirect", prefix + stored_path, "-")
        result = recorder.cluster.run_command(*arguments, site=recorder.site_names[site], expected_status=None)
        if result.returncode == 0:
            break
    return compare_content(path, result)


def audit_drafts(recorder: Recorder, proposal: str = "") -> None:
    """Read the drafts of the proposals that begin with `proposal`. Both sites must be up, and no writer running."""
    steps = [step for step in recorder.history.select_operations("draft_sync") if step.exit_status == 0]
    paths = sorted({step.path for step in steps if step.path.startswith(f"{DRAFT_BEAMLINE}/{proposal}")})

    def read_drafts(site: str) -> None:
        for path in paths:
            call = functools.partial(read_ended_draft, recorder, site, path)
            recorder.record_call("draft_read", site, path, call, must_succeed=True)

    with contextlib.suppress(TimeoutError):  # `read_drafts` records the failure.
        for path in paths:
            wait_until(
                lambda: read_ended_draft(recorder, PRIMARY, path).exit_status == 0, "the draft's lease has ended"
            )
    read_drafts(PRIMARY)
    for dataset in set(map(get_dataset, paths)):
        recorder.record_command("draft_finish", PRIMARY, dataset, "finish", "--aborted", dataset)
        recorder.record_command("draft_finish", PRIMARY, dataset, "wait", dataset, "--remote-safe", must_succeed=True)
    read_drafts(NORTH)
