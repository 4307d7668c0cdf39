"""A whole site returns to a copy of its directories that was made under load. The WAN stays up."""

from __future__ import annotations

import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import copy_sparse

from .checks import collect_lifetimes
from .failback import list_earlier_paths, list_kept_paths, read_moved_files, repeat_admin_command, run_load
from .history import NORTH, PRIMARY, SITES
from .probes import record_outage
from .protection import wait_until_protected
from .recorder import Recorder
from .stages import AUDIT_THREAD_COUNT


def copy_site(recorder: Recorder, site: str, copy: Path) -> None:
    with record_outage(recorder.history, f"kill every server of {site}, and copy its directories", site):
        recorder.cluster.kill_site(site)
        copy_sparse(recorder.cluster.directory / site, copy)
        recorder.cluster.start_cluster()
        wait_until_protected(recorder.cluster)


def restore_site(recorder: Recorder, site: str, copy: Path) -> None:
    with record_outage(recorder.history, f"roll {site} back"):
        recorder.cluster.kill_site(site)
        shutil.rmtree(recorder.cluster.directory / site)
        copy.rename(recorder.cluster.directory / site)
        recorder.cluster.start_cluster()


def read_rolled_back_files(recorder: Recorder) -> None:
    """`check_rollback_reads` judges these."""

    def read_file(site: str, interface: str, path: str) -> None:
        recorder.record_get(interface, site, path).kind = "rollback_get"

    reads = zip(itertools.cycle(recorder.transfer_interfaces), list_kept_paths(collect_lifetimes(recorder.history)))
    with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
        futures = [executor.submit(read_file, site, *read) for read in reads for site in SITES]
    for future in futures:
        future.result()


def record_rollback(recorder: Recorder, seed: int, site: str, duration_s: float) -> None:
    """Every file is remote-safe before the rollback, so both sites must have it afterwards.

    A rollback of the primary changes sequence numbers, so no load may follow it in the same history.
    """
    history, copy = recorder.history, recorder.log_directory / f"copy-of-{site}"
    with run_load(recorder, seed, f"rollback-{site}"):
        time.sleep(duration_s / 2)
        copy_site(recorder, site, copy)
        time.sleep(duration_s / 2)
    recorder.record_command("audit", PRIMARY, "/", "wait", "/", "--remote-safe")
    restore_site(recorder, site, copy)
    read_rolled_back_files(recorder)
    if site == PRIMARY:
        recorder.cluster.wait_for_status(lambda status: status["diverged_dataset_count"], "datasets diverge", NORTH)
        repeat_admin_command(recorder, NORTH, "reconcile", "/")
    recorder.record_command("audit", PRIMARY, "/", "wait", "/", "--remote-safe")
    # No path has other bytes at the primary, so none is set aside. A reconciliation does not repeat renames.
    lifetimes, earlier_paths = collect_lifetimes(history), list_earlier_paths(history)
    read_moved_files(
        recorder,
        [
            (lifetimes[path].digest, [path, *(earlier_paths.get(path, []) if site == PRIMARY else [])])
            for path in list_kept_paths(lifetimes)
        ],
    )
    for checked_site in SITES:
        recorder.record_command("audit", checked_site, "/", "admin", "fsck")
