"""Planned switches of roles, and the rejoin of a lost primary, under load. None of this injects a fault.

The recorder exchanges the names of the sites with their roles, so the history's `primary` is always the writable site
and every other check applies unchanged.
"""

from __future__ import annotations

import contextlib
import itertools
import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Iterable, Iterator, Mapping, Sequence

from .checks import SWITCH_DESCRIPTION, NameLifetime, collect_lifetimes
from .client import OPERATION_TIMEOUT_S
from .drafts import Drafts, audit_drafts
from .history import COMMAND_LINE, NORTH, PRIMARY, RECONCILED, ROLE_CHANGE, SITES, WRITES, Fault, History, get_time
from .recorder import Recorder
from .stages import AUDIT_THREAD_COUNT, audit_both_sites
from .staging import list_unfinished_staged_files
from .tree_walk import TreeWalk
from .workload import Workload

ROLE_DURATION_RANGE_S = (3, 10)
HANDOVER_TIMEOUT_S = 600
ROLE_PROBE_DATASET = "/roles/proposal/scan"
ROLE_PROBE_INTERVAL_S = 0.02


def repeat_admin_command(recorder: Recorder, site: str, *arguments: str) -> None:
    """The runbooks say to repeat a command that was interrupted."""
    deadline = time.monotonic() + HANDOVER_TIMEOUT_S
    while reply := recorder.record_command(arguments[0], site, "/", "admin", *arguments, "--yes"):
        if reply.exit_status == 0:
            return
        if time.monotonic() > deadline:
            raise TimeoutError(f"admin {arguments} failed for {HANDOVER_TIMEOUT_S} s: {reply.message}")
        time.sleep(1)


@contextlib.contextmanager
def probe_roles(recorder: Recorder) -> Iterator[None]:
    """Write at both sites without pause. `check_roles` finds an interval in which both accepted writes."""
    is_stopping = threading.Event()

    def write_files(site: str) -> None:
        while not is_stopping.wait(ROLE_PROBE_INTERVAL_S):
            path = f"{ROLE_PROBE_DATASET}/{site}-{time.time_ns()}"
            recorder.record_put(COMMAND_LINE, path, b"role", kind="role_probe", site=site)

    with ThreadPoolExecutor(len(SITES)) as executor:
        futures = [executor.submit(write_files, site) for site in SITES]
        try:
            yield
        finally:
            is_stopping.set()
        for future in futures:
            future.result()


def switch_roles(recorder: Recorder) -> None:
    """Both sites must go on answering reads. Writes may fail, and a name that a site lacks may be refused."""
    fault = Fault(f"{SWITCH_DESCRIPTION} to {recorder.site_names[NORTH]}", [WRITES, ROLE_CHANGE], get_time())
    recorder.history.faults.append(fault)
    with probe_roles(recorder):
        repeat_admin_command(recorder, PRIMARY, "switch-roles", recorder.site_names[NORTH])
    recorder.exchange_roles()
    fault.end_time = get_time()


@contextlib.contextmanager
def run_load(recorder: Recorder, seed: int, name: str) -> Iterator[None]:
    """The recorder must have the admin key. At the end, both sites must be up, and every name is read at both."""
    workload = Workload(recorder, seed, name)
    recorder.record_command("mkdir", PRIMARY, "/", "mkdir", "-p", *workload.list_beamlines(), must_succeed=True)
    workload.start_clients()
    try:
        yield
        workload.join_clients()
        audit_both_sites(recorder)
        workload.join_followers(OPERATION_TIMEOUT_S)
    finally:
        workload.request_stop()
        workload.join_followers(0)


@contextlib.contextmanager
def record_switches(recorder: Recorder, seed: int) -> Iterator[None]:
    """Switch the roles back and forth under load while the context is open. They end as they began."""
    generator, is_stopping, name = random.Random(f"{seed} switches"), threading.Event(), f"switch{int(time.time())}-"

    def switch_repeatedly() -> None:
        while not is_stopping.is_set():
            for _ in SITES:
                time.sleep(generator.uniform(*ROLE_DURATION_RANGE_S))
                switch_roles(recorder)

    # A switch is refused while a staging dataset exists.
    drafts = Drafts(seed, name, has_staging_dataset=False)
    with run_load(recorder, seed, name), TreeWalk(seed, name).run_in_background(recorder):
        with drafts.run_in_background(recorder), ThreadPoolExecutor(1) as executor:
            future = executor.submit(switch_repeatedly)
            try:
                yield
            finally:
                is_stopping.set()
            future.result()
    audit_drafts(recorder, name)


def list_kept_paths(lifetimes: Mapping[str, NameLifetime]) -> list[str]:
    """Return the acknowledged names that were never vacated."""
    return [path for path, name in lifetimes.items() if name.creation_end < math.inf and name.removal_start == math.inf]


def list_earlier_paths(history: History) -> dict[str, list[str]]:
    """Map the target of each rename to the file's earlier paths, newest first."""
    earlier_paths: dict[str, list[str]] = {}
    for rename in history.select_operations("mv"):
        assert rename.target is not None
        earlier_paths[rename.target] = [rename.path, *earlier_paths.get(rename.path, [])]
    return earlier_paths


def list_permitted_paths(history: History) -> dict[str, tuple[str | None, list[str]]]:
    """Map each acknowledged name that was never vacated to its digest, and to its permitted paths after a rejoin.

    A file that North had keeps its path. Another one may be set aside, or lack its last renames.
    """
    lifetimes, earlier_paths = collect_lifetimes(history), list_earlier_paths(history)
    reads = history.select_operations("get")
    replicated_paths = {read.path for read in reads if read.site == NORTH and read.exit_status == 0}
    files = {}
    for path in list_kept_paths(lifetimes):
        paths = [path]
        if path not in replicated_paths:
            paths += earlier_paths.get(path, [])
            paths += [RECONCILED + earlier_path for earlier_path in paths]
        files[path] = lifetimes[path].digest, paths
    return files


def read_moved_files(recorder: Recorder, files: Iterable[tuple[str | None, Sequence[str]]]) -> None:
    """Each of `files` is a digest and the paths of which one must have those bytes, at both sites."""

    def read_file(site: str, interface: str, digest: str | None, paths: Sequence[str]) -> None:
        for path in paths:
            read = recorder.record_get(interface, site, path)
            read.kind = "rejoined_get"
            if read.exit_status == 0:
                break
        read.expected_digest, read.must_succeed = digest, True

    reads = zip(itertools.cycle(recorder.interfaces), files)
    with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
        futures = [executor.submit(read_file, site, name, *file) for name, file in reads for site in SITES]
    for future in futures:
        future.result()


def record_rejoin(recorder: Recorder, seed: int) -> None:
    """Rejoin the lost primary and give it its role back, under load. It must be running again, and North promoted."""
    history, generator = recorder.history, random.Random(f"{seed} rejoin")
    recorder.cluster.wait_for_status(lambda status: status["role"] == "fenced", "the lost primary is fenced")
    recorder.cluster.run_command("admin", "declare-primary-lost", "--finish-directories", "--yes", site=NORTH)
    # The audit of this load must leave out the interrupted datasets, whose sequence numbers the rejoin changes.
    recorder.history = History(faults=history.faults)
    fault = Fault("rejoin", [ROLE_CHANGE], get_time())
    history.faults.append(fault)
    try:
        with recorder.open_clients():
            recorder.exchange_roles()
            with run_load(recorder, seed, f"rejoin{int(time.time())}-"):
                time.sleep(generator.uniform(*ROLE_DURATION_RANGE_S))
                repeat_admin_command(recorder, NORTH, "rejoin", "--not-restored")
                fault.end_time = get_time()
                repeat_admin_command(recorder, PRIMARY, "resume-purges")
                recorder.record_command("audit", PRIMARY, "/", "wait", "/", "--remote-safe")
                time.sleep(generator.uniform(*ROLE_DURATION_RANGE_S))
                switch_roles(recorder)
                time.sleep(generator.uniform(*ROLE_DURATION_RANGE_S))
            read_moved_files(recorder, list_permitted_paths(history).values())
    finally:
        history.operations += recorder.history.operations
        recorder.history = history
    with recorder.open_clients():
        for files in list_unfinished_staged_files(history):
            files.read_after_rejoin(recorder)
        audit_drafts(recorder)
        for site in SITES:
            recorder.record_command("audit", site, "/", "admin", "fsck")
