"""Checks a history against the promises. Nothing here talks to a cluster."""

from __future__ import annotations

import math
from collections import defaultdict
from dataclasses import dataclass
from typing import Any, Iterator

from local_cluster import RepairStart

from .error_table import ERROR_TABLE
from .history import (
    EXIT_FULL,
    EXIT_NOT_FOUND,
    EXIT_NOT_REPLICATED,
    MOUNT,
    NORTH,
    PRIMARY,
    ROLE_CHANGE,
    SITES,
    WAN,
    WRITES,
    History,
    Operation,
    get_dataset,
)
from .open_files import is_state_of_open_file

READ_KINDS = ("get", "get_redirected", "stat")
TREE_CHANGE_KINDS = ("tree_put", "tree_mv", "tree_rm", "tree_restore", "tree_finish")
STAGED_WRITE_KINDS = ("staged_put", "staged_new")
EVENT_TYPES = {"put": "file", "mv": "rename", "rm": "delete"}
REFUSAL_CAUSES = ("flash", "capacity", "backlog")
EVENT_FIELDS = ("sequence", "type", "path", "old_path", "size", "checksum", "file_id", "time_unix_ns")
MOUNT_CACHE_S = 1
SWITCH_DESCRIPTION = "switch roles"
RECOVERED_COMPONENT = "/.recovered/"


@dataclass(frozen=True)
class Violation:
    promise: int
    description: str
    operation: Operation | None = None

    def __str__(self) -> str:
        return f"promise {self.promise}: {self.description}: {str(self.operation)[:900]}"


@dataclass
class NameLifetime:
    """The times between which a name may exist and must exist. The workload binds each name at most once."""

    digest: str | None = None
    creation_start: float = math.inf
    creation_end: float = math.inf
    removal_start: float = math.inf
    removal_end: float = math.inf
    remote_safe_time: float = math.inf
    mount_write: Operation | None = None

    def is_open_on_mount(self, read: Operation) -> bool:
        """The writer's own mount shows a file while it is open. No other interface or site does."""
        write = self.mount_write
        if write is None or (read.interface, read.site) != (MOUNT, PRIMARY):
            return False
        return write.start_time < read.end_time and read.start_time < write.end_time


def collect_lifetimes(history: History) -> defaultdict[str, NameLifetime]:
    lifetimes: defaultdict[str, NameLifetime] = defaultdict(NameLifetime)
    for operation in history.select_operations(*EVENT_TYPES):
        end_time = operation.end_time if operation.is_acknowledged() else math.inf
        source = lifetimes[operation.path]
        if (operation.kind, operation.interface) == ("put", MOUNT):
            source.mount_write = operation
        if operation.kind != "put":
            source.removal_start = min(source.removal_start, operation.start_time)
            source.removal_end = min(source.removal_end, end_time)
        if operation.kind != "rm":
            created = lifetimes[operation.target or operation.path]
            created.digest = created.digest or operation.digest or source.digest
            created.creation_start = min(created.creation_start, operation.start_time)
            created.creation_end = min(created.creation_end, end_time)
    for operation in history.select_operations("wait", "stat", "ls", "follow"):
        records = [record for record in operation.records if record.get("type", "file") == "file"]
        paths = [record["path"] for record in records if record.get("remote_safe") and "path" in record]
        for path in [operation.path] if operation.kind == "wait" and operation.exit_status == 0 else paths:
            lifetimes[path].remote_safe_time = min(lifetimes[path].remote_safe_time, operation.end_time)
    return lifetimes


def is_permitted_refusal(history: History, read: Operation) -> bool:
    """For a name that is not remote-safe. With a primary to ask, S3 redirects instead of answering 503."""
    if read.site != NORTH:
        return False
    return read.exit_status == EXIT_NOT_REPLICATED or (read.is_refusal() and history.overlaps_outage(read, ROLE_CHANGE))


def check_read(history: History, read: Operation, name: NameLifetime) -> Iterator[Violation]:
    is_kept = read.end_time < name.removal_start
    is_remote_safe = is_kept and name.remote_safe_time < read.start_time
    is_unfinished_state = name.is_open_on_mount(read) and any(map(is_state_of_open_file, read.records))
    is_killed_after_download = read.exit_status is None and read.digest == name.digest
    if read.exit_status == 0:
        if read.end_time < name.creation_start:
            yield Violation(2, "a name that was never written exists", read)
        elif read.kind != "stat" and read.digest != name.digest and not is_unfinished_state:
            yield Violation(2, f"wrong bytes, expected digest {name.digest}", read)
        cache_s = MOUNT_CACHE_S if (read.interface, read.kind) == (MOUNT, "stat") else 0
        if read.site == PRIMARY and name.removal_end + cache_s < read.start_time:
            yield Violation(2, "a name exists after its removal was acknowledged", read)
    elif read.digest is not None and not is_killed_after_download:
        yield Violation(2, "a failed download left a local file", read)
    elif read.exit_status == EXIT_NOT_FOUND:
        if is_kept and name.creation_end < read.start_time:
            yield Violation(1 if read.site == PRIMARY else 5, "an acknowledged file is reported as not found", read)
    elif read.exit_status == EXIT_NOT_REPLICATED and read.site == NORTH:
        may_lack_primary = history.overlaps_outage(read, PRIMARY, NORTH, WAN, ROLE_CHANGE)
        if is_remote_safe:
            yield Violation(3, "a remote-safe file is not at North", read)
        elif read.kind == "get_redirected" and is_kept and not may_lack_primary:
            yield Violation(5, "a redirect failed although the primary was reachable", read)
        elif read.answer == "EHOSTUNREACH" and not may_lack_primary:
            yield Violation(5, "North calls the primary unreachable although it was reachable", read)
    elif read.site == PRIMARY and read.is_refusal() and history.overlaps_outage(read, WRITES):
        # The former primary has become the replica, and no longer knows that a name is absent.
        if is_kept and name.creation_end < read.start_time and not history.overlaps_outage(read, PRIMARY):
            yield Violation(1, "the former primary lacks a file that it has acknowledged", read)
    elif not read.may_fail and not history.overlaps_outage(read, read.site):
        may_need_primary = read.site == NORTH and not is_remote_safe
        is_excused = history.overlaps_outage(read, PRIMARY, WAN) or is_permitted_refusal(history, read)
        if not (may_need_primary and is_excused):
            yield Violation(1 if read.site == PRIMARY else 3, "a read failed within the tolerated failures", read)


def check_error_table(history: History) -> Iterator[Violation]:
    for operation in history.operations:
        if operation.expected_error is not None:
            promise, answers = ERROR_TABLE[operation.expected_error]
            if operation.answer not in answers[operation.interface]:
                description = f"{operation.expected_error}: expected {' or '.join(answers[operation.interface])}"
                yield Violation(promise, description, operation)


def may_have_expired(history: History, restore: Operation) -> bool:
    """Return whether the retention period of the last deletion of `restore.path` may have ended."""
    deletion_times = [
        deletion.start_time
        for deletion in history.select_operations("tree_rm")
        if deletion.path == restore.path and deletion.start_time < restore.start_time
    ]
    return bool(deletion_times) and deletion_times[-1] + history.retention_s <= restore.end_time


def check_writes(history: History) -> Iterator[Violation]:
    for write in history.select_operations(
        "put", "overwrite", "mv", "rm", "finish", "draft_sync", *TREE_CHANGE_KINDS, *STAGED_WRITE_KINDS
    ):
        if write.kind == "tree_restore" and write.exit_status == EXIT_NOT_FOUND:
            if not may_have_expired(history, write):
                yield Violation(1, f"a deleted file is not found within retention_s={history.retention_s}", write)
        elif write.exit_status == EXIT_FULL:
            # An errno has no message. The mount logs the cause.
            if write.interface != MOUNT and not any(cause in write.message for cause in REFUSAL_CAUSES):
                yield Violation(5, "a refusal does not name its cause", write)
        elif write.kind == "overwrite":
            is_expected_answer = write.answer in ERROR_TABLE["other_bytes"].answers[write.interface]
            if write.exit_status == 0:
                yield Violation(2, "other bytes for a closed file were accepted", write)
            elif not is_expected_answer and not history.overlaps_outage(write, PRIMARY, WRITES):
                yield Violation(2, "other bytes for a closed file were refused with the wrong error", write)
        elif not write.is_acknowledged() and not write.may_fail and not history.overlaps_outage(write, PRIMARY, WRITES):
            yield Violation(6, "a write failed within the tolerated failures", write)


def check_rebinding(history: History) -> Iterator[Violation]:
    """Each read follows an acknowledged write and precedes its deletion, so it may return no other version."""
    newest_digests: dict[str, str | None] = {}
    for operation in history.select_operations("rebind", "reread"):
        if operation.kind == "rebind":
            newest_digests[operation.path] = operation.digest
        elif operation.exit_status == 0:
            if operation.digest != newest_digests[operation.path]:
                yield Violation(2, "a name that was bound again has other bytes than its newest", operation)
        elif operation.exit_status == EXIT_NOT_FOUND:
            yield Violation(5, "a name that was bound again is reported as not found", operation)
        elif not is_permitted_refusal(history, operation) and not history.overlaps_outage(operation, *SITES, WAN):
            yield Violation(1, "a read failed within the tolerated failures", operation)


def list_possible_digests(writes: list[Operation], read: Operation) -> set[str | None]:
    """A write is ruled out by a later one that was acknowledged before the read. A failed one never is."""
    newest_start = max(
        (write.start_time for write in writes if write.exit_status == 0 and write.end_time < read.start_time),
        default=-math.inf,
    )
    return {
        write.digest
        for write in writes
        if write.start_time < read.end_time
        and (write.exit_status != 0 or write.has_abandoned_request or write.end_time >= newest_start)
    }


def check_staged_files(history: History) -> Iterator[Violation]:
    """A read returns one whole version that is recent enough, and nothing is remote-safe or absent."""
    writes = defaultdict(list)
    for write in history.select_operations("staged_put"):
        writes[write.path].append(write)
    for read in history.select_operations("staged_get", "staged_stat", "staged_wait"):
        if read.kind == "staged_wait":
            if read.exit_status == 0:
                yield Violation(3, "a wait for a staging dataset succeeded", read)
        elif read.exit_status == EXIT_NOT_FOUND:
            yield Violation(1 if read.site == PRIMARY else 5, "a staged file is reported as not found", read)
        elif read.exit_status != 0:
            is_refusal = read.site == NORTH and read.is_refusal()
            if not is_refusal and not history.overlaps_outage(
                read, *([*SITES, WAN] if read.site == NORTH else SITES[:1])
            ):
                yield Violation(1, "a read of a staged file failed within the tolerated failures", read)
        elif any(record.get("remote_safe") for record in read.records if read.kind == "staged_stat"):
            yield Violation(3, "a staged file is called remote-safe", read)
        elif read.kind == "staged_get" and read.digest not in list_possible_digests(writes[read.path], read):
            yield Violation(2, "a staged file has bytes that are stale, or of no single version", read)


def check_drafts(history: History) -> Iterator[Violation]:
    """A read has every byte that `fsync` had acknowledged. The writer appends nothing else unless a call fails."""
    steps = defaultdict(list)
    for step in history.select_operations("draft_sync"):
        steps[step.path].append(step)
    for read in history.select_operations("draft_read"):
        if read.exit_status != 0:
            if not history.overlaps_outage(read, read.site):
                yield Violation(1, "a file with an acknowledged fsync is unreadable", read)
            continue
        sizes = [
            step.records[0]["size"]
            for step in steps[read.path]
            if step.exit_status == 0 and step.end_time < read.start_time
        ]
        size, matching_size = read.records[0]["size"], read.records[0]["matching_size"]
        if matching_size < max(sizes, default=0):
            yield Violation(1, f"fsync had acknowledged {max(sizes)} bytes", read)
        elif size > max(step.records[0]["size"] for step in steps[read.path]):
            yield Violation(2, "a file is longer than what was written", read)


def check_roles(history: History) -> Iterator[Violation]:
    """During a switch, `primary` is the former primary. It must accept no write after the new one has accepted one."""
    probes = [probe for probe in history.select_operations("role_probe") if probe.exit_status == 0]
    for fault in history.faults:
        if not fault.description.startswith(SWITCH_DESCRIPTION):
            continue
        writes = [probe for probe in probes if fault.start_time <= probe.start_time <= fault.end_time]
        takeover_time = min((write.end_time for write in writes if write.site == NORTH), default=math.inf)
        for write in writes:
            if write.site == PRIMARY and write.start_time > takeover_time:
                yield Violation(4, "both sites accept writes", write)


def check_read_backs(history: History) -> Iterator[Violation]:
    """North returns what the primary has at a path, or refuses. It must not refuse what was called remote-safe."""
    for read in history.operations:
        if read.expected_digest is None:
            continue
        if read.exit_status == 0:
            if read.digest != read.expected_digest:
                description = f"North returns stale or partial content; remote-safe by: {read.claim}"
                yield Violation(3 if read.claim else 2, description, read)
        elif read.exit_status == EXIT_NOT_FOUND:
            yield Violation(5, "an existing path is reported as not found", read)
        elif read.claim is not None:
            if read.exit_status == EXIT_NOT_REPLICATED or not history.overlaps_outage(read, NORTH):
                yield Violation(3, f"North does not return a path that is remote-safe by: {read.claim}", read)
        elif not is_permitted_refusal(history, read) and not history.overlaps_outage(read, *SITES, WAN):
            yield Violation(1, "a read failed within the tolerated failures", read)


def check_rollback_reads(history: History, lifetimes: dict[str, NameLifetime]) -> Iterator[Violation]:
    """After a rollback each site returns a file or refuses it. Only the primary's mount may answer from old history."""
    for read in history.select_operations("rollback_get"):
        if read.exit_status == 0:
            if read.digest != lifetimes[read.path].digest:
                yield Violation(2, f"wrong bytes, expected digest {lifetimes[read.path].digest}", read)
        elif read.exit_status == EXIT_NOT_FOUND:
            if (read.site, read.interface) != (PRIMARY, MOUNT):
                yield Violation(3, "a remote-safe file is reported as not found after a rollback", read)
        elif not read.is_refusal():
            yield Violation(3, "a read after a rollback failed instead of being refused", read)


def check_repair_order(history: History) -> Iterator[Violation]:
    for log in history.select_operations("repair_log"):
        for record in log.records:
            if not RepairStart(**record).is_in_margin_order():
                yield Violation(6, f"a repair at {log.site} started while a lower margin was waiting: {record}")


def check_revocations(history: History) -> Iterator[Violation]:
    for read in history.select_operations("revoked_get"):
        if read.exit_status == 0:
            yield Violation(2, "a revoked key has read a file", read)


def check_listing_errors(history: History, lifetimes: dict[str, NameLifetime]) -> Iterator[Violation]:
    """North may refuse to list a dataset until one of its files is remote-safe."""
    arrival_times: defaultdict[str, float] = defaultdict(lambda: math.inf)
    for path, name in lifetimes.items():
        arrival_times[get_dataset(path)] = min(arrival_times[get_dataset(path)], name.remote_safe_time)
    for listing in history.select_operations("ls"):
        if listing.site == NORTH and listing.is_refusal() and listing.start_time < arrival_times[listing.path]:
            continue
        if listing.exit_status not in (0, EXIT_NOT_FOUND) and not history.overlaps_outage(listing, listing.site):
            yield Violation(
                1 if listing.site == PRIMARY else 3, "a listing failed within the tolerated failures", listing
            )


def merge_feeds(feeds: list[Operation]) -> tuple[list[Any], list[Violation]]:
    """Return the longest feed of one dataset. The others must be prefixes of it, up to North's end of the dataset."""
    violations = []
    event_lists = []
    for feed in feeds:
        if [event["sequence"] for event in feed.records] != list(range(1, len(feed.records) + 1)):
            violations.append(Violation(4, "a feed has a gap or a repetition", feed))
        events = list(feed.records)
        # After the loss of the primary, North continues the sequence with its own purges and its own end.
        while events and events[-1]["type"] in ("purge", "finished"):
            events.pop()
        event_lists.append([{name: event[name] for name in EVENT_FIELDS if name in event} for event in events])
    events = max(event_lists, key=len, default=[])
    for feed, feed_events in zip(feeds, event_lists):
        if feed_events != events[: len(feed_events)]:
            violations.append(Violation(4, "two feeds of one dataset differ", feed))
    return events, violations


class DatasetChecker:
    """Replays the events of one dataset, and compares its mutations and listings with them."""

    def __init__(self, operations: list[Operation], lifetimes: defaultdict[str, NameLifetime]) -> None:
        self._operations = operations
        self._lifetimes = lifetimes
        feeds = [operation for operation in operations if operation.kind == "follow"]
        self._events, self._violations = merge_feeds(feeds)
        self._complete_sites = {feed.site for feed in feeds if feed.exit_status == 0}
        self._sequences: dict[tuple[str, str], int] = {}
        self._states: list[dict[str, tuple[int, str]]] = [{}]
        for sequence, event in enumerate(self._events, 1):
            self._apply_event(sequence, event)

    def _apply_event(self, sequence: int, event: Any) -> None:
        state = dict(self._states[-1])
        key = (event["type"], event.get("old_path", event["path"]))
        if self._sequences.setdefault(key, sequence) != sequence:
            self._violations.append(Violation(2, f"a mutation was applied twice: {event}"))
        if event["type"] == "remove_directory":
            self._remove_implicit_directory(event, self._events[sequence - 2])
        elif event["type"] == "make_directory":
            self._sequences.pop(("remove_directory", event["path"]), None)
        elif event["type"] == "file":
            state[event["path"]] = (event["size"], event["checksum"])
        elif event["type"] in ("rename", "delete") and key[1] in state:
            content = state.pop(key[1])
            if event["type"] == "rename":
                state[event["path"]] = content
        self._states.append(state)

    def _remove_implicit_directory(self, event: Any, previous_event: Any) -> None:
        """The load removes no directory, but one that S3 made ends with its last entry and may be made again."""
        prefix = f"{event['path']}/"
        is_emptied = previous_event["type"] in ("delete", "remove_directory") and previous_event["path"].startswith(
            prefix
        )
        if not is_emptied or any(path.startswith(prefix) for path in self._states[-1]):
            self._violations.append(Violation(2, f"a directory was removed although no deletion emptied it: {event}"))
        self._sequences.pop(("make_directory", event["path"]), None)

    def check_dataset(self) -> Iterator[Violation]:
        yield from self._violations
        acknowledgements: list[tuple[float, int]] = []
        for operation in self._operations:
            if operation.kind not in EVENT_TYPES or not operation.is_acknowledged():
                continue
            name = self._lifetimes[operation.path]
            if operation.kind == "put" and name.creation_end < operation.start_time:
                continue
            sequence = self._sequences.get((EVENT_TYPES[operation.kind], operation.path))
            first_start = name.creation_start if operation.kind == "put" else name.removal_start
            if sequence is not None:
                if sequence <= find_lower_bound(acknowledgements, first_start):
                    yield Violation(4, f"event {sequence} precedes a mutation that was acknowledged earlier", operation)
                acknowledgements.append((operation.end_time, sequence))
            elif PRIMARY in self._complete_sites:
                yield Violation(1, "an acknowledged mutation has no event", operation)
        remote_safe_reports = [
            (self._lifetimes[path].remote_safe_time, sequence)
            for (event_type, path), sequence in self._sequences.items()
            if event_type == "file"
        ]
        yield from self._check_listings(PRIMARY, acknowledgements)
        yield from self._check_listings(NORTH, remote_safe_reports)

    def _find_matching_states(self, listing: Operation) -> list[int]:
        """Return the sequence numbers of the states that `listing` shows. The states omit recovered drafts."""
        items = [item for item in listing.records if item["type"] == "file" and RECOVERED_COMPONENT not in item["path"]]
        if listing.interface == MOUNT:
            listed_paths = [item["path"] for item in items]
            open_paths = {path for path in listed_paths if self._lifetimes[path].is_open_on_mount(listing)}
            paths = sorted(path for path in listed_paths if path not in open_paths)
            states = [
                sorted(path for path in state if path.rpartition("/")[0] == listing.path and path not in open_paths)
                for state in self._states
            ]
            return [sequence for sequence, state in enumerate(states) if state == paths]
        files = {item["path"]: (item["size"], item["checksum"]) for item in items}
        return [sequence for sequence, state in enumerate(self._states) if state == files and len(files) == len(items)]

    def _check_listings(self, site: str, lower_bounds: list[tuple[float, int]]) -> Iterator[Violation]:
        """Each listing must show the state after some event, and no older one than is known to be at `site`."""
        if site not in self._complete_sites:
            return
        for listing in self._operations:
            if listing.kind != "ls" or listing.site != site or listing.exit_status not in (0, EXIT_NOT_FOUND):
                continue
            lower_bound = find_lower_bound(lower_bounds, listing.start_time)
            matches = self._find_matching_states(listing)
            if not matches:
                yield Violation(4, "a listing is not the state after any prefix of the events", listing)
            elif matches[-1] < lower_bound:
                yield Violation(4, f"a listing is at event {matches[-1]}, expected {lower_bound} or later", listing)
            else:
                lower_bounds.append((listing.end_time, min(match for match in matches if match >= lower_bound)))


def find_lower_bound(observations: list[tuple[float, int]], time: float) -> int:
    """Return the highest sequence number that was observed before `time`."""
    return max((sequence for end_time, sequence in observations if end_time < time), default=0)


def check_history(history: History) -> list[Violation]:
    lifetimes = collect_lifetimes(history)
    violations = [
        *check_writes(history),
        *check_error_table(history),
        *check_listing_errors(history, lifetimes),
        *check_rebinding(history),
        *check_staged_files(history),
        *check_drafts(history),
        *check_roles(history),
        *check_read_backs(history),
        *check_revocations(history),
        *check_rollback_reads(history, lifetimes),
        *check_repair_order(history),
    ]
    for read in history.select_operations(*READ_KINDS):
        violations.extend(check_read(history, read, lifetimes[read.path]))
    for wait in history.select_operations("wait"):
        if wait.exit_status == EXIT_NOT_FOUND:
            violations.extend(check_read(history, wait, lifetimes[wait.path]))
    datasets = defaultdict(list)
    for operation in history.select_operations("follow", "ls", *EVENT_TYPES):
        datasets[get_dataset(operation.path)].append(operation)
    for operations in datasets.values():
        violations.extend(DatasetChecker(operations, lifetimes).check_dataset())
    for operation in history.operations:
        if (operation.kind in ("audit", "tree_audit") or operation.must_succeed) and operation.exit_status != 0:
            violations.append(Violation(3, "a command failed on a recovered site", operation))
    for fault in history.faults:
        if fault.error is not None:
            violations.append(Violation(6, f"no full protection after '{fault.description}': {fault.error}"))
    return violations
