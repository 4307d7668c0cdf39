"""The record of a run: what each operation sent and got back, and when each fault was active."""

from __future__ import annotations

import json
import math
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

PRIMARY = "primary"
NORTH = "north"
SITES = (PRIMARY, NORTH)
WAN = "wan"
WRITES = "writes"  # An outage during which the primary still answers reads.
ROLE_CHANGE = "role_change"  # North has no primary to ask, so it may refuse a name that is not remote-safe.

COMMAND_LINE = "command_line"
S3 = "s3"
MOUNT = "mount"
INTERFACES = (COMMAND_LINE, S3, MOUNT)
LIBRARY = "library"  # It only puts and gets files.

RECONCILED = "/reconciled"

EXIT_FAILURE = 1
EXIT_NOT_FOUND = 3
EXIT_NOT_REPLICATED = 4
EXIT_FULL = 5

_UNIX_TIME_OFFSET_S = time.time() - time.monotonic()


def get_time() -> float:
    """Return the Unix time, without the steps that the wall clock has made since this process started."""
    return _UNIX_TIME_OFFSET_S + time.monotonic()


@dataclass
class Operation:
    """One request and its reply. Times are those of `get_time`.

    `exit_status` is the command line's equivalent of `answer`, and None if the operation was interrupted.
    """

    kind: str
    site: str
    path: str
    start_time: float
    end_time: float
    exit_status: int | None
    digest: str | None = None  # SHA-256 of the bytes sent, or of the local file that `get` left.
    target: str | None = None  # The new path of `mv`.
    is_retry: bool = False
    records: list[Any] = field(default_factory=list)  # The JSON lines of standard output.
    message: str = ""
    interface: str = COMMAND_LINE
    answer: str = ""  # The interface's own result: an exit status, an errno name, or an HTTP status and error code.
    has_abandoned_request: bool = False  # A gateway may still execute a request that it has not answered.
    must_succeed: bool = False  # No outage excuses a failure.
    may_fail: bool = False  # A paused transfer, which a gateway may end, or a write to a vacated name during a cut.
    expected_error: str | None = None  # A row of the error table, whose condition the run has set up.
    expected_digest: str | None = None  # Of what the primary has at `path` during the whole read.
    claim: str | None = None  # The query that called `path` remote-safe, with no change of it since.

    def is_refusal(self) -> bool:
        """Return whether the answer is "not yet replicated" or "unknown", as opposed to an error."""
        return self.exit_status == EXIT_NOT_REPLICATED or self.answer == "503"

    def is_acknowledged(self) -> bool:
        """A repeated `mv` or `rm` that finds no file proves that an earlier attempt took effect."""
        was_applied_before = self.is_retry and self.kind in ("mv", "rm") and self.exit_status == EXIT_NOT_FOUND
        return self.exit_status == 0 or was_applied_before


@dataclass
class Fault:
    """An interval from injection to full protection. `outages` names the sites, or the WAN, that may be unusable."""

    description: str
    outages: list[str]
    start_time: float
    end_time: float = math.inf
    error: str | None = None  # Why the cluster did not regain full protection.


@dataclass
class History:
    operations: list[Operation] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    retention_s: float = math.inf  # The time for which a deleted file can be restored.

    def select_operations(self, *kinds: str) -> list[Operation]:
        return sorted((item for item in self.operations if item.kind in kinds), key=lambda item: item.start_time)

    def list_created_paths(self) -> list[str]:
        return list(dict.fromkeys(item.target or item.path for item in self.select_operations("put", "mv")))

    def list_datasets(self) -> list[str]:
        return list(dict.fromkeys(map(get_dataset, self.list_created_paths())))

    def overlaps_outage(self, operation: Operation, *components: str) -> bool:
        return any(
            fault.start_time <= operation.end_time and operation.start_time <= fault.end_time
            for fault in self.faults
            if set(components) & set(fault.outages)
        )

    def write_file(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)))

    @staticmethod
    def read_file(path: Path) -> History:
        content = json.loads(path.read_text())
        return History(
            [Operation(**item) for item in content["operations"]],
            [Fault(**item) for item in content["faults"]],
            content.get("retention_s", math.inf),
        )


def get_dataset(path: str) -> str:
    return "/".join(path.split("/")[:4])


def read_fault_file(path: Path) -> list[Fault]:
    """Parse lines of `START END OUTAGES DESCRIPTION`: Unix times, and `none` or a list such as `primary,wan`."""
    faults = []
    for line_number, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1):
        if not line.strip() or line.lstrip().startswith("#"):
            continue
        try:
            start, end, names, description = line.split(maxsplit=3)
            fault = Fault(description, [] if names == "none" else names.split(","), float(start), float(end))
            if not fault.start_time <= fault.end_time:
                raise ValueError(f"END={end} is before START={start}")
            if not set(fault.outages) <= {*SITES, WAN}:
                raise ValueError(f"OUTAGES={names} is neither none nor a list of primary, north and wan")
        except ValueError as error:
            raise ValueError(f"{path}:{line_number}: expected START END OUTAGES DESCRIPTION: {error}") from None
        faults.append(fault)
    return faults
