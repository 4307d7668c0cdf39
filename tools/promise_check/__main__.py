"""Records clients of a two-site cluster under faults, and checks the record against the promises."""

from __future__ import annotations

import argparse
import os
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from .checks import check_history
from .contention import record_contention
from .deployment import open_recorder, record_load
from .drafts import audit_drafts
from .failback import record_rejoin, record_switches
from .faults import FaultInjector
from .hardware import HardwareChanger
from .history import INTERFACES, LIBRARY, NORTH, History, read_fault_file
from .probes import probe_healthy_sites
from .protection import wait_until_protected
from .report import print_report
from .restrictions import probe_restrictions
from .run import record_failback_history, record_history, record_rollback_history
from .stages import audit_both_sites, audit_north
from .staging import list_unfinished_staged_files
from .storage_faults import FAULTY_FILE, StorageFaultInjector

ALL_INTERFACES = (*INTERFACES, LIBRARY)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="promise_check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="create a local cluster, inject faults under load, and check")
    load = commands.add_parser("load", help="record load on a deployment")
    audit = commands.add_parser("audit", help="wait for full protection, then read everything at both sites")
    north = commands.add_parser("audit-north", help="read everything at North, after admin declare-primary-lost")
    switch = commands.add_parser("switch", help="switch the roles back and forth under load, then read everything")
    rejoin = commands.add_parser("rejoin", help="rejoin the restarted primary and switch back, under load")
    check = commands.add_parser("check", help="check a history")
    for command in (load, audit, north, switch, rejoin):
        command.add_argument("deployment", type=Path, help="the output directory of cluster generate")
    for command in (load, audit, north, switch, rejoin, check):
        command.add_argument("history", type=Path, help="the JSON file of the run; load creates it")
    for command in (local, load, audit, north, switch, rejoin):
        command.add_argument("--interfaces", nargs="+", choices=ALL_INTERFACES, default=ALL_INTERFACES)
    for command in (local, load, switch, rejoin):
        command.add_argument("--seed", type=int, default=1, help="selects the files and the faults, but not the timing")
    for command in (local, load, switch):
        command.add_argument("--duration", type=float, default=120, metavar="SECONDS", help="time under load")
    for command in (local, load):
        command.add_argument("--deleted-fraction", type=float, default=0, help="of each dataset, before it is finished")
    rounds = local.add_mutually_exclusive_group()
    rounds.add_argument("--hardware", action="store_true", help="evacuate, restart and rotate instead of outages")
    rounds.add_argument("--storage", action="store_true", help="only unreadable sectors and full state directories")
    local.add_argument("--upgrade-faults", action="store_true", help="with --upgrade-from: faults in each mixed site")
    servers = local.add_mutually_exclusive_group()
    servers.add_argument("--upgrade-from", type=Path, metavar="PROGRAM", help="start with it, and upgrade under load")
    servers.add_argument("--failback", action="store_true", help="switch roles under the faults, then rejoin")
    servers.add_argument("--rollback", action="store_true", help="roll each site back, and reconcile")
    servers.add_argument("--io-loops", type=int, metavar="COUNT", help="the setting io_loops of both sites")
    local.add_argument("cluster_options", nargs="*", metavar="OPTION", help="after --: options of cluster up")
    north.add_argument("--before-rejoin", action="store_true", help="leave half of the interrupted datasets open")
    check.add_argument("--faults", type=Path, metavar="FILE", help="lines of START END OUTAGES DESCRIPTION")
    return parser


def check_and_report(history: History) -> int:
    violations = check_history(history)
    print_report(history, violations)
    return 1 if violations else 0


def run_local_check(arguments: argparse.Namespace) -> int:
    directory = Path(tempfile.mkdtemp(prefix="paldera-promises-"))
    print(f"seed {arguments.seed}; cluster and history in {directory}, which is kept on failure", flush=True)
    options = (directory, arguments.seed, arguments.duration, arguments.interfaces, arguments.cluster_options)
    if arguments.failback:
        history = record_failback_history(*options)
    elif arguments.rollback:
        history = record_rollback_history(*options)
    else:
        injector_type = HardwareChanger if arguments.hardware else FaultInjector
        history = record_history(
            *options,
            arguments.deleted_fraction,
            StorageFaultInjector if arguments.storage else injector_type,
            arguments.upgrade_from,
            arguments.io_loops,
            arguments.upgrade_faults,
        )
    exit_status = check_and_report(history)
    if exit_status == 0:
        shutil.rmtree(directory)
    return exit_status


def record_deployment_stage(arguments: argparse.Namespace) -> None:
    with open_recorder(arguments.deployment, arguments.history, arguments.interfaces) as recorder:
        if arguments.command == "load":
            record_load(recorder, arguments.seed, arguments.duration, arguments.deleted_fraction)
        elif arguments.command == "audit":
            wait_until_protected(recorder.cluster)
            with recorder.open_clients():
                probe_healthy_sites(recorder)
                probe_restrictions(recorder)
                record_contention(recorder)
                audit_both_sites(recorder)
                audit_drafts(recorder)
                for files in list_unfinished_staged_files(recorder.history):
                    files.finish_dataset(recorder)
        elif arguments.command == "switch":
            with recorder.open_clients(), record_switches(recorder, arguments.seed):
                time.sleep(arguments.duration)
        elif arguments.command == "rejoin":
            record_rejoin(recorder, arguments.seed)
        else:
            with recorder.open_clients(sites=[NORTH]):
                audit_north(recorder, arguments.before_rejoin)
                for files in list_unfinished_staged_files(recorder.history):
                    files.read_after_promotion(recorder)


def run_program() -> int:
    parser = create_parser()
    arguments = parser.parse_args()
    # SIGTERM must unwind the stack like Ctrl-C does, or the cluster and the mounts would keep running.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.command == "local":
        if arguments.upgrade_from and not arguments.upgrade_from.is_file():
            parser.error(f"--upgrade-from={arguments.upgrade_from} is not a file")
        if arguments.upgrade_faults and not arguments.upgrade_from:
            parser.error("--upgrade-faults needs --upgrade-from")
        if arguments.storage and (os.geteuid() != 0 or not FAULTY_FILE.is_file()):
            parser.error(f"--storage needs root and {FAULTY_FILE}, which `make cluster-test` builds")
        if (arguments.failback or arguments.rollback) and (
            arguments.hardware or arguments.storage or arguments.deleted_fraction
        ):
            parser.error("--failback and --rollback exclude --hardware, --storage and --deleted-fraction")
        return run_local_check(arguments)
    if arguments.command not in ("load", "switch") and not arguments.history.is_file():
        parser.error(f"history={arguments.history} is not a file")
    if arguments.command != "check":
        record_deployment_stage(arguments)
        return 0
    try:
        history = History.read_file(arguments.history)
        history.faults.extend(read_fault_file(arguments.faults) if arguments.faults else [])
    except (OSError, ValueError) as error:
        parser.error(str(error))
    return check_and_report(history)


sys.exit(run_program())
