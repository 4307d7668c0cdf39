"""The answer that each interface must give in each error case."""

from __future__ import annotations

from typing import NamedTuple

from .history import COMMAND_LINE, LIBRARY, MOUNT, S3


class ErrorCase(NamedTuple):
    promise: int
    answers: dict[str, tuple[str, ...]]


def define_case(promise: int, exit_status: int, errno_name: str, library_status: int, *s3_answers: str) -> ErrorCase:
    answers = {COMMAND_LINE: str(exit_status), MOUNT: errno_name, LIBRARY: str(library_status)}
    return ErrorCase(promise, {S3: s3_answers, **{interface: (answer,) for interface, answer in answers.items()}})


ERROR_TABLE = {
    "not_found": define_case(2, 3, "ENOENT", 3, "404"),
    "not_replicated": define_case(5, 4, "EREMOTE", 0, "307"),  # The library follows the redirect.
    "primary_unreachable": define_case(5, 4, "EHOSTUNREACH", 15, "503"),
    "full": define_case(5, 5, "ENOSPC", 13, "503 SlowDown"),
    "over_quota": define_case(5, 5, "ENOSPC", 13, "503 SlowDown"),
    "closed_proposal": define_case(2, 1, "EACCES", 11, "403"),
    "write_at_north": define_case(4, 1, "EROFS", 12, "403"),
    "outside_grant": define_case(2, 1, "EACCES", 11, "403"),
    "other_bytes": define_case(2, 1, "EPERM", 4, "409"),
    "damaged": define_case(2, 1, "EIO", 22, "500", "short body"),
}
