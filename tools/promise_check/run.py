"""A run on a local cluster: faults under load, the error table, a read of every name, and the loss of the primary."""

from __future__ import annotations

import contextlib
import time
from pathlib import Path
from typing import Iterator, Sequence

from local_cluster import LocalCluster

from .client import OPERATION_TIMEOUT_S
from .contention import record_contention
from .drafts import Drafts, audit_drafts
from .failback import record_rejoin, record_switches
from .faults import FaultInjector
from .history import INTERFACES, NORTH, PRIMARY, SITES, WAN, Fault, History, get_time
from .probes import (
    BEAMLINE,
    probe_damaged_file,
    probe_healthy_sites,
    probe_stopped_replication,
    read_open_files,
    record_outage,
)
from .protection import wait_until_protected
from .recorder import Recorder
from .restrictions import probe_restrictions
from .revocation import create_read_key, revoke_key
from .rollback import record_rollback
from .site_records import read_retention_s, record_repair_starts
from .stages import audit_both_sites, audit_north
from .staging import STAGING_BEAMLINE, StagedFiles
from .tree_cases import TreeCases
from .tree_walk import TREE_BEAMLINE, TreeWalk
from .upgrade import Installation
from .workload import Workload

# Small enough that drain, eviction and the backlog limit are all reached within a minute.
CLUSTER_OPTIONS = ("--flash-size", "64MiB", "--disk-size", "2GiB", "--backlog-limit", "256MiB")
LOAD_BEFORE_SITE_LOSS_S = 4
# Replies that the primary sent before its end arrive within this time.
INTERRUPTION_DELAY_S = 1


def restart_with_io_loops(cluster: LocalCluster, loop_count: int) -> None:
    cluster.stop_cluster()
    for site in SITES:
        cluster.set_io_loop_count(site, loop_count)
    cluster.start_cluster()


def inject_faults(injector: FaultInjector, duration_s: float) -> bool:
    """Return whether the cluster regained full protection after each fault."""
    deadline = time.monotonic() + duration_s
    while (is_recovered := injector.run_round()) and time.monotonic() < deadline:
        pass
    return is_recovered


@contextlib.contextmanager
def cut_wan(recorder: Recorder) -> Iterator[None]:
    with record_outage(recorder.history, "cut the WAN, and change trees", WAN):
        recorder.cluster.cut_wan()
        yield
        recorder.cluster.heal_wan()
        wait_until_protected(recorder.cluster)


def change_trees_during_cut(recorder: Recorder, cases: TreeCases) -> None:
    """This also revokes a key. New mounts serve it, because an upgrade leaves the old ones running."""
    key = create_read_key(recorder)
    with recorder.open_new_clients(*SITES) as administrator, recorder.open_new_clients(*SITES, key=key) as holder:
        cases.prepare_cut(administrator)
        with cut_wan(recorder):
            cases.change_trees()
            cases.rebind_names()
            revoke_key(holder, key["access_key"], must_succeed=False)
            cases.query_trees()
            cases.read_trees()
        revoke_key(holder, key["access_key"], must_succeed=True)
        cases.check_after_cut()


def interrupt_primary_clients(*recorders: Recorder) -> None:
    """North's operations must end by themselves, because the loss of the primary excuses few of them."""
    time.sleep(INTERRUPTION_DELAY_S)
    for recorder in recorders:
        if PRIMARY in recorder.mounts:
            recorder.mounts[PRIMARY].process.kill()
        recorder.interrupt_operations([PRIMARY])


def lose_primary(
    recorder: Recorder, injector: FaultInjector, workload: Workload, walks: Sequence[TreeWalk], cases: TreeCases
) -> None:
    """The WAN fails first, so North lacks the last changes. The last of `walks` runs until the loss."""
    with recorder.open_new_clients(*SITES) as administrator:
        cases.prepare_cut(administrator)
        workload.start_clients()
        with walks[-1].run_in_background(administrator):
            time.sleep(LOAD_BEFORE_SITE_LOSS_S)
            recorder.history.faults.append(Fault("cut the WAN before the loss of the primary", [WAN], get_time()))
            recorder.cluster.cut_wan()
            cases.change_trees()
            cases.query_trees([PRIMARY])
            workload.request_stop()
            walks[-1].request_stop()
            injector.destroy_primary()
            recorder.cluster.heal_wan()
            interrupt_primary_clients(recorder, administrator)
    workload.join_clients()
    workload.join_followers(0)
    recorder.cluster.run_command("admin", "declare-primary-lost", "--yes", site=NORTH)
    injector.damage_north()
    with recorder.open_new_clients(NORTH) as uncached:
        cases.read_after_promotion(uncached, [tree for walk in walks for tree in walk.trees])
        audit_north(uncached)


def record_history(
    directory: Path,
    seed: int,
    duration_s: float,
    interfaces: Sequence[str] = INTERFACES,
    cluster_options: Sequence[str] = (),
    deleted_fraction: float = 0,
    injector_type: type[FaultInjector] = FaultInjector,
    old_program: Path | None = None,
    io_loop_count: int | None = None,
    has_upgrade_faults: bool = False,
) -> History:
    """Create a cluster under `directory`, inject faults for at least `duration_s`, and return what clients saw.

    With `old_program`, that program creates the cluster, which is upgraded under load before the first fault.
    With `has_upgrade_faults`, each site also has tolerated faults while its servers run both programs.
    """
    history = History()
    with LocalCluster(directory / "cluster") as cluster:
        recorder = Recorder(cluster, history, interfaces, directory)
        installation = Installation(cluster, old_program, directory / "programs") if old_program else None
        (installation or cluster).start_cluster(*CLUSTER_OPTIONS, *cluster_options)
        history.retention_s = read_retention_s(cluster)
        if installation:
            recorder.client_programs = installation.client_programs
        if io_loop_count is not None:
            restart_with_io_loops(cluster, io_loop_count)
        injector = injector_type(cluster, history, seed, directory)
        workload = Workload(recorder, seed, "beamline", deleted_fraction)
        final_workload = Workload(recorder, seed, "final")
        walks = [TreeWalk(seed, proposal) for proposal in ("walk", "final-walk")]
        cut_cases, loss_cases = TreeCases(recorder, "cut"), TreeCases(recorder, "loss")
        staged_files, lost_staged_files = StagedFiles(seed, "faults"), StagedFiles(seed, "loss")
        beamlines = [
            *workload.list_beamlines(),
            *final_workload.list_beamlines(),
            TREE_BEAMLINE,
            STAGING_BEAMLINE,
            BEAMLINE,
        ]
        with recorder.open_user_clients(beamlines):
            try:
                cut_cases.create_trees()
                loss_cases.create_trees()
                workload.start_clients()
                is_recovered = installation is None or injector.upgrade_sites(installation, has_upgrade_faults)
                if is_recovered:
                    # An older mount that an upgrade has left running does not keep the promises about trees.
                    with recorder.open_new_clients(*SITES) as walker, walks[0].run_in_background(walker):
                        for files in (staged_files, lost_staged_files):
                            files.create_files(walker)
                        with staged_files.run_in_background(walker), Drafts(seed, "faults").run_in_background(walker):
                            is_recovered = inject_faults(injector, duration_s)
                        if is_recovered:
                            staged_files.finish_dataset(walker)
                workload.join_clients()
                if is_recovered:
                    probe_healthy_sites(recorder)
                    probe_restrictions(recorder)
                    read_open_files(recorder)
                    change_trees_during_cut(recorder, cut_cases)
                    record_contention(recorder)
                    probe_stopped_replication(recorder)
                    audit_both_sites(recorder)
                    with recorder.open_new_clients(*SITES) as administrator:
                        audit_drafts(administrator)
                    workload.join_followers(OPERATION_TIMEOUT_S)
                    lose_primary(recorder, injector, final_workload, walks, loss_cases)
                    with recorder.open_new_clients(NORTH) as visitor:
                        lost_staged_files.read_after_promotion(visitor)
                    probe_damaged_file(recorder)
            finally:
                for stopped_workload in (workload, final_workload):
                    stopped_workload.request_stop()
                    stopped_workload.join_followers(0)
                record_repair_starts(cluster, history)
                history.write_file(directory / "history.json")
    return history


def lose_connected_primary(recorder: Recorder, injector: FaultInjector, seed: int) -> Fault:
    """The primary fails with the WAN up, so acknowledgements and transfers are in flight."""
    workload, staged_files, drafts = Workload(recorder, seed, "final"), StagedFiles(seed, "loss"), Drafts(seed, "loss")
    recorder.cluster.run_command("mkdir", *workload.list_beamlines())
    staged_files.create_files(recorder)
    workload.start_clients()
    with staged_files.run_in_background(recorder), drafts.run_in_background(recorder):
        time.sleep(2 * LOAD_BEFORE_SITE_LOSS_S)
        workload.request_stop()
        staged_files.request_stop()
        drafts.request_stop()
        fault = injector.destroy_primary()
        drafts.kill_mounts()
        interrupt_primary_clients(recorder)
    workload.join_clients()
    workload.join_followers(0)
    return fault


def record_failback_history(
    directory: Path, seed: int, duration_s: float, interfaces: Sequence[str], cluster_options: Sequence[str] = ()
) -> History:
    """Switch the roles under faults for at least `duration_s`. Then lose the primary, and let it rejoin."""
    history = History()
    with LocalCluster(directory / "cluster") as cluster:
        cluster.start_cluster(*CLUSTER_OPTIONS, *cluster_options)
        recorder = Recorder(cluster, history, interfaces, directory)
        history.retention_s = read_retention_s(cluster)
        injector = FaultInjector(cluster, history, seed, directory)
        try:
            with recorder.open_clients():
                with record_switches(recorder, seed):
                    if not inject_faults(injector, duration_s):
                        raise RuntimeError(f"a fault has left {directory} without full protection: {history.faults}")
                fault = lose_connected_primary(recorder, injector, seed)
            cluster.run_command("admin", "declare-primary-lost", "--yes", site=NORTH)
            with recorder.open_new_clients(NORTH) as uncached:
                audit_north(uncached, precedes_rejoin=True)
            cluster.start_cluster()
            fault.end_time = get_time()
            record_rejoin(recorder, seed)
        finally:
            record_repair_starts(cluster, history)
            history.write_file(directory / "history.json")
    return history


def record_rollback_history(
    directory: Path, seed: int, duration_s: float, interfaces: Sequence[str], cluster_options: Sequence[str] = ()
) -> History:
    """Roll North back, and then the primary, each after half of `duration_s` under load."""
    history = History()
    with LocalCluster(directory / "cluster") as cluster:
        cluster.start_cluster(*CLUSTER_OPTIONS, *cluster_options)
        try:
            with Recorder(cluster, history, interfaces, directory).open_clients() as recorder:
                for site in (NORTH, PRIMARY):
                    record_rollback(recorder, seed, site, duration_s / 2)
        finally:
            history.write_file(directory / "history.json")
    return history
