"""The stages that a local cluster and a deployment on separate hosts have in common. None injects a fault."""

from __future__ import annotations

import itertools
from concurrent.futures import ThreadPoolExecutor

from .history import COMMAND_LINE, NORTH, PRIMARY, S3, SITES
from .probes import probe_read
from .recorder import Recorder

AUDIT_THREAD_COUNT = 16


def read_every_name(recorder: Recorder, site: str) -> None:
    """List each dataset through every interface, and read each name through one of them."""
    for dataset, interface in itertools.product(recorder.history.list_datasets(), recorder.interfaces):
        recorder.record_listing(interface, site, dataset)
    reads = zip(itertools.cycle(recorder.interfaces), recorder.history.list_created_paths())
    with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
        list(executor.map(lambda read: recorder.record_get(read[0], site, read[1]), reads))


def read_whole_feed(recorder: Recorder, site: str, dataset: str) -> None:
    for interface in {COMMAND_LINE} | ({S3} & set(recorder.interfaces)):
        recorder.record_follow(interface, site, dataset).must_succeed = True


def audit_both_sites(recorder: Recorder) -> None:
    """Both sites must be up. This finishes every dataset."""
    datasets = recorder.history.list_datasets()
    for dataset in datasets:
        recorder.record_command("finish", PRIMARY, dataset, "finish", dataset)
        recorder.record_command("audit", PRIMARY, dataset, "wait", dataset, "--remote-safe")
    for site in SITES:
        # A live follower that started while its site was down has recorded nothing.
        for dataset in datasets:
            read_whole_feed(recorder, site, dataset)
        read_every_name(recorder, site)


def list_unknown_paths(dataset: str, is_finished: bool, restorable_paths: list[str]) -> list[str]:
    """Return absent paths that a promoted site must refuse. A finished dataset can gain only its restorable files."""
    return restorable_paths[:1] + ([] if is_finished else [f"{dataset}/absent"])


def probe_absent_names(recorder: Recorder, dataset: str, has_finish_attempt: bool) -> None:
    """North may or may not have a finish that was attempted, so it is asked for the dataset's state."""
    is_finished = has_finish_attempt and any(
        entry.get("dataset_state") == "finished"
        for entry in recorder.record_command("dataset_state", NORTH, dataset, "stat", dataset).records
    )
    deletions = recorder.record_command("deleted_files", NORTH, dataset, "ls", "--deleted", "-r", dataset).records
    for path in list_unknown_paths(dataset, is_finished, [deletion["path"] for deletion in deletions]):
        probe_read(recorder, "primary_unreachable", NORTH, path)
    if is_finished:  # "Not found" or a refusal, depending on the dataset's seal, which clients cannot see.
        for interface in recorder.transfer_interfaces:
            recorder.record_get(interface, NORTH, f"{dataset}/absent")


def audit_north(recorder: Recorder, precedes_rejoin: bool = False) -> None:
    """The primary must have been declared lost. This finishes the datasets that it left open.

    With `precedes_rejoin`, every second one stays open, so that its unreplicated files can return to it.
    """
    read_every_name(recorder, NORTH)
    finished_datasets = {item.path for item in recorder.history.select_operations("audit")}
    finished_by_load = {item.path for item in recorder.history.select_operations("finish")}
    for index, dataset in enumerate(recorder.history.list_datasets()):
        probe_absent_names(recorder, dataset, dataset in finished_by_load)
        if dataset in finished_datasets or (precedes_rejoin and index % 2):
            continue
        if recorder.record_command("finish_at_north", NORTH, dataset, "finish", dataset).exit_status == 0:
            probe_read(recorder, "not_found", NORTH, f"{dataset}/absent")
            read_whole_feed(recorder, NORTH, dataset)
