"""The live feed of a dataset."""

from __future__ import annotations

import logging
import math
import re
import time
from dataclasses import dataclass
from typing import Any, Callable, Iterator

from ._connection import Connection, PalderaError, is_transient, read_messages
from ._key_encoding import format_url

RETRY_DELAY_S = 1.0
MAX_WAIT_S = 7 * 24 * 3600

_logger = logging.getLogger("paldera")


class DatasetAborted(Exception):
    """The dataset ended without being complete."""


@dataclass(frozen=True)
class Event:
    """One change of a dataset. `type` is "file" for a close. Only events that provide a file have a `size`."""

    sequence: int
    type: str
    path: str
    file_id: int
    remote_safe: bool
    time_unix_ns: int
    size: int | None = None
    checksum: str | None = None
    old_path: str | None = None

    @property
    def id(self) -> str:
        """The value of `after` that resumes a follower after this event."""
        # A trimmed event has another time at each site.
        return f"{self.sequence}-{0 if self.type == 'trimmed' else self.time_unix_ns}"

    @property
    def url(self) -> str:
        """The name of the file for fsspec and s3fs."""
        return format_url(self.path)


@dataclass(frozen=True)
class Heartbeat:
    """`lag` counts the events that the feed has yet to send. `site_lag` counts those that the site has yet to
    replicate, and is None while it cannot reach the primary."""

    last_sequence: int
    remote_safe_sequence: int
    lag: int
    site_lag: int | None


def _read_name(data: Any, name: str) -> Any:
    if f"{name}_hex" in data:
        return bytes.fromhex(data[f"{name}_hex"]).decode(errors="surrogateescape")
    return data.get(name)


def _parse_event(data: Any) -> Event:
    names = ("sequence", "type", "file_id", "remote_safe", "time_unix_ns", "size", "checksum")
    values = {name: data.get(name) for name in names}
    return Event(path=_read_name(data, "path"), old_path=_read_name(data, "old_path"), **values)


def _make_resume_parameters(event_id: str) -> dict[str, object]:
    match = re.fullmatch("([0-9]+)-([0-9]+)", event_id)
    if not match:
        raise ValueError(f"after={event_id!r} is not an event id, which has the form SEQUENCE-TIME")
    return {"from": int(match[1]) + 1, "expected-sequence": match[1], "expected-time-ns": match[2]}


def _make_start_parameters(
    after: str | None, from_sequence: int, previous_time_unix_ns: int | None, any_history: bool
) -> dict[str, object]:
    if after is not None:
        if from_sequence != 1:
            raise ValueError(f"after={after!r} and from_sequence={from_sequence} exclude each other")
        return _make_resume_parameters(after)
    if previous_time_unix_ns is not None:
        return _make_resume_parameters(f"{from_sequence - 1}-{previous_time_unix_ns}")
    if from_sequence > 1 and not any_history:
        raise ValueError(
            f"a rollback can give from_sequence={from_sequence} to another event; "
            "pass the last event's id as `after`, or any_history=True"
        )
    return {"from": from_sequence, "any-history": ""}


def follow(
    dataset: str,
    *,
    after: str | None = None,
    from_sequence: int = 1,
    previous_time_unix_ns: int | None = None,
    any_history: bool = False,
    every: int = 1,
    newest_only: bool = False,
    on_heartbeat: Callable[[Heartbeat], object] | None = None,
    connection: Connection | None = None,
) -> Iterator[Event]:
    """Yield the events of `dataset` in order, until it is finished. Raise DatasetAborted if it was aborted.

    An outage only delays the events, and is logged as a warning. If a rejoin or a rollback replaces events that were
    yielded, raise PalderaError with status 409. To resume an earlier call, pass its last event's `id` as `after`, so
    that the same holds for its events. A `from_sequence` above 1 needs the `time_unix_ns` of the event before it as
    `previous_time_unix_ns`, or else `any_history`, which can omit the events of a replaced history.
    With `every` above 1, yield only the files whose sequence number is a multiple of it.
    With `newest_only`, yield the newest file each time the caller asks for one.
    """
    connection = connection or Connection.read_environment()
    start_parameters = _make_start_parameters(after, from_sequence, previous_time_unix_ns, any_history)
    while True:
        parameters = {"paldera-feed": "", "every": every, **start_parameters}
        messages = read_messages(connection, dataset, {**parameters, "newest": ""} if newest_only else parameters)
        while message := _read_next_message(messages):
            name, data = message
            if name == "end":
                return _check_end_state(dataset, data["state"])
            if name == "heartbeat":
                if on_heartbeat:
                    on_heartbeat(Heartbeat(*(data[name] for name in Heartbeat.__dataclass_fields__)))
                continue
            event = _parse_event(data)
            start_parameters = _make_resume_parameters(event.id)
            yield event
            # Whatever the socket has buffered meanwhile is no longer the newest.
            if newest_only:
                break


def _read_next_message(messages: Iterator[tuple[str, Any]]) -> tuple[str, Any] | None:
    """Return None, after a pause, if the stream must be opened again."""
    try:
        return next(messages)
    except Exception as error:
        if not is_transient(error):
            raise
        _logger.warning("reconnecting after an error: %s", error)
    time.sleep(RETRY_DELAY_S)
    return None


def _check_end_state(dataset: str, state: str) -> None:
    if state == "aborted":
        raise DatasetAborted(f"dataset {dataset} was aborted")
    if state != "finished":
        raise PalderaError(404, f"dataset {dataset} was {state}")


def wait_until_remote_safe(path: str, *, timeout_s: float | None = None, connection: Connection | None = None) -> None:
    """Return once the file, or everything now below the directory, is at both sites. Raise TimeoutError otherwise.

    If a rollback removes an awaited change, raise PalderaError with status 404 or 409.
    """
    connection = connection or Connection.read_environment()
    deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
    try:
        # A repeated wait for the path does not cover the events that a rollback has removed since.
        for dataset, sequence, time_unix_ns in _repeat_wait(connection, path, {"awaited-events": ""}, deadline):
            _repeat_wait(
                connection, dataset, {"expected-sequence": sequence, "expected-time-ns": time_unix_ns}, deadline
            )
    except TimeoutError:
        raise TimeoutError(f"{path} was not remote-safe after timeout_s={timeout_s}") from None


def _repeat_wait(
    connection: Connection, path: str, parameters: dict[str, object], deadline: float
) -> set[tuple[str, int, int]]:
    """Return the dataset, sequence number and time of each event that only interrupted requests have awaited."""
    unconfirmed_events: set[tuple[str, int, int]] = set()
    while True:
        timeout_ms = math.ceil(1000 * min(max(deadline - time.monotonic(), 0), MAX_WAIT_S))
        query = {"paldera-remote-safe": "", "timeout-ms": timeout_ms, **parameters}
        messages = read_messages(connection, path, query, deadline)
        awaited_events = set()
        while (message := _read_next_message(messages)) and message[0] == "awaited":
            data = message[1]
            awaited_events.add((_read_name(data, "path"), data["sequence"], data["time_unix_ns"]))
        if message == ("end", {"state": "remote_safe"}):
            return unconfirmed_events - awaited_events
        unconfirmed_events |= awaited_events
        if time.monotonic() >= deadline:
            raise TimeoutError
