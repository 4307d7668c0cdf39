"""Prints what a history contains and which promises it breaks."""

from __future__ import annotations

from collections import Counter, defaultdict

from .checks import Violation
from .history import History

PRINTED_VIOLATION_COUNT = 20


def print_report(history: History, violations: list[Violation]) -> None:
    answers: defaultdict[tuple[str, str, str], Counter[str]] = defaultdict(Counter)
    for operation in history.operations:
        kind = f"optional_{operation.kind}" if operation.may_fail else operation.expected_error or operation.kind
        answers[kind, operation.site, operation.interface][operation.answer] += 1
    for (kind, site, interface), counts in sorted(answers.items()):
        print(f"{kind:20} {site:8} {interface:13} count by answer: {dict(counts)}")
    for violation in violations[:PRINTED_VIOLATION_COUNT]:
        print(violation)
    print(f"{len(history.operations)} operations, {len(history.faults)} faults, {len(violations)} violations")
