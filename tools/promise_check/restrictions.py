"""Probes the refusals for a missing grant, a quota and a closed proposal. A refusal must change nothing."""

from __future__ import annotations

from typing import Callable

from .history import COMMAND_LINE, PRIMARY
from .probes import ABSENT_PATH, BEAMLINE, DATASET, STORED_PATH, probe_read, probe_write
from .recorder import Recorder

QUOTA_BYTES = 1 << 20


def probe_missing_grants(recorder: Recorder) -> None:
    """Each key has every grant for DATASET but one. The audit finds STORED_PATH if no deletion has taken effect."""

    def probe_removal(restricted: Recorder) -> None:
        for interface in restricted.interfaces:
            operation = restricted.record_removal(interface, STORED_PATH)
            operation.kind, operation.expected_error = "probe", "outside_grant"

    probes: dict[str, Callable[[Recorder], None]] = {
        "read": lambda restricted: probe_read(restricted, "outside_grant", PRIMARY, STORED_PATH),
        "write": lambda restricted: probe_write(restricted, "outside_grant", PRIMARY, ABSENT_PATH),
        "delete": probe_removal,
    }
    for missing_grant, probe in probes.items():
        grants = [f"--{grant}={DATASET}" for grant in probes if grant != missing_grant]
        key = recorder.cluster.run_json_command("key", "create", *grants, "--expires-in", "1h")
        with recorder.open_new_clients(PRIMARY, key=key) as restricted:
            probe(restricted)
    probe_read(recorder, "not_found", PRIMARY, ABSENT_PATH)


def probe_proposal_rules(recorder: Recorder) -> None:
    """`admin proposal` returns when its change is in force, also for clients that were connected before."""
    cluster, proposal = recorder.cluster, f"{BEAMLINE}/restricted"
    stored_path, refused_path = f"{proposal}/scan/stored", f"{proposal}/scan/refused"

    def change_rule(command: str, *arguments: str) -> None:
        cluster.run_command("admin", "proposal", command, proposal, *arguments)

    def probe_refusal(expected_error: str) -> None:
        probe_write(clients, expected_error, PRIMARY, refused_path)
        probe_read(clients, "not_found", PRIMARY, refused_path)
        for interface in clients.transfer_interfaces:
            clients.record_get(interface, PRIMARY, stored_path)

    with recorder.open_new_clients(PRIMARY) as clients:
        clients.record_put(COMMAND_LINE, stored_path, bytes(QUOTA_BYTES))
        change_rule("quota", f"{QUOTA_BYTES}B")
        # The usage is measured late. The repeated command waits until the refusal has been announced.
        cluster.wait_for_status(
            lambda status: any(item["path"] == proposal and item["over_quota"] for item in status["proposals"]),
            f"{proposal} is at its quota",
        )
        change_rule("quota", f"{QUOTA_BYTES}B")
        probe_refusal("over_quota")
        change_rule("quota", "none")
        change_rule("close")
        probe_refusal("closed_proposal")
        change_rule("open")
        for interface in clients.transfer_interfaces:
            clients.record_put(interface, f"{proposal}/scan/accepted-{interface}", b"probe", must_succeed=True)


def probe_restrictions(recorder: Recorder) -> None:
    """`probe_healthy_sites` must have stored its files."""
    probe_missing_grants(recorder)
    probe_proposal_rules(recorder)
